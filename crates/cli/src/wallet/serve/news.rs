//! Wakes those who wait for a page. One task hears the wallet, and wakes only the readers whose list
//! may have grown, so a thousand idle waits cost a payout nothing.

use tally_wallet::Event;
use tokio::sync::{
    broadcast::{Receiver, error::RecvError},
    watch,
};

#[derive(Default)]
pub struct News {
    pub incoming: watch::Sender<()>,
    pub arrivals: watch::Sender<()>,
    pub events: watch::Sender<()>,
}

/// Which lists may have grown, in the order of [`News`].
type Grown = [bool; 3];

fn grown_by(event: &Event) -> Grown {
    match event {
        Event::Settled(it) => [!it.consumed.is_empty(), false, true],
        // Another device may have claimed that note before this one read it.
        Event::NoteFound(_) | Event::Reread | Event::LockedOut => [true; 3],
        _ => [false; 3],
    }
}

impl News {
    pub async fn spread(&self, mut events: Receiver<Event>) {
        let mut grown = Grown::default();
        loop {
            let more = match events.recv().await {
                Ok(event) => grown_by(&event),
                Err(RecvError::Lagged(_)) => [true; 3],
                Err(RecvError::Closed) => return,
            };
            grown = [0, 1, 2].map(|it| grown[it] || more[it]);
            // One write releases thousands of events.
            if events.is_empty() || events.len().is_multiple_of(1024) {
                let lists = [&self.incoming, &self.arrivals, &self.events];
                for (list, _) in lists
                    .iter()
                    .zip(std::mem::take(&mut grown))
                    .filter(|it| it.1)
                {
                    list.send_replace(());
                }
            }
        }
    }
}
