//! The notes that wait in the mailboxes of phones that claim late, by the wallet's own rule.

use std::time::Duration;

use tally_bench::draws::{Purpose, stream};
use tally_bench::workload::{FIRST_PHONE, WalletId, Workload};
use tally_wallet_machine::Wallet;

/// How many wait for each wallet. No run is long enough for a note to be claimed for its age.
#[derive(Clone)]
pub struct Mailboxes(Vec<u8>);

impl Mailboxes {
    pub fn empty(workload: &Workload) -> Self {
        Self(vec![0; workload.wallets.0 as usize])
    }

    /// A payment takes its wallet's notes along.
    pub fn pay(&mut self, payer: WalletId) {
        self.0[payer as usize] = 0;
    }

    /// A note comes. Returns how many the wallet claims now. None waits here for a server.
    pub fn receive(&mut self, payee: WalletId) -> usize {
        let waiting = &mut self.0[payee as usize];
        *waiting += 1;
        match payee >= FIRST_PHONE && Wallet::lets_notes_wait((*waiting).into(), Duration::ZERO) {
            true => 0,
            false => std::mem::take(waiting).into(),
        }
    }

    /// Leaves them as so many payments would, with no pool to wait for.
    pub fn skip(&mut self, workload: &Workload, payments: u64) {
        let mut rng = stream(workload.seed, Purpose::Taps, 1);
        for _ in 0..payments {
            self.pay(workload.draw_wallet(&workload.payer_skew, &mut rng));
            self.receive(workload.draw_wallet(&workload.payee_skew, &mut rng));
        }
    }

    /// Each wallet with notes may yet need one claim for them.
    pub fn claims_put_off(&self) -> u64 {
        self.0.iter().filter(|it| **it > 0).count() as u64
    }
}
