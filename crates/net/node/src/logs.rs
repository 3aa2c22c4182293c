//! Logs go to standard error: as JSON lines, or as text on a terminal.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Starts logging at `default_filter`, which `TALLY_LOG` overrides. Later calls do nothing.
pub fn init(default_filter: &str) {
    let filter =
        EnvFilter::try_from_env("TALLY_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // It would report a failed write on standard error, and panic when that fails too.
        .log_internal_errors(false)
        .with_writer(stderr);
    let _ = if stderr().is_terminal() {
        logger.try_init()
    } else {
        logger
            .json()
            .flatten_event(true)
            .with_span_list(false)
            .try_init()
    };
}
