//! The API's messages, from their protobuf bytes. What decodes must survive being sent on, as a
//! gateway does.

use prost::Message;
use tally_api::{
    AccountAnswer, AccountRow, Answer, BlockPage, BlockPathAnswer, BlockSummary, Call, Cause,
    CommittedTransaction, LedgerNote, NotesPage, NullifiersAnswer, Refusal, ReplyBody, Request,
    Response, TransactionsPage, pb,
};
use tally_fuzz::fuzz;
use tally_protocol::testing::key;
use tally_protocol::{NeverReason, Outcome, Rejection};

use crate::chain::Chain;

#[test]
fn a_request_that_decodes_can_be_passed_on_unchanged() {
    let chain = Chain::new();
    let (decoded, account) = (&chain.transaction.intent, chain.address.account);
    let intent = || decoded.bytes().slice(..20);
    let calls = [
        Call::Genesis,
        Call::Header { block: Some(1) },
        Call::BlockPath { block: 1 },
        Call::Block {
            block: 1,
            from_entry: 1,
        },
        Call::Account(account),
        Call::Nullifiers(decoded.nullifiers().collect()),
        Call::Notes {
            tag: chain.address.tag,
            from_position: 1,
            limit: 1000,
            wait_ms: 1000,
        },
        Call::NotePositions {
            tag: chain.address.tag,
            from_position: 1,
        },
        Call::NotePaths(vec![1, 300]),
        Call::Transactions {
            account,
            block: 1,
            from_nonce: 1,
        },
        Call::Outcome {
            intent: intent(),
            wait_ms: 1,
        },
        Call::Submit {
            intent: intent(),
            reference: chain.bound().reference,
            proof: intent(),
        },
        Call::Prove {
            intent: intent(),
            sealed_witness: intent(),
            ticket: intent(),
            own_proof_ms: 1,
            anchor_height: Some(1),
            patience_ms: 1,
        },
    ];
    let encode = |request: Request| {
        let body = Some(request.into());
        pb::Call { id: 1, body }.encode_to_vec()
    };
    let decode = |bytes: &[u8]| Request::try_from(pb::Call::decode(bytes).ok()?.body?).ok();
    fuzz(&calls.map(|call| encode(call.at_least(1))), |bytes| {
        let again = |it: &Request| assert_eq!(decode(&encode(it.clone())).as_ref(), Some(it));
        decode(bytes).inspect(again).is_some()
    });
}

fn answers(chain: &Chain) -> Vec<Answer> {
    let (intent, witness) = (&chain.transaction.intent, &chain.transaction.witness);
    let (nullifier, output) = (
        intent.nullifiers().next().unwrap(),
        intent.outputs().next().unwrap(),
    );
    let path = &witness.inputs[0].path;
    vec![
        Answer::Genesis(chain.keyring()),
        Answer::Header(chain.tip()),
        Answer::Block(BlockPage {
            header: chain.tip(),
            entries: vec![pb::BlockEntry::default()],
            entry_count: 1,
        }),
        Answer::Account(AccountAnswer {
            tip: chain.tip(),
            proof: chain.view.account_proof(&intent.account()),
            control: tally_api::AccountControl::Free,
            age_ms: Some(40),
            rulebook: None,
        }),
        Answer::Nullifiers(NullifiersAnswer {
            tip: chain.tip(),
            proofs: vec![chain.view.nullifier_proof(&nullifier).unwrap()],
        }),
        Answer::Notes(NotesPage {
            tip: chain.tip(),
            notes: vec![LedgerNote {
                commitment: output.commitment,
                tag: output.tag,
                sealed: output.sealed.to_vec().into(),
                path: path.clone(),
            }],
            blocks: witness.blocks.clone(),
            next_position: 1,
            more: true,
        }),
        Answer::Transactions(TransactionsPage {
            transactions: vec![CommittedTransaction {
                intent: intent.bytes().clone(),
                receipt: chain.receipt.clone(),
                first_note: Some(path.clone()),
            }],
            more: true,
            earlier_block: Some(1),
        }),
        Answer::NotePositions(tally_api::PositionsPage {
            positions: vec![1, 300],
            next_position: 301,
            more: true,
        }),
        Answer::BlockPath(BlockPathAnswer {
            tip: chain.tip(),
            path: witness.blocks[0].clone(),
        }),
        Answer::Outcome(Outcome::Accepted {
            expected_wait_ms: 1,
            tip: chain.tip().into(),
        }),
        Answer::Outcome(Outcome::Committed(chain.receipt.clone().into())),
        Answer::Outcome(Outcome::Pending {
            tip: chain.tip().into(),
        }),
        Answer::Outcome(Outcome::Never {
            tip: chain.tip().into(),
            reason: NeverReason::NoteSpent(nullifier),
        }),
    ]
}

#[test]
fn a_reply_that_decodes_can_be_passed_on_unchanged() {
    let encode = |response: Response| {
        let body = Some(response.into());
        pb::Reply {
            id: 1,
            body,
            charter: 0,
        }
        .encode_to_vec()
    };
    let decode = |bytes: &[u8]| pb::Reply::decode(bytes).ok()?.body?.into_response().ok();
    let answers = answers(&Chain::new()).into_iter();
    let samples = answers.map(|answer| encode(Response::new(2, answer)));
    fuzz(&Vec::from_iter(samples), |bytes| {
        let again = |it: &Response| assert_eq!(decode(&encode(it.clone())).as_ref(), Some(it));
        decode(bytes).inspect(again).is_some()
    });
}

#[test]
fn any_refusal_has_a_cause_a_wait_and_a_text() {
    let refusal = Refusal::new(Cause::PoolFull, "full");
    let refusal = refusal.with_retry_after(std::time::Duration::from_secs(1));
    fuzz(&[refusal.encode_to_vec()], |bytes| {
        let Ok(refusal) = Refusal::decode(bytes) else {
            return false;
        };
        let refusal = ReplyBody::Refusal(refusal).into_response().unwrap_err();
        _ = (refusal.cause().is_temporary(), refusal.retry_after());
        assert!(refusal.to_string().contains(&refusal.message));
        true
    });
}

#[test]
fn a_block_summary_that_decodes_encodes_to_the_same_fields() {
    let chain = Chain::new();
    let id = chain.transaction.intent.id();
    let sample = pb::BlockSummary::from(BlockSummary {
        gateways: vec![0, 2],
        requirements: Some(Default::default()),
        header: chain.tip(),
        committed: vec![id.into(); 2],
        rejected: vec![(id, Rejection::NoteSpent)],
        revoked: vec![key(6).public()],
        leader: Some(1),
        changes: vec![AccountRow::new(&chain.address.account, 1, &id.into()); 2],
        notes: vec![0; 50].into(),
        charter: Default::default(),
    });
    fuzz(&[sample.encode_to_vec()], |bytes| {
        let Ok(wire) = pb::BlockSummary::decode(bytes) else {
            return false;
        };
        let summary = BlockSummary::try_from(wire.clone());
        summary
            .iter()
            .flat_map(BlockSummary::outputs)
            .for_each(drop);
        let same = |summary| assert_eq!(pb::BlockSummary::from(summary), wire);
        summary.map(same).is_ok()
    });
}
