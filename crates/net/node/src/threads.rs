//! The home thread, on which a server's busiest tasks run side by side.
//!
//! Waking a thread, and moving a message between two cores' caches, cost more than most messages
//! do. So these tasks share one thread for as long as it keeps up, and it works in turns while it is
//! busy. When it falls behind, those that are [`movable`] go to the process's other threads. Sessions
//! run [`at_door`], and leave sooner, for threads that wake as the load needs them. See
//! `journal/home-thread.md`.

mod load;
mod rota;

use std::{
    cell::Cell,
    future::{pending, poll_fn},
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    task::{JoinHandle, yield_now},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    load::{Load, SAMPLE},
    rota::Rota,
};

static THREADS: OnceLock<Threads> = OnceLock::new();

struct Threads {
    home: TurnTaker,
    doors: OnceLock<Vec<TurnTaker>>,
    /// So many of those, from the first, have the doors. With none, home has them.
    awake: AtomicUsize,
    others: Handle,
    turn: Duration,
    is_crowded: AtomicBool,
    /// What movable tasks have taken on the other threads since the last sample.
    away_nanos: AtomicU64,
    /// See [`turn_wait`].
    turn_wait_nanos: AtomicU64,
}

/// Starts the home thread, which lasts as long as the process. At its busiest it looks at its sockets
/// once in `turn`. The current runtime has the other threads, and must never be shut down.
pub fn start(turn: Duration) -> io::Result<()> {
    let threads = Threads {
        home: TurnTaker::start("home", turn)?,
        doors: OnceLock::new(),
        awake: 0.into(),
        others: Handle::current(),
        turn,
        is_crowded: false.into(),
        away_nanos: 0.into(),
        turn_wait_nanos: 0.into(),
    };
    (THREADS.set(threads)).map_err(|_| io::Error::other("the home thread has been started"))?;
    home().spawn(THREADS.wait().watch());
    Ok(())
}

/// How many doors a port has: three for every four cores. The first call starts a thread for each.
pub fn doors() -> io::Result<usize> {
    let Some(threads) = THREADS.get() else {
        return Ok(1);
    };
    if threads.doors.get().is_none() {
        let count = (thread::available_parallelism()?.get() * 3 / 4).max(1);
        let doors = (0..count).map(|_| TurnTaker::start("door", threads.turn));
        _ = threads.doors.set(doors.collect::<io::Result<_>>()?);
    }
    Ok(threads.doors.wait().len())
}

/// The runtime that has a door at present, or the current one in a process with no home thread.
/// Any number names a door.
pub fn host_of(door: usize) -> Handle {
    (THREADS.get()).map_or_else(Handle::current, |it| it.host_of(door).runtime.clone())
}

/// Runs `work` to its end on whichever thread has the door. It moves only when it has something to do,
/// and should then take its socket along: see [`Watcher`].
pub fn at_door(door: usize, mut work: Pin<Box<impl Future<Output = ()> + Send + 'static>>) {
    let Some(threads) = THREADS.get() else {
        return drop(tokio::spawn(work));
    };
    let host = threads.host_of(door);
    host.runtime.spawn(async move {
        let must_move = poll_fn(|context| match std::ptr::eq(host, threads.host_of(door)) {
            true => work.as_mut().poll(context).map(|()| false),
            false => Poll::Ready(true),
        });
        if must_move.await {
            at_door(door, work);
        }
    });
}

/// Which of the threads that take turns watches a socket. The default is none of them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Watcher(Option<thread::ThreadId>);

thread_local! {
    static THIS_THREAD: Cell<Watcher> = const { Cell::new(Watcher(None)) };
}

impl Watcher {
    /// Returns whether the socket's task has come to another of them, which must take it over.
    pub fn follow_task(&mut self) -> bool {
        let here = THIS_THREAD.get();
        here.0.is_some() && std::mem::replace(self, here) != here
    }
}

/// A thread that naps between its turns, and lasts as long as the process.
struct TurnTaker {
    runtime: Handle,
    thread: thread::Thread,
    load: Arc<Mutex<Load>>,
}

impl TurnTaker {
    fn start(name: &str, turn: Duration) -> io::Result<Self> {
        let load = Arc::new(Mutex::new(Load::new(Instant::now(), turn)));
        let (parking, waking) = (load.clone(), load.clone());
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || {
                let nap = parking.lock().end_turn(Instant::now());
                thread::park_timeout(nap);
            })
            .on_thread_unpark(move || waking.lock().begin_turn(Instant::now()))
            .build()?;
        let (handle, thread) = (runtime.handle().clone(), thread::Builder::new());
        let spawned = (thread.name(name.to_owned())).spawn(move || {
            THIS_THREAD.set(Watcher(Some(thread::current().id())));
            runtime.block_on(pending::<()>())
        })?;
        Ok(Self {
            runtime: handle,
            thread: spawned.thread().clone(),
            load,
        })
    }
}

/// The home thread's runtime, or the current one in a process that has none.
pub fn home() -> Handle {
    (THREADS.get()).map_or_else(Handle::current, |threads| threads.home.runtime.clone())
}

/// The runtime of the other threads.
pub fn others() -> Handle {
    (THREADS.get()).map_or_else(Handle::current, |threads| threads.others.clone())
}

/// Ends the home thread's nap, after a message that many are waiting for.
pub fn end_nap() {
    THREADS.get().inspect(|it| it.home.thread.unpark());
}

/// How long a door's task lately waited for its turn on its thread.
pub fn turn_wait() -> Duration {
    Duration::from_nanos(
        THREADS
            .get()
            .map_or(0, |it| it.turn_wait_nanos.load(Relaxed)),
    )
}

/// The home thread does not keep up alone.
fn is_crowded() -> bool {
    (THREADS.get()).is_some_and(|threads| threads.is_crowded.load(Relaxed))
}

/// For a task of the home thread: runs `work` on the others whenever home is crowded. Its sockets
/// stay at home, and so keep to the turns.
pub async fn movable(mut work: Pin<Box<impl Future<Output: Send> + Send + 'static>>) {
    loop {
        let at_home = poll_fn(|context| match is_crowded() {
            true => Poll::Ready(false),
            false => work.as_mut().poll(context).map(|_| true),
        });
        if at_home.await {
            return;
        }
        let threads = THREADS.wait();
        match AbortOnDropHandle::new(threads.others.spawn(threads.away(work))).await {
            Ok(Some(unfinished)) => work = unfinished,
            Ok(None) | Err(_) => return,
        }
    }
}

/// A task that only waits for its turn, and when it began.
#[derive(Default)]
struct Probe(Option<(Instant, JoinHandle<Duration>)>);

impl Probe {
    /// How long the last one waited, or has so far. Once that has ended, the next begins.
    fn renew(&mut self, runtime: &Handle) -> Duration {
        let waited = match &mut self.0 {
            Some((began, task)) if !task.is_finished() => return began.elapsed(),
            Some((_, task)) => task.now_or_never().and_then(Result::ok),
            None => None,
        };
        let began = Instant::now();
        self.0 = Some((
            began,
            runtime.spawn(yield_now().map(move |()| began.elapsed())),
        ));
        waited.unwrap_or_default()
    }
}

impl Threads {
    fn host_of(&self, door: usize) -> &TurnTaker {
        match door.checked_rem(self.awake.load(Relaxed)) {
            Some(index) => &self.doors.wait()[index],
            None => &self.home,
        }
    }

    /// Gives `work` back if home has room again before it ends.
    async fn away<F: Future>(&self, mut work: Pin<Box<F>>) -> Option<Pin<Box<F>>> {
        let has_ended = poll_fn(|context| {
            if !self.is_crowded.load(Relaxed) {
                return Poll::Ready(false);
            }
            let began = Instant::now();
            let polled = work.as_mut().poll(context);
            (self.away_nanos).fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            polled.map(|_| true)
        });
        (!has_ended.await).then_some(work)
    }

    async fn watch(&self) {
        let crowded = crate::metrics::gauge(
            "home_thread_crowded",
            "1 while the thread that serves sessions does not keep up alone",
        );
        let shown = crate::metrics::gauge(
            "door_threads_awake",
            "Threads that serve sessions beside the home thread",
        );
        let (mut rota, mut probe) = (None, Probe::default());
        for probed in (0..usize::MAX).cycle() {
            sleep(SAMPLE).await;
            let nanos = probe.renew(&self.host_of(probed).runtime).as_nanos() as u64;
            self.turn_wait_nanos.store(nanos, Relaxed);
            let away = Duration::from_nanos(self.away_nanos.swap(0, Relaxed));
            let home = self.home.load.lock().sample(Instant::now(), away);
            self.is_crowded.store(home.is_crowded, Relaxed);
            crowded.set(home.is_crowded.into());
            if let Some(doors) = self.doors.get() {
                let read = |it: &TurnTaker| it.load.lock().sample(Instant::now(), Duration::ZERO);
                let (readings, now) = (Vec::from_iter(doors.iter().map(read)), Instant::now());
                let rota = rota.get_or_insert_with(|| Rota::new(now, doors.len()));
                let awake = rota.sample(now, home, &readings);
                self.awake.store(awake, Relaxed);
                shown.set(awake as i64);
            }
        }
    }
}
