//! A session takes any bytes in any pieces, and by its end has given up on every call that it held.
#![no_main]

use std::sync::{Arc, Mutex};

use tally_api::serve::{CallerId, Handler, Incoming, Port, Responder, serve_session};
use tokio::io::AsyncWriteExt;

#[derive(Default)]
struct Holder(Mutex<(Vec<Responder>, Vec<CallerId>)>);

impl Handler for Holder {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        let held = calls
            .into_iter()
            .filter(|it| it.request.min_height % 2 == 0);
        self.0.lock().unwrap().0.extend(held.map(|it| it.responder));
    }

    fn gone(self: &Arc<Self>, callers: Vec<CallerId>) {
        self.0.lock().unwrap().1.extend(callers);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&piece, bytes)) = input.split_first() else {
        return;
    };
    let holder = Arc::<Holder>::default();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()
        .unwrap();
    runtime.block_on(async {
        let (mut client, server) = tokio::io::duplex(1 + usize::from(piece));
        let bytes = bytes.to_vec();
        tokio::spawn(async move { client.write_all(&bytes).await });
        let stream = tokio::io::join(server, tokio::io::sink());
        _ = serve_session(holder.clone(), Port::for_nodes().connect(), None, stream).await;
    });
    let (held, gone) = &*holder.0.lock().unwrap();
    for responder in held {
        assert!(responder.is_gone());
        assert_eq!(
            gone.iter().filter(|&&it| it == responder.caller()).count(),
            1
        );
    }
});
