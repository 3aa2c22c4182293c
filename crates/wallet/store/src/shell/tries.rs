//! Which voids a new try passes over: those that are older than it, and those that this device owed
//! when it began. Any other may be a cancel of this very try.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use tally_protocol::Genesis;
use tally_timing::SLOWEST_ANSWER;

use super::{OpenWallet, Prepared, Terms, answers::wait_for_all, driver::Driver};
use crate::{Error, Key, Settled, Time};

/// When a user asked for a new try, and the chain clock that the wallet had seen by then.
#[derive(Clone)]
pub(crate) struct NewTry {
    at: Time,
    seen_ms: u64,
    voids: Arc<Mutex<Voids>>,
}

/// What has been read of a try's keys since it began.
struct Voids {
    keys: HashSet<Key>,
    /// Those that this device was voiding already.
    owed: HashSet<Key>,
    /// The chain clock at the last such void, and at the last of any other.
    owed_ms: u64,
    other_ms: u64,
}

fn lock(voids: &Mutex<Voids>) -> MutexGuard<'_, Voids> {
    voids.lock().unwrap_or_else(PoisonError::into_inner)
}

impl NewTry {
    /// The chain clock up to which a void does not end the try, from the newest clock that the
    /// wallet has seen by `now`. That header may be as old as the slowest answer.
    fn began_ms(&self, now: Time, seen_ms: u64) -> u64 {
        let since = now.saturating_sub(self.at + SLOWEST_ANSWER);
        let began_ms = (seen_ms.saturating_sub(since.as_millis() as u64)).max(self.seen_ms);
        let voids = lock(&self.voids);
        match voids.other_ms <= began_ms {
            true => began_ms.max(voids.owed_ms),
            false => began_ms,
        }
    }
}

/// The new tries whose callers still wait.
#[derive(Default)]
pub(super) struct Tries {
    waiting: Vec<Weak<Mutex<Voids>>>,
    /// For a command that had to wait for the file: when it was given, and the chain clock that the
    /// file had seen by then. The process that held the file may have read voids since.
    pub given: Option<(Time, u64)>,
}

impl Tries {
    pub fn inspect(&mut self, genesis: &Genesis, settled: &Settled) {
        self.each(|voids| {
            let clock_ms = genesis.clock_at(settled.receipt.header());
            for key in &settled.voided {
                if settled.own && voids.owed.remove(key) {
                    voids.owed_ms = clock_ms;
                } else if voids.keys.contains(key) {
                    voids.other_ms = clock_ms;
                }
            }
        });
    }

    /// This device's next void of `key` is then a cancel's.
    pub fn cancel(&mut self, key: &Key) {
        self.each(|voids| _ = voids.owed.remove(key));
    }

    /// This device begins a void that was owed before any try.
    pub fn owe(&mut self, key: &Key) {
        self.each(|voids| voids.owed.extend(voids.keys.get(key).cloned()));
    }

    fn each(&mut self, mut change: impl FnMut(&mut Voids)) {
        self.waiting.retain(|it| it.strong_count() > 0);
        for voids in self.waiting.iter().filter_map(Weak::upgrade) {
            change(&mut lock(&voids));
        }
    }
}

impl OpenWallet {
    /// Dates the new try, if `terms` ask for one, so call it before anything that waits for the network.
    /// It then waits for the voids that this device owes `keys`.
    pub(crate) async fn begin_try(
        &self,
        terms: Terms,
        keys: impl IntoIterator<Item = &Key>,
    ) -> Result<Option<NewTry>, Error> {
        if !terms.retry_failed {
            return Ok(None);
        }
        let keys: HashSet<Key> = keys.into_iter().cloned().collect();
        let begin = move |driver: &mut Driver| {
            let is_owed = |key: &&Key| driver.wallet.stopped_by(key).is_some();
            let owed = Vec::from_iter(keys.iter().filter(is_owed).cloned());
            let given = driver.guards.tries.given;
            let now = (driver.now(), driver.wallet.progress().seen_clock_ms);
            let (at, seen_ms) = given.unwrap_or(now);
            let (owed_ms, other_ms) = match seen_ms < now.1 {
                true => driver.store.book().voids_since(seen_ms, &keys)?,
                false => (0, 0),
            };
            let voids = Arc::new(Mutex::new(Voids {
                keys,
                owed: owed.iter().cloned().collect(),
                owed_ms,
                other_ms,
            }));
            driver.guards.tries.waiting.push(Arc::downgrade(&voids));
            Ok((NewTry { at, seen_ms, voids }, driver.wait_for_stopped(owed)))
        };
        let (new_try, owed) = self.with(begin).await?;
        wait_for_all(owed).await.map(|()| Some(new_try))
    }

    /// Call it just after catching up.
    pub(crate) async fn date_try(
        &self,
        terms: Terms,
        new_try: Option<NewTry>,
    ) -> Result<Prepared, Error> {
        self.with(move |driver| {
            let (now, seen_ms) = (driver.now(), driver.wallet.progress().seen_clock_ms);
            Ok(Prepared {
                began_ms: new_try.map(|it| it.began_ms(now, seen_ms)),
                ..terms.into()
            })
        })
        .await
    }
}
