//! Shares work among the cores without ever waiting for one.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

struct Shared<T, R, F> {
    items: Vec<T>,
    results: Vec<Mutex<Option<R>>>,
    next: AtomicUsize,
    work: F,
}

impl<T, R, F: Fn(&T) -> R> Shared<T, R, F> {
    fn help(&self) {
        let claims = std::iter::repeat_with(|| self.next.fetch_add(1, Relaxed));
        for index in claims.take_while(|it| *it < self.items.len()) {
            let result = (self.work)(&self.items[index]);
            if let Ok(mut slot) = self.results[index].try_lock() {
                *slot = Some(result);
            }
        }
    }
}

/// `work` of each item, in order, with a thread for every `a_thread` items.
///
/// The caller works too, and does again whatever a helper has taken and not finished, so `work`
/// must be pure. On a busy machine, waiting for a helper costs a whole time slice.
pub fn map_on_cores<T, R>(
    items: &[T],
    a_thread: usize,
    work: impl Fn(&T) -> R + Send + Sync + 'static,
) -> Vec<R>
where
    T: Clone + Send + Sync + 'static,
    R: Send + 'static,
{
    let threads = items.len() / a_thread;
    if threads < 2 {
        return items.iter().map(work).collect();
    }
    let shared = Arc::new(Shared {
        items: items.to_vec(),
        results: items.iter().map(|_| Mutex::new(None)).collect(),
        next: AtomicUsize::new(0),
        work,
    });
    for _ in 1..threads.min(rayon::current_num_threads()) {
        let shared = shared.clone();
        rayon::spawn(move || shared.help());
    }
    shared.help();
    let result = |(slot, item): (&Mutex<Option<R>>, &T)| {
        let done = slot.try_lock().ok().and_then(|mut it| it.take());
        done.unwrap_or_else(|| (shared.work)(item))
    };
    shared.results.iter().zip(items).map(result).collect()
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn a_helper_that_never_finishes_holds_up_nobody() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build();
        let ((stuck, is_stuck), (_release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let (is_stuck, released) = (Mutex::new(Some(is_stuck)), Mutex::new(released));
        let items: Vec<u32> = (0..100).collect();
        let doubled = pool.unwrap().install(|| {
            let caller = thread::current().id();
            map_on_cores(&items, 10, move |item| {
                if thread::current().id() != caller {
                    stuck.send(()).unwrap();
                    _ = released.lock().unwrap().recv();
                } else if let Some(is_stuck) = is_stuck.lock().unwrap().take() {
                    is_stuck.recv().unwrap();
                }
                2 * item
            })
        });
        assert!(doubled.into_iter().eq((0..100).map(|it| 2 * it)));
    }
}
