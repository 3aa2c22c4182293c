//! Tasks on a browser's event loop.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use futures::{
    channel::oneshot::{self, Canceled},
    future::{self, abortable},
};

thread_local! {
    static SPAWNED: Cell<u64> = const { Cell::new(0) };
    static RUNNING: Cell<TaskId> = const { Cell::new(TaskId(0)) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TaskId(u64);

pub fn task_id() -> TaskId {
    RUNNING.get()
}

#[derive(Clone)]
pub struct Handle(());

pub struct EnterGuard;

impl Handle {
    pub fn current() -> Self {
        Self(())
    }

    pub fn enter(&self) -> EnterGuard {
        EnterGuard
    }

    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> JoinHandle<T> {
        SPAWNED.set(SPAWNED.get() + 1);
        let (id, is_finished) = (TaskId(SPAWNED.get()), Arc::new(AtomicBool::new(false)));
        let ((task, abort), (done, output)) = (abortable(task), oneshot::channel());
        let handle = AbortHandle {
            abort,
            is_finished: is_finished.clone(),
        };
        wasm_bindgen_futures::spawn_local(async move {
            let mut task = pin!(task);
            let ended = poll_fn(|context| {
                RUNNING.set(id);
                task.as_mut().poll(context)
            });
            _ = ended.await.map(|it| done.send(it));
            is_finished.store(true, Relaxed);
        });
        JoinHandle { id, handle, output }
    }

    /// There is one thread, so everything else waits for `work`.
    pub fn spawn_blocking<T: 'static>(&self, work: impl FnOnce() -> T + 'static) -> JoinHandle<T> {
        self.spawn(async { work() })
    }
}

/// The task is dropped later, never inside the call to `abort`.
pub struct AbortHandle {
    abort: future::AbortHandle,
    is_finished: Arc<AtomicBool>,
}

impl AbortHandle {
    pub fn abort(&self) {
        self.abort.abort();
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished.load(Relaxed)
    }
}

pub struct JoinHandle<T> {
    id: TaskId,
    handle: AbortHandle,
    output: oneshot::Receiver<T>,
}

impl<T> JoinHandle<T> {
    pub fn id(&self) -> TaskId {
        self.id
    }

    pub fn abort_handle(&self) -> AbortHandle {
        AbortHandle {
            abort: self.handle.abort.clone(),
            is_finished: self.handle.is_finished.clone(),
        }
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, Canceled>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.output).poll(context)
    }
}

pub struct AbortOnDropHandle<T>(JoinHandle<T>);

impl<T> AbortOnDropHandle<T> {
    pub fn new(task: JoinHandle<T>) -> Self {
        Self(task)
    }

    pub fn is_finished(&self) -> bool {
        self.0.handle.is_finished()
    }
}

impl<T> Drop for AbortOnDropHandle<T> {
    fn drop(&mut self) {
        self.0.handle.abort();
    }
}
