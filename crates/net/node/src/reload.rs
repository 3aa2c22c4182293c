//! A running node reads its keys again every second, so that replacing one needs no restart.

use std::{sync::Arc, thread, time::Duration};

use anyhow::Result;
use parking_lot::RwLock;

use crate::{NodeFolder, metrics, status, tls::DAY};

pub const PERIOD: Duration = Duration::from_secs(1);

/// The latest value that could be read. Clones share it.
pub struct Reloaded<T>(Arc<RwLock<Arc<T>>>);

impl<T> Reloaded<T> {
    pub fn fixed(value: T) -> Self {
        Self(Arc::new(RwLock::new(value.into())))
    }

    pub fn get(&self) -> Arc<T> {
        self.0.read().clone()
    }
}

impl<T> Clone for Reloaded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl NodeFolder {
    /// Only the first reading must succeed: later ones fail while files are half replaced.
    pub fn keep_reading<T: Send + Sync + 'static>(
        &self,
        read: fn(&Self) -> Result<T>,
    ) -> Result<Reloaded<T>> {
        let (folder, value) = (self.unlocked(), Reloaded::fixed(read(self)?));
        let wanted = Arc::downgrade(&value.0);
        let keep_reading = move || {
            while wanted.strong_count() > 0 {
                thread::sleep(PERIOD);
                if let (Ok(new), Some(value)) = (read(&folder), wanted.upgrade()) {
                    *value.write() = new.into();
                }
            }
        };
        let thread = thread::Builder::new().name("reload".to_owned());
        thread.spawn(keep_reading)?;
        Ok(value)
    }

    /// For as long as the result is kept: takes up a renewed certificate, keeps the newest charter
    /// on disk, and says in the status when the certificate needs renewing.
    pub fn keep_up_to_date(&self) -> Result<Reloaded<()>> {
        let left = metrics::gauge(
            "certificate_left_seconds",
            "Until this node's certificate expires",
        );
        let folder = self.unlocked();
        status::publish_keys(move |status| {
            let certificate = folder.tls.certificate();
            let seconds = certificate.seconds_left();
            left.set(seconds);
            status.network = Some(folder.genesis().network());
            status.charter = folder.keyring().charter_serial();
            status.certificate = certificate.serial;
            if certificate.is_due() && status.alarm.is_none() {
                let when = match seconds {
                    ..=0 => "has expired".to_owned(),
                    _ => format!("expires within {} days", (seconds - 1) / DAY + 1),
                };
                status.alarm = Some(format!(
                    "its certificate {when}: run `tally credential renew`"
                ));
            }
        });
        self.keep_trust_current()
    }

    /// Only the certificate and the charter, for a tool that runs for long.
    pub fn keep_trust_current(&self) -> Result<Reloaded<()>> {
        self.keep_reading(|folder| {
            // A folder may be read-only. The next handshake then brings the charter again.
            _ = folder.read_charter().and_then(|()| folder.save_charter());
            folder.reload_certificate()
        })
    }
}
