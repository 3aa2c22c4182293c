//! Takes the run's memory from the system during the set-up.
//!
//! In a virtual machine, the first touch of a huge page holds its thread for several ms, or for far longer
//! if the host has yet to back it. Handing a page back interrupts every core, and waits for any that the
//! host has withheld.

use std::{hint::black_box, mem::MaybeUninit};

use rayon::prelude::*;

use crate::{phones::APP_CLOSES_AFTER_MS, plan::Part, workload::Workload};

/// A payer's open app and its payee's, with their calls.
const BYTES_OF_A_RECENT_TAP: f64 = 12_000.0;
/// What their closed apps have stored, and the record.
const BYTES_OF_AN_OLD_TAP: f64 = 600.0;
const BLOCK_BYTES: usize = 4 << 20;

/// Leaves the allocator with touched pages for a calm run of so many `taps` in all. It keeps them.
pub(super) fn reserve(workload: &Workload, part: Part, taps: usize) {
    #[expect(
        unsafe_code,
        reason = "the allocator's crate does not wrap its options"
    )]
    // SAFETY: the option is a plain number that may be set at any time, and -1 means never.
    unsafe {
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, -1);
    }
    let recent = workload.rate.peak() * f64::from(APP_CLOSES_AFTER_MS / 1000);
    let bytes = recent.min(taps as f64) * BYTES_OF_A_RECENT_TAP + taps as f64 * BYTES_OF_AN_OLD_TAP;
    let blocks = (bytes / f64::from(part.of)) as usize / BLOCK_BYTES;
    let mut blocks = Vec::from_iter((0..blocks).map(|_| Vec::<u8>::with_capacity(BLOCK_BYTES)));
    (blocks.par_iter_mut()).for_each(|it| it.resize(BLOCK_BYTES, 1));
    black_box(blocks);
}

/// An empty list whose room has been touched.
pub(super) fn list_for<T>(items: usize) -> Vec<T> {
    let mut list = Vec::with_capacity(items);
    list.spare_capacity_mut().fill_with(MaybeUninit::zeroed);
    black_box(list)
}
