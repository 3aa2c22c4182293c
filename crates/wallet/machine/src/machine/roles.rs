//! What the account's policy leaves this device, before any note or order puts that to the kernel.

use tally_kernel::{Forbidden, Power, day_of};
use tally_protocol::ChainTime;

use super::Wallet;
use crate::Time;

impl Wallet {
    /// Refuses a device that signs, and has no role that may make another transaction today.
    pub fn check_has_a_turn(&self) -> Result<(), Forbidden> {
        let Some(rules) = self.rules().filter(|_| self.check_can_sign().is_ok()) else {
            return Ok(());
        };
        let now_ms = ChainTime::from(self.core.progress.seen_clock_ms).measured_ms();
        let (own, mut why) = (self.core.own_keys(), Forbidden::NoPower);
        for (place, role) in (0..).zip(&rules.policy.roles) {
            if role.power != Power::Recover && role.keys.iter().any(|it| own.contains(it)) {
                let used = rules.usage_on(day_of(now_ms), place).transactions;
                if role.daily_transactions.is_none_or(|most| used < most) {
                    return Ok(());
                }
                why = Forbidden::RoleTransactions;
            }
        }
        Err(why)
    }

    /// Reads the account if it has reached that nonce without this device, which may have changed its rules.
    pub fn hear_of_nonce(&mut self, now: Time, nonce: u64) {
        if nonce > self.core.nonce() {
            self.work.get_or_insert_default().account.read_by(now);
        }
    }
}
