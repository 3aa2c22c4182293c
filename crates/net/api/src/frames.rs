//! Packs a session's messages into frames, so that the cost of a gRPC message is shared.

use futures::{Stream, stream};
use prost::Message;
use tokio::sync::mpsc;

/// With one largest message on top, a frame stays within `MAX_MESSAGE_BYTES`.
const FRAME_BYTES: usize = 128 << 10;

/// Each frame holds whatever is queued when the transport asks for one, so packing adds no delay.
/// `open` takes an item out of its wrapping; `None` forces a frame even if it is empty.
pub fn pack<T, M: Message>(
    mut queue: mpsc::UnboundedReceiver<T>,
    mut open: impl FnMut(T) -> Option<M>,
) -> impl Stream<Item = Vec<M>> {
    stream::poll_fn(move |context| {
        queue.poll_recv(context).map(|first| {
            let (mut frame, mut bytes, mut next) = (Vec::new(), 0, Some(first?));
            while let Some(item) = next {
                if let Some(message) = open(item) {
                    bytes += message.encoded_len();
                    frame.push(message);
                }
                next = if bytes < FRAME_BYTES {
                    queue.try_recv().ok()
                } else {
                    None
                };
            }
            Some(frame)
        })
    })
}
