//! The tasks and timers of code that also runs in a browser. Natively they are Tokio's own. In
//! WebAssembly, where those compile and then panic, the same names run on the event loop.

#[cfg(target_family = "wasm")]
mod task;
#[cfg(target_family = "wasm")]
mod time;

#[cfg(not(target_family = "wasm"))]
pub use tokio::{
    runtime::Handle,
    task::{AbortHandle, Id as TaskId, JoinHandle, id as task_id},
    time::{Instant, Sleep, error::Elapsed, sleep, sleep_until, timeout},
};
#[cfg(not(target_family = "wasm"))]
pub use tokio_util::task::AbortOnDropHandle;

#[cfg(target_family = "wasm")]
pub use self::{
    task::{AbortHandle, AbortOnDropHandle, Handle, JoinHandle, TaskId, task_id},
    time::{Elapsed, Instant, Sleep, sleep, sleep_until, timeout},
};
