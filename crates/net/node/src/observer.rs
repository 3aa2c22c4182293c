//! A gateway's or dispatcher's copy of the register's revocations and controls, by which it is an observer of orders.
//!
//! A freeze or a revocation is taken even while the notary is down, so a loss of blocks could take its
//! only record. An observer compares its copy with every replica's register, and each gives the other
//! what it lacks.

use std::{collections::BTreeSet, fs, iter};

use anyhow::Result;
use borsh::BorshDeserialize;
use futures::future::join_all;
use tally_api::pb::{Comparison, Testimony, witness_client::WitnessClient};
use tally_protocol::{Drafted, Genesis, SignedAmendment, decode, encode};
use tally_timing::{HICCUP, RESTART};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tonic::transport::Channel;

use crate::{NodeFolder, Peer, last_header::write_in_place};

/// Amendments one after another. It only grows, so a write that is cut off harms none of the earlier.
pub const FILE: &str = "witnessed-orders";

type Held = watch::Sender<Vec<SignedAmendment>>;

/// Those that decode, and that the authority or an officer has signed within their powers.
pub fn genuine(
    genesis: &Genesis,
    encoded: &[impl AsRef<[u8]>],
) -> impl Iterator<Item = SignedAmendment> {
    let decoded = (encoded.iter()).filter_map(|it| decode("amendment", it.as_ref()).ok());
    decoded.filter(|it| is_genuine(genesis, it))
}

fn is_genuine(genesis: &Genesis, amendment: &SignedAmendment) -> bool {
    amendment.is_within_powers() && amendment.to_directive().is_issued_by(genesis)
}

/// The task never ends. Nothing waits for it, and a file that is damaged or cannot be written only
/// shows less.
pub fn task(folder: &NodeFolder) -> Result<impl Future<Output = ()> + use<>> {
    let link = |(index, at): (u32, String)| folder.tls.quiet_endpoint(Peer::replica(index), &at);
    let links = (0..).zip(folder.replica_places()).map(link);
    let replicas: Vec<_> = links
        .map(|it| Ok(it?.connect_lazy()))
        .collect::<Result<_>>()?;
    let (genesis, path) = (folder.genesis().clone(), folder.path().join(FILE));
    Ok(async move {
        let (of, from) = (genesis.clone(), path.clone());
        let read = spawn_blocking(move || parse(&of, &fs::read(from).unwrap_or_default()));
        let (held, mut grown) = watch::channel(read.await.unwrap_or_default());
        let keep_saving = async {
            while grown.changed().await.is_ok() {
                let bytes = Vec::from_iter(grown.borrow_and_update().iter().flat_map(encode));
                let path = path.clone();
                let save = move || write_in_place(path, &bytes)?.sync_all();
                if let Ok(Err(error)) = spawn_blocking(save).await {
                    tracing::warn!(%error, "cannot save {FILE}");
                }
            }
        };
        let comparing = (replicas.into_iter()).map(|it| keep_comparing(&genesis, &held, it));
        tokio::join!(keep_saving, join_all(comparing));
    })
}

fn parse(genesis: &Genesis, mut bytes: &[u8]) -> Vec<SignedAmendment> {
    let all = iter::from_fn(|| SignedAmendment::deserialize(&mut bytes).ok());
    all.filter(|it| is_genuine(genesis, it)).collect()
}

async fn keep_comparing(genesis: &Genesis, held: &Held, replica: Channel) {
    let mut client = WitnessClient::new(replica).max_decoding_message_size(usize::MAX);
    let mut wanted = BTreeSet::new();
    loop {
        let testimony = {
            let held = held.borrow();
            let shown = held.iter().filter(|it| wanted.contains(&it.drafted));
            Testimony {
                held: encode(&Vec::from_iter(held.iter().map(|it| it.drafted))).into(),
                shown: shown.map(|it| encode(it).into()).collect(),
            }
        };
        let Ok(Ok(answer)) = timeout(3 * RESTART, client.compare(testimony)).await else {
            sleep(5 * HICCUP).await;
            continue;
        };
        let Comparison { news, wanted: next } = answer.into_inner();
        wanted = BTreeSet::from_iter(decode::<Vec<Drafted>>("stamps", &next).unwrap_or_default());
        let of = genesis.clone();
        let news = spawn_blocking(move || Vec::from_iter(genuine(&of, &news))).await;
        held.send_if_modified(|held| {
            let (count, mut stamps) = (
                held.len(),
                BTreeSet::from_iter(held.iter().map(|it| it.drafted)),
            );
            held.extend(
                news.into_iter()
                    .flatten()
                    .filter(|it| stamps.insert(it.drafted)),
            );
            held.len() > count
        });
        sleep(HICCUP / 10).await;
    }
}
