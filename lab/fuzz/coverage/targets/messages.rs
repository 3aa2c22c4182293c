//! Taking a message apart one item at a time gives what prost gives for the whole.
#![no_main]

use bytes::Bytes;
use prost::Message;
use tally_api::{
    Request,
    frames::{Item, Items, decode_call, decode_reply},
    pb,
};

fn items(message: &[u8]) -> Option<(Vec<Bytes>, Vec<u64>)> {
    let (mut encoded, mut cancels) = (Vec::new(), Vec::new());
    let mut items = Items::of(Bytes::copy_from_slice(message));
    while let Some(item) = items.next_item().ok()? {
        match item {
            Item::Encoded(item) => encoded.push(item),
            Item::Cancel(id) => cancels.push(id),
            Item::DatagramKey(_) | Item::Directory(_) => {}
        }
    }
    Some((encoded, cancels))
}

libfuzzer_sys::fuzz_target!(|message: &[u8]| {
    let ours = items(message);
    for item in ours.iter().flat_map(|it| &it.0) {
        _ = decode_call(item.clone());
        _ = decode_reply(item.clone()).map(|(_, reply)| reply.into_response());
    }
    if let Ok(pb::Calls { calls, cancel, .. }) = pb::Calls::decode(message) {
        let (encoded, cancels) = ours.expect("prost reads it");
        assert_eq!((encoded.len(), cancels), (calls.len(), cancel));
        for (encoded, call) in encoded.into_iter().zip(calls) {
            let (id, request) = decode_call(encoded).expect("prost reads it");
            let expected = call.body.and_then(|body| Request::try_from(body).ok());
            assert_eq!((id, request.ok()), (call.id, expected));
        }
    }
});
