//! The tasks and timers of code that also runs in a browser. Natively they are Tokio's own. In
//! WebAssembly, where those compile and then panic, the same names run on the event loop.

cfg_select! {
    target_family = "wasm" => {
        mod task;
        mod time;

        pub use task::{AbortHandle, AbortOnDropHandle, Handle, JoinHandle, TaskId, task_id};
        pub use time::{Elapsed, Instant, Sleep, sleep, sleep_until, timeout};
    }
    _ => {
        pub use tokio::{
            runtime::Handle,
            task::{AbortHandle, Id as TaskId, JoinHandle, id as task_id},
            time::{Instant, Sleep, error::Elapsed, sleep, sleep_until, timeout},
        };
        pub use tokio_util::task::AbortOnDropHandle;
    }
}
