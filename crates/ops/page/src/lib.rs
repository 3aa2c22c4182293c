//! The read-only live page of a network. Everything it needs is built into the program.

mod events;
mod history;
mod mailbox;
mod search;
mod server;
pub mod views;
mod watch;

pub use search::find;
pub use server::serve;

/// Defines `plot(parent, {title, unit, log, series, marks})`.
pub const PLOT_JS: &str = include_str!("../assets/plot.js");
pub const STYLE_CSS: &str = include_str!("../assets/style.css");
