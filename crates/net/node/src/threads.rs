//! The home thread, on which a server's busiest tasks run side by side.
//!
//! Waking a thread, and moving a message between two cores' caches, cost more than most messages
//! do. So these tasks share one thread for as long as it keeps up, and it works in turns while it is
//! busy. When it falls behind, those that are [`movable`] go to the process's other threads. See
//! `journal/home-thread.md`.

mod load;

use std::{
    future::{pending, poll_fn},
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    task::yield_now,
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use self::load::{Load, SAMPLE};

static THREADS: OnceLock<Threads> = OnceLock::new();

struct Threads {
    home: TurnTaker,
    doors: Mutex<Vec<TurnTaker>>,
    others: Handle,
    turn: Duration,
    is_crowded: AtomicBool,
    /// What movable tasks have taken on the other threads since the last sample.
    away_nanos: AtomicU64,
}

/// Starts the home thread, which lasts as long as the process. At its busiest it looks at its sockets
/// once in `turn`. The current runtime has the other threads, and must never be shut down.
pub fn start(turn: Duration) -> io::Result<()> {
    let threads = Threads {
        home: TurnTaker::start("home", turn)?,
        doors: Mutex::default(),
        others: Handle::current(),
        turn,
        is_crowded: false.into(),
        away_nanos: 0.into(),
    };
    (THREADS.set(threads)).map_err(|_| io::Error::other("the home thread has been started"))?;
    home().spawn(THREADS.wait().watch());
    Ok(())
}

/// The runtimes of the doors: threads for a public port's datagrams and sessions. They take turns as
/// the home thread does, but wait for none of its work. The first call starts one for every two cores.
/// A process with no home thread gets the current runtime.
pub fn doors() -> io::Result<Vec<Handle>> {
    let Some(threads) = THREADS.get() else {
        return Ok(vec![Handle::current()]);
    };
    let (mut doors, cores) = (threads.doors.lock(), thread::available_parallelism()?);
    while doors.len() < (cores.get() / 2).max(1) {
        let door = TurnTaker::start("door", threads.turn)?;
        let load = door.load.clone();
        door.runtime.spawn(async move {
            loop {
                sleep(SAMPLE).await;
                load.lock().sample(Instant::now(), Duration::ZERO);
            }
        });
        doors.push(door);
    }
    Ok(doors.iter().map(|it| it.runtime.clone()).collect())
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
        let spawned =
            (thread.name(name.to_owned())).spawn(move || runtime.block_on(pending::<()>()))?;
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

/// For a task of the home thread: returns once the tasks that compete with it for cores have had a turn.
/// Where there are several doors, they have cores of their own.
pub async fn round() {
    let mut busy = Vec::from_iter(is_crowded().then(others));
    if let Some(threads) = THREADS.get()
        && let [door] = &threads.doors.lock()[..]
        && door.load.lock().is_in_turn()
    {
        busy.push(door.runtime.clone());
    }
    join_all(busy.iter().map(|it| it.spawn(yield_now()))).await;
    yield_now().await;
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

impl Threads {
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
        loop {
            sleep(SAMPLE).await;
            let away = Duration::from_nanos(self.away_nanos.swap(0, Relaxed));
            let is_crowded = self.home.load.lock().sample(Instant::now(), away);
            self.is_crowded.store(is_crowded, Relaxed);
            crowded.set(is_crowded.into());
        }
    }
}
