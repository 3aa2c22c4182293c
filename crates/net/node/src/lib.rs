//! What every Tally process shares: its folder, TLS links, metrics, status and logs.

mod certificates;
mod chain;
mod channel;
mod config;
mod datagrams;
pub mod disks;
mod first_start;
mod folder;
pub mod funded;
mod listener;
pub mod logs;
pub mod metrics;
pub mod monitor;
pub mod reload;
mod role;
pub mod roster;
mod scrape;
pub use scrape::Scraper;
mod server;
pub mod status;
pub mod testing;
pub mod threads;
mod tls;

pub use certificates::{CertificateAuthority, Terms};
pub use chain::Chain;
pub use config::{NodeConfig, ProveMode, ProverConfig};
pub use first_start::FirstStart;
pub use folder::NodeFolder;
pub use listener::{Caller, Connection, bind, room_for_strangers};
pub use reload::Reloaded;
pub use role::{Peer, Role};
pub use server::{InternalServer, serve_gateway, serve_public};
pub use status::NodeStatus;
pub use tally_client::channel::Endpoint;
pub use tally_config::{CertifiedKey, ClientFile, Secret, SecretName, files};
pub use tls::{Certificate, Tls};
