//! The small files that wallets and servers both read: `client.json` and secret keys.

mod client_file;
pub mod files;
mod secret;

pub use client_file::ClientFile;
pub use secret::{CertifiedKey, Secret, SecretName};
