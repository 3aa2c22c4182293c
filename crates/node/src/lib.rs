//! What every Tally process shares: its folder, TLS links, metrics, status and logs.

mod certificates;
mod channel;
mod client_file;
mod config;
pub mod files;
mod folder;
pub mod funded;
mod listener;
pub mod logs;
pub mod metrics;
pub mod monitor;
mod role;
mod scrape;
pub use scrape::Scraper;
mod secret;
mod server;
pub mod status;
pub mod testing;

pub use certificates::{CertificateAuthority, Tls};
pub use channel::{public_channel, public_endpoint};
pub use client_file::ClientFile;
pub use config::{NodeConfig, ProveMode, ProverConfig};
pub use folder::NodeFolder;
pub use listener::{Caller, bind};
pub use role::{Peer, Role};
pub use secret::{CertifiedKey, Secret, SecretName};
pub use server::{InternalServer, serve_public};
pub use status::NodeStatus;
