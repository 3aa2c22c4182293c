//! Calls on their way to the wire and back.

use bytes::Bytes;
use tally_api::{Call, CallBody, MAX_ITEMS, MAX_WAIT_MS, Request};
use tally_protocol::{AccountId, DecodeError, Hash, Nullifier, Tag, encode};

fn carried(call: Call) -> Result<Request, DecodeError> {
    CallBody::from(call.at_least(7)).try_into()
}

fn notes(limit: usize, wait_ms: u32) -> Call {
    Call::Notes {
        tag: Tag([1; 8]),
        from_position: 2,
        limit: limit as u32,
        wait_ms,
    }
}

#[test]
fn an_id_travels_as_its_borsh_bytes() {
    let account = AccountId(std::array::from_fn(|at| at as u8));
    let CallBody::GetAccount(message) = Call::Account(account).at_least(7).into() else {
        panic!("it became another call");
    };
    assert_eq!(message.account, encode(&account));
    assert_eq!(message.min_height, 7);
}

#[test]
fn a_page_size_of_zero_means_the_largest() {
    assert_eq!(carried(notes(0, 3)), Ok(notes(MAX_ITEMS, 3).at_least(7)));
}

#[test]
fn a_call_is_carried_at_its_limit_and_refused_just_past_it() {
    let nullifier = Nullifier {
        era: 1,
        digest: Hash([2; 32]),
    };
    let calls = |over: usize| {
        let (items, wait_ms) = (MAX_ITEMS + over, MAX_WAIT_MS + over as u32);
        let intent = Bytes::from_static(b"intent");
        [
            notes(items, 0),
            notes(1, wait_ms),
            Call::Nullifiers(vec![nullifier; items]),
            Call::NotePaths(vec![5; items]),
            Call::Outcome { intent, wait_ms },
        ]
    };
    for call in calls(0) {
        assert_eq!(carried(call.clone()), Ok(call.at_least(7)));
    }
    for call in calls(1) {
        assert!(matches!(carried(call), Err(DecodeError::TooLarge { .. })));
    }
}
