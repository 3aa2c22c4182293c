//! One queue for everything that is on its way to or from a process's phones.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

type Action = Box<dyn FnOnce() + Send>;

pub(super) struct DelayLine {
    start: Instant,
    /// By the ms at which they are due.
    actions: Mutex<BTreeMap<u64, Vec<Action>>>,
    has_new_first: Notify,
}

impl DelayLine {
    /// It runs for as long as the runtime does.
    pub fn start() -> Arc<Self> {
        let line = Arc::new(Self {
            start: Instant::now(),
            actions: Mutex::default(),
            has_new_first: Notify::new(),
        });
        tokio::spawn(line.clone().run());
        line
    }

    /// Actions with the same delay keep their order, and none is early.
    pub fn after(&self, delay: Duration, action: impl FnOnce() + Send + 'static) {
        let due = (self.start.elapsed() + delay).as_millis() as u64;
        let mut actions = self.actions.lock();
        if actions.keys().next().is_none_or(|&first| due < first) {
            self.has_new_first.notify_one();
        }
        actions.entry(due).or_default().push(Box::new(action));
    }

    async fn run(self: Arc<Self>) {
        loop {
            let now = self.start.elapsed().as_millis() as u64;
            let due: Vec<_> = self.actions.lock().extract_if(..now, |_, _| true).collect();
            due.into_iter()
                .flat_map(|it| it.1)
                .for_each(|action| action());
            let first = self.actions.lock().keys().next().copied();
            let changed = self.has_new_first.notified();
            match first {
                Some(ms) => {
                    _ = timeout_at(self.start + Duration::from_millis(ms + 1), changed).await
                }
                None => changed.await,
            }
        }
    }
}
