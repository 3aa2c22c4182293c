//! The `Watch` call.

use bytes::Bytes;
use futures::channel::mpsc;
use tally_api::{
    AccountRow,
    pb::{
        AccountsRequest, Cut, FollowRequest, Interest, Opening, Slice,
        watches_client::WatchesClient,
    },
};
use tally_node::Peer;
use tally_protocol::{
    AccountId, CheckedHeader, Hash, Intent, IntentId, PartialTree, RELEASE, Rejection,
    SignedHeader, decode,
};
use tokio::time::timeout;
use tonic::{Code, Status, Streaming, transport::Channel};

use super::{
    MERCHANT, Replicas,
    offers::{chain, row},
};
use crate::harness::{Network, PATIENCE, eventually};

pub struct Watch {
    interests: mpsc::UnboundedSender<Interest>,
    pub slices: Streaming<Slice>,
}

fn prefixes(accounts: &[AccountId]) -> Bytes {
    accounts
        .iter()
        .flat_map(|it| &it.0[..16])
        .copied()
        .collect()
}

fn first_interest(opening: Opening, accounts: &[AccountId]) -> Interest {
    Interest {
        opening: Some(opening),
        serial: 1,
        add_accounts: prefixes(accounts),
        add_tags: MERCHANT.0.to_vec().into(),
        ends_opening: true,
        ..Interest::default()
    }
}

impl Watch {
    /// It watches the merchant's tag too.
    pub async fn open(
        replicas: &Replicas,
        replica: Peer,
        from_height: Option<u64>,
        accounts: &[AccountId],
    ) -> Self {
        let opening = Opening {
            from_height,
            ..Opening::default()
        };
        Self::open_as(replicas, replica, opening, accounts).await
    }

    pub async fn open_as(
        replicas: &Replicas,
        replica: Peer,
        opening: Opening,
        accounts: &[AccountId],
    ) -> Self {
        let channel = replicas.channels[replica.index as usize].clone();
        let first = first_interest(opening, accounts);
        Self::call(channel, first).await.unwrap()
    }

    async fn call(replica: Channel, first: Interest) -> Result<Self, Status> {
        let (interests, unsent) = mpsc::unbounded();
        interests.unbounded_send(first).unwrap();
        let slices = WatchesClient::new(replica)
            .watch(unsent)
            .await?
            .into_inner();
        Ok(Self { interests, slices })
    }

    pub async fn until(&mut self, mut holds: impl FnMut(&Slice) -> bool) -> Slice {
        let search = async {
            loop {
                let slice = self.slices.message().await.unwrap().unwrap();
                if holds(&slice) {
                    return slice;
                }
            }
        };
        timeout(PATIENCE, search).await.unwrap()
    }
}

pub fn header_of(replicas: &Replicas, cut: &Cut) -> CheckedHeader {
    let signed: SignedHeader = decode("header", &cut.header).unwrap();
    signed.check(replicas.keyring()).unwrap()
}

fn hashes(bytes: &[u8]) -> Vec<Hash> {
    bytes.as_chunks().0.iter().copied().map(Hash).collect()
}

#[tokio::test]
async fn a_watch_gives_every_block_in_order_with_what_it_accepted_and_rejected_of_its_accounts() {
    let replicas = Replicas::start().await;
    let [_, follower, _] = replicas.roles().await;
    let [own, other] = [1, 0].map(|notes| replicas.encode(&replicas.draft(notes)));
    let mut watch = Watch::open(&replicas, follower, None, &[own.account()]).await;
    let first = watch.until(|_| true).await;
    let unopened = AccountRow::unopened(row(&own).account);
    assert_eq!(AccountRow::unpack(&first.first_rows).unwrap(), [unopened]);
    let first = first.block.unwrap();
    assert!(!first.requirements.is_empty());

    let mut parent = header_of(&replicas, &first).hash();
    (replicas.order(&[other.clone(), own.clone(), own.clone(), other])).await;
    let has_some = |slice: &Slice| {
        let cut = slice.block.as_ref().unwrap();
        let header = header_of(&replicas, cut);
        assert_eq!(std::mem::replace(&mut parent, header.hash()), header.parent);
        !cut.indexes.is_empty()
    };
    let cut = watch.until(has_some).await.block.unwrap();
    let header = header_of(&replicas, &cut);
    let (root, count) = (&header.transaction_root, header.transaction_count);
    let ids = [own.id().into()];
    assert_eq!((count, hashes(&cut.accepted)), (2, ids.to_vec()));
    PartialTree::check(root, count, &cut.indexes, &ids, &hashes(&cut.proof)).unwrap();
    assert_eq!(AccountRow::unpack(&cut.changes).unwrap(), [row(&own)]);
    let rejected: Vec<(IntentId, Rejection)> = decode("rejections", &cut.rejected).unwrap();
    assert_eq!(rejected, [(own.id(), Rejection::StaleAccount)]);
    assert_eq!(cut.notes, own.output_bytes());
    let (note, proof) = (hashes(&cut.notes[..32]), hashes(&cut.note_proof));
    PartialTree::check(&header.note_root, 1, &cut.note_indexes, &note, &proof).unwrap();
    replicas.finish().await;
}

#[tokio::test]
async fn a_gateway_that_comes_from_another_replica_is_sent_what_it_missed_and_then_fresh_rows() {
    let replicas = Replicas::start().await;
    let ([_, follower, _], intents) = (replicas.roles().await, chain(&replicas, 3));
    let other = replicas.pay(0).await;
    replicas.assert_keeps(follower, &[]).await;
    let paid = (replicas.commit(intents.iter().map(Intent::to_fields).collect())).await;
    let height = paid[0].1.height();
    let is_there =
        async || (replicas.only(follower).tip().await.ok()?.height > height).then_some(());
    eventually("the follower is past it", is_there).await;

    let mut watch = Watch::open(&replicas, follower, Some(height), &[intents[0].account()]).await;
    let missed = watch.until(|_| true).await;
    assert_eq!((missed.height, missed.serial), (height, 0));
    let changes = missed.block.unwrap().changes;
    let rows = Vec::from_iter(intents.iter().map(row));
    assert_eq!(AccountRow::unpack(&changes).unwrap(), rows);
    let level = watch.until(|it| it.serial == 1).await;
    assert_eq!(AccountRow::unpack(&level.first_rows).unwrap(), [rows[2]]);

    let more = Interest {
        serial: 2,
        add_accounts: prefixes(&[other.0.account()]),
        ..Interest::default()
    };
    watch.interests.unbounded_send(more).unwrap();
    let answer = watch.until(|it| it.serial == 2).await.first_rows;
    assert_eq!(AccountRow::unpack(&answer).unwrap(), [row(&other.0)]);
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_gateway_of_the_least_release_or_later_may_watch() {
    let network = Network::start().await;
    let refusal = async |caller, first| {
        let mut channels = network.folder(caller).unwrap().replica_channels().unwrap();
        (Watch::call(channels.remove(0), first).await.err()).map(|it| it.code())
    };
    let of_release = |release: u16| {
        let opening = Opening {
            release: release.into(),
            ..Opening::default()
        };
        first_interest(opening, &[])
    };
    let (gateway, dispatcher) = (Peer::gateway(0), Peer::dispatcher(0));
    assert_eq!(refusal(gateway, of_release(RELEASE)).await, None);
    let cases = [
        (gateway, of_release(RELEASE - 1), Code::FailedPrecondition),
        (gateway, Interest::default(), Code::InvalidArgument),
        (dispatcher, of_release(RELEASE), Code::PermissionDenied),
    ];
    for (caller, first, code) in cases {
        assert_eq!(refusal(caller, first).await, Some(code));
    }
}

#[tokio::test]
async fn a_network_that_has_shut_release_6_out_serves_headers_and_no_whole_feed() {
    let replicas = Replicas::start().await;
    let mut service = replicas.service(replicas.roles().await[0]);
    // Replicas serve before the register's opening has committed.
    let refusal = async || service.accounts(AccountsRequest::default()).await.err();
    let accounts = eventually("the register has shut release 6 out", refusal).await;
    let mut request = FollowRequest::default();
    let whole = service.follow(request.clone()).await.unwrap_err();
    let codes = [whole.code(), accounts.code()];
    assert_eq!(codes, [Code::FailedPrecondition; 2]);
    request.headers_only = true;
    let mut headers = service.follow(request).await.unwrap().into_inner();
    assert!(!headers.message().await.unwrap().unwrap().header.is_empty());
    replicas.finish().await;
}
