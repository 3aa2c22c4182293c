//! Counts what clients really send, with every copy and retry.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Each time that a call went out: in a datagram, in a TLS hello or on a session.
    pub calls: u32,
    pub handshakes: u32,
}

#[derive(Default)]
pub(crate) struct TrafficCounter {
    calls: AtomicU32,
    handshakes: AtomicU32,
}

impl TrafficCounter {
    pub fn count_calls(&self, calls: usize) {
        self.calls.fetch_add(calls as u32, Relaxed);
    }

    pub fn count_handshake(&self) {
        self.handshakes.fetch_add(1, Relaxed);
    }

    pub fn take(&self) -> Traffic {
        Traffic {
            calls: self.calls.swap(0, Relaxed),
            handshakes: self.handshakes.swap(0, Relaxed),
        }
    }
}
