//! Threads for sealing and unsealing that also work in a forked child.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A fork copies rayon's global pool without its threads, so work given to it would never end.
pub(crate) struct Cores(Option<Arc<ThreadPool>>);

impl Cores {
    pub fn of_this_process() -> Self {
        static FIRST: OnceLock<u32> = OnceLock::new();
        static IN_CHILD: Mutex<Option<(u32, Arc<ThreadPool>)>> = Mutex::new(None);
        let id = crate::store::disk::process_id();
        if *FIRST.get_or_init(|| id) == id {
            return Self(None);
        }
        let mut pool = IN_CHILD.lock().unwrap_or_else(PoisonError::into_inner);
        std::mem::forget(pool.take_if(|(owner, _)| *owner != id));
        let (_, pool) = pool.get_or_insert_with(|| {
            let pool = ThreadPoolBuilder::new().build();
            (id, Arc::new(pool.expect("the system lets threads start")))
        });
        Self(Some(pool.clone()))
    }

    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }
}
