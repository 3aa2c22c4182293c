//! Where entries wait while the leader has no room for them. A refused entry would cross the
//! leader's link again, and might be overtaken every time.

use std::{sync::Arc, time::Duration};

use tally_consensus::ProposeError;
use tokio::{
    sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};

/// All that four gateways may have unordered, so that it is they who refuse first.
const MAX_BYTES: usize = 256 << 20;
/// A waiting call takes memory however short its entry is.
const LEAST_BYTES_PER_ENTRY: usize = 4 << 10;
/// A third of a transaction's life, which leaves it time to be applied.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// Room has several sources, so the head of the line looks for it rather than being told.
const LOOK_FOR_ROOM: Duration = Duration::from_millis(1);

pub struct Line {
    free_bytes: Arc<Semaphore>,
    /// Tokio's mutex is given out in the order in which it was asked for.
    head: Mutex<()>,
}

/// An entry's share of the line's bytes and time, from its arrival until it is in the log.
pub struct Place {
    _bytes: OwnedSemaphorePermit,
    deadline: Instant,
}

impl Line {
    pub fn new() -> Self {
        Self {
            free_bytes: Arc::new(Semaphore::new(MAX_BYTES)),
            head: Mutex::new(()),
        }
    }

    pub fn join(&self, bytes: usize) -> Result<Place, ProposeError> {
        let bytes = u32::try_from(bytes.max(LEAST_BYTES_PER_ENTRY));
        let bytes = bytes.map_err(|_| ProposeError::TooLarge)?;
        let taken = self.free_bytes.clone().try_acquire_many_owned(bytes);
        Ok(Place {
            _bytes: taken.map_err(|_| ProposeError::Busy)?,
            deadline: Instant::now() + MAX_WAIT,
        })
    }

    /// Like [`Place::retry_while_busy`], once every earlier caller has got through or left. Later
    /// ones wait until the guard is dropped.
    pub async fn in_turn<T>(
        &self,
        place: &Place,
        attempt: impl FnMut() -> Result<T, ProposeError>,
    ) -> Result<(T, MutexGuard<'_, ()>), ProposeError> {
        let head = timeout_at(place.deadline, self.head.lock()).await;
        let head = head.map_err(|_| ProposeError::Busy)?;
        Ok((place.retry_while_busy(attempt).await?, head))
    }
}

impl Place {
    pub async fn retry_while_busy<T>(
        &self,
        mut attempt: impl FnMut() -> Result<T, ProposeError>,
    ) -> Result<T, ProposeError> {
        loop {
            match attempt() {
                Err(ProposeError::Busy) if Instant::now() < self.deadline => {
                    sleep(LOOK_FOR_ROOM).await;
                }
                outcome => return outcome,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_short_entry_does_not_overtake_a_long_one_that_waits_for_room() {
        let (line, room, admitted) = (Line::new(), Cell::new(5_usize), RefCell::new(Vec::new()));
        let enter = async |bytes| {
            let take_room = || {
                room.set(room.get().checked_sub(bytes).ok_or(ProposeError::Busy)?);
                admitted.borrow_mut().push(bytes);
                Ok(())
            };
            line.in_turn(&line.join(bytes)?, take_room).await.map(drop)
        };
        let make_room = async {
            sleep(MAX_WAIT / 2).await;
            room.set(100);
        };
        let (outcomes, ()) = tokio::join!(join_all([50, 1, 20].map(enter)), make_room);
        assert_eq!(outcomes, [Ok(()); 3]);
        assert_eq!(*admitted.borrow(), [50, 1, 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_past_the_time_limit() {
        let (line, start) = (Line::new(), Instant::now());
        let no_room = || Err::<(), _>(ProposeError::Busy);
        let enter = async |bytes| line.in_turn(&line.join(bytes)?, no_room).await.map(drop);
        let outcomes = join_all([1, 2, 3].map(enter)).await;
        assert_eq!(outcomes, [Err(ProposeError::Busy); 3]);
        assert_eq!(start.elapsed(), MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_deposed_leader_empties_its_line_at_once() {
        let (line, deposed_at) = (Line::new(), Instant::now() + MAX_WAIT / 5);
        let admit = || match Instant::now() < deposed_at {
            true => Err::<(), _>(ProposeError::Busy),
            false => Err(ProposeError::NotLeader),
        };
        let enter = async |bytes| line.in_turn(&line.join(bytes)?, admit).await.map(drop);
        let outcomes = join_all([1, 2, 3].map(enter)).await;
        assert_eq!(outcomes, [Err(ProposeError::NotLeader); 3]);
        assert_eq!(Instant::now(), deposed_at);
    }

    #[test]
    fn a_full_line_refuses_until_a_place_is_given_up() {
        let line = Line::new();
        let place = line.join(MAX_BYTES).unwrap();
        assert_eq!(line.join(1).err(), Some(ProposeError::Busy));
        drop(place);
        assert!(line.join(1).is_ok());
    }
}
