//! Segments that have left this disk.
//!
//! Their store may be slow or down, so a thread reads from it only where it has said that it can
//! wait. Anywhere else the read fails at once, and no stage of a commit can come to depend on it.

use std::{cell::Cell, io, ops::Range};

pub trait Remote: Send + Sync {
    /// Blocks. An error counts as damage only if the store answered, and lacks these bytes.
    /// If the store must be asked, the bytes in `nearby` are worth fetching with them.
    fn read_exact_at(
        &self,
        segment: u64,
        buffer: &mut [u8],
        offset: u64,
        nearby: &Range<u64>,
    ) -> io::Result<()>;

    /// Drops what it has cached of a segment, part of which has failed its checksum.
    fn forget(&self, segment: u64);
}

thread_local! {
    static ALLOWED: Cell<bool> = const { Cell::new(false) };
}

/// Lets the reads in `work` wait for the store.
pub fn with_remote_reads<T>(work: impl FnOnce() -> T) -> T {
    let before = ALLOWED.replace(true);
    let done = work();
    ALLOWED.set(before);
    done
}

/// Whether a read failed only because it was outside [`with_remote_reads`].
pub fn needs_remote(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}

pub(crate) fn check_allowed() -> io::Result<()> {
    let refused = || io::Error::new(io::ErrorKind::WouldBlock, "it is only in the store");
    ALLOWED.get().then_some(()).ok_or_else(refused)
}
