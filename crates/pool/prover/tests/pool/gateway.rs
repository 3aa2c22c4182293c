//! The link, with a call for each job.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tally_dispatch::{PoolLink, dial::Directory};
use tally_node::Tls;
use tally_pool_link::{Command, Event, Job, JobId, Outlook};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

#[derive(Default)]
struct Heard {
    outlook: Outlook,
    jobs: HashMap<JobId, UnboundedSender<Event>>,
}

pub struct Gateway {
    pub link: PoolLink,
    heard: Arc<Mutex<Heard>>,
    last_job: AtomicU64,
}

impl Gateway {
    pub fn new(tls: &Tls, dispatchers: &[String]) -> Self {
        let heard = Arc::<Mutex<Heard>>::default();
        let shared = heard.clone();
        let deliver = move |events: Vec<Event>| {
            let heard = &mut *shared.lock();
            for event in events {
                match event {
                    Event::Outlook(outlook) => heard.outlook = outlook,
                    Event::Queued { job, .. }
                    | Event::Checked { job }
                    | Event::Proved { job, .. }
                    | Event::Refused { job, .. } => _ = heard.jobs[&job].send(event),
                }
            }
        };
        Self {
            link: PoolLink::new(tls, Directory::without_zones(dispatchers), deliver).unwrap(),
            heard,
            last_job: AtomicU64::new(0),
        }
    }

    pub fn outlook(&self) -> Outlook {
        self.heard.lock().outlook
    }

    /// Gives the job an id, and returns it with the job's events.
    pub fn send(&self, job: Job) -> (JobId, UnboundedReceiver<Event>) {
        let (id, (sender, events)) = (self.last_job.fetch_add(1, Relaxed), unbounded_channel());
        self.heard.lock().jobs.insert(id, sender);
        self.link.send([Command::Prove(Job { id, ..job })]);
        (id, events)
    }
}
