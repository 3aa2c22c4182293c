use tally_api::{Answer, BlockPage, Call, Cause, NotesPage, TransactionsPage, pb};
use tally_protocol::{
    Close, Entry, Hash, IntentFields, LIFETIME_BLOCKS, NeverReason, Outcome, Tag,
};

use super::{ALL, Replicas, ask, check_page, final_outcome, mailbox, notes_call};
use crate::harness::{eventually, never};

/// `count` transactions of one account, each building on the one before.
pub fn chained(first: IntentFields, count: u16) -> Vec<IntentFields> {
    let next = |last: &IntentFields| IntentFields {
        nonce: last.nonce + 1,
        old_commitment: last.new_commitment,
        new_commitment: Hash(rand::random()),
        ..last.clone()
    };
    let all = std::iter::successors(Some(first), |last| Some(next(last)));
    all.take(count.into()).collect()
}

#[tokio::test]
async fn each_note_of_a_large_block_arrives_exactly_once_at_any_page_size() {
    let replicas = Replicas::start().await;
    let mixed = {
        let mut draft = replicas.draft(1024);
        let others = draft.outputs.iter_mut().step_by(3);
        others.for_each(|note| note.tag = Tag(rand::random()));
        vec![draft.clone(), replicas.draft(0), replicas.draft(500)]
    };
    let mut paid = vec![replicas.pay(3).await];
    paid.extend(replicas.commit(mixed).await);
    paid.push(replicas.pay(2).await);
    let notes = paid.iter().flat_map(|(intent, _)| intent.outputs());
    let merchants = notes.filter(|note| note.tag == super::MERCHANT);
    let expected: Vec<_> = merchants.map(|note| note.commitment).collect();

    let pages = [1, 2, 31, 33, 1023, 1024];
    for (limit, replica) in pages.into_iter().zip(ALL.into_iter().cycle()) {
        replicas
            .assert_keeps(replica, &paid[paid.len() - 1..])
            .await;
        assert_eq!(mailbox(&replicas.only(replica), limit).await, expected);
    }

    let reader = &replicas.reader;
    let end = replicas.tip().await.next_position();
    let whole: NotesPage = ask(reader, notes_call(0, 1024, 0)).await;
    let tag = whole.notes[0].tag;
    let call = Call::NotePositions {
        tag,
        from_position: 0,
    };
    let listed: tally_api::PositionsPage = ask(reader, call).await;
    assert_eq!(listed.positions, check_page(reader, &whole));
    assert_eq!(
        (listed.next_position, listed.more),
        (whole.next_position, true)
    );

    let positions = vec![end - 1, 0, 700, 0, 4];
    let page: NotesPage = ask(reader, Call::NotePaths(positions.clone())).await;
    assert_eq!(check_page(reader, &page), positions);
    let untaken = reader.ask::<NotesPage>(Call::NotePaths(vec![0, end])).await;
    assert_eq!(untaken.unwrap_err().cause(), Cause::NotFound);
    let beyond: NotesPage = ask(reader, notes_call(u64::MAX, 1, 0)).await;
    assert_eq!((beyond.notes.len(), beyond.next_position), (0, u64::MAX));
    replicas.finish().await;
}

#[tokio::test]
async fn an_outcome_stays_the_same_however_old_it_is() {
    let replicas = Replicas::start().await;
    let paid = (replicas.commit(chained(replicas.draft(1), 3))).await;
    let rival = replicas.encode(&IntentFields {
        record: vec![1],
        ..paid[0].0.to_fields()
    });
    let unsent = replicas.encode(&IntentFields {
        deadline: replicas.tip().await.clock_ms + 1000,
        ..replicas.draft(1)
    });
    replicas.order(std::slice::from_ref(&rival)).await;
    replicas.pass_blocks(LIFETIME_BLOCKS + 1).await;

    for replica in ALL {
        let reader = replicas.only(replica);
        for (intent, receipt) in &paid {
            let Outcome::Committed(again) = final_outcome(&reader, intent).await else {
                panic!("{intent:?} is no longer committed");
            };
            assert_eq!((again.index, &again.path), (receipt.index, &receipt.path));
            assert_eq!(again.block.header, receipt.block.header);
        }
        let reason = async |intent| never(&final_outcome(&reader, intent).await);
        assert_eq!(reason(&rival).await, Some(NeverReason::NonceTaken));
        assert_eq!(reason(&unsent).await, Some(NeverReason::Expired));
    }
    replicas.finish().await;
}

#[tokio::test]
async fn an_accounts_transactions_in_one_block_come_in_pages() {
    let replicas = Replicas::start().await;
    let large = IntentFields {
        record: vec![9; 1500],
        ..replicas.draft(55)
    };
    let paid = replicas.commit(chained(large, 200)).await;
    let (account, header) = (paid[0].0.account(), &paid[0].1.block.header);
    let call = |from_nonce| Call::Transactions {
        account,
        block: header.height,
        from_nonce,
    };
    let first: TransactionsPage = ask(&replicas.reader, call(0)).await;
    let taken = first.transactions.len();
    let rest: TransactionsPage = ask(&replicas.reader, call(taken as u64 + 1)).await;
    assert!(first.more && !rest.more);
    assert_eq!(taken + rest.transactions.len(), paid.len());
    let all = first.transactions.into_iter().chain(rest.transactions);
    for (found, (intent, _)) in all.zip(&paid) {
        assert_eq!(found.intent, intent.bytes());
        (found.receipt.check(replicas.reader.headers(), intent.id())).unwrap();
        let first = intent.outputs().next().unwrap().commitment;
        let position = found.first_note.unwrap().check(header, &first).unwrap();
        assert_eq!(position, 55 * (intent.nonce() - 1));
    }

    let past_the_end = Call::Block {
        block: header.height,
        from_entry: u32::MAX,
    };
    let page: BlockPage = ask(&replicas.reader, past_the_end).await;
    assert!(page.entries.is_empty() && page.entry_count > 0);
    replicas.finish().await;
}

#[tokio::test]
async fn one_page_reaches_back_over_the_blocks_of_a_busy_account() {
    let replicas = Replicas::start().await;
    let drafts = chained(replicas.draft(1), 7);
    let mut paid = Vec::new();
    for together in drafts.chunks(2) {
        paid.extend(replicas.commit(together.to_vec()).await);
    }
    for (last, from_nonce) in [(7, 0), (7, 4), (7, 7), (4, 2)] {
        let call = Call::Transactions {
            account: drafts[0].account,
            block: paid[last - 1].1.block.header.height,
            from_nonce: from_nonce as u64,
        };
        let page: TransactionsPage = ask(&replicas.reader, call).await;
        let found: Vec<_> = page.transactions.iter().map(|it| &it.intent).collect();
        let expected = &paid[from_nonce.max(1) - 1..last];
        let expected: Vec<_> = expected.iter().map(|(it, _)| it.bytes()).collect();
        assert_eq!((found, page.more), (expected, false));
    }
    replicas.finish().await;
}

#[tokio::test]
async fn only_the_leader_orders_and_only_entries_that_hold() {
    let replicas = Replicas::start().await;
    let [leader, follower, _] = replicas.roles().await;
    let intent = replicas.encode(&replicas.draft(1));
    let batch = replicas.batch(&replicas.tip().await, &[intent]);
    let mut forged = batch.to_vec();
    forged[200] ^= 1;
    let refusal = async |replica, entry: &[u8]| {
        let offered = crate::offering::offer(replicas.service(replica), entry.to_vec().into());
        offered.await.unwrap_err()
    };
    let order = async |replica, entry| {
        let ordered = (replicas.service(replica).order(pb::OrderRequest { entry })).await;
        tally_api::Refusal::from(ordered.unwrap_err())
    };

    let revocation = tally_protocol::Directive::Revoke(tally_protocol::testing::key(9).public());
    let revocation = Entry::Directive(replicas.operator().sign(revocation).unwrap());
    let misdirected = order(follower, revocation.to_bytes()).await;
    assert_eq!(misdirected.cause(), Cause::NotLeader);
    assert_eq!(misdirected.leader, Some(leader.index));
    assert_eq!(order(leader, batch.clone()).await.cause(), Cause::Malformed);
    assert_eq!(refusal(leader, &forged).await.cause(), Cause::BadProof);
    let (time_ms, pace) = (1, None);
    let close = Entry::Close(Close { time_ms, pace }).to_bytes();
    for entry in [&close[..], &[], &batch[..100]] {
        assert_eq!(refusal(leader, entry).await.cause(), Cause::Malformed);
    }
    replicas.finish().await;
}

/// A gateway that is behind passes this call on, and a wallet's limits and refusals rest on the answer.
#[tokio::test]
async fn each_replica_tells_the_rulebook_of_the_block_that_it_answers_at() {
    let replicas = Replicas::start().await;
    let height = replicas.operator().amend_tiers(|_, _| {}).await.unwrap();
    for replica in ALL {
        let reader = replicas.only(replica);
        let told = async || {
            reader.client().links()[0]
                .call(Call::Genesis.at_least(height))
                .await
                .ok()
        };
        let answer = eventually("the replica has the block", told).await.answer;
        assert!(matches!(answer, Answer::Genesis(it) if it.rulebook().tiers().is_some()));
    }
}
