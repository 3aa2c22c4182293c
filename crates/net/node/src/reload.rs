//! A running node reads its keys again every second, so that replacing one needs no restart.

use std::{sync::Arc, thread, time::Duration};

use anyhow::Result;
use parking_lot::RwLock;

use crate::{NodeFolder, Role, metrics, status, tls::DAY};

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
        self.keep_updating(read(self)?, move |_, folder| read(folder))
    }

    /// The same where each reading builds on the one before.
    pub fn keep_updating<T: Send + Sync + 'static>(
        &self,
        first: T,
        read: impl Fn(&T, &Self) -> Result<T> + Send + 'static,
    ) -> Result<Reloaded<T>> {
        let (folder, value) = (self.unlocked(), Reloaded::fixed(first));
        let wanted = Arc::downgrade(&value.0);
        let keep_reading = move || {
            while wanted.strong_count() > 0 {
                thread::sleep(PERIOD);
                if let Some(value) = wanted.upgrade().map(Reloaded)
                    && let Ok(new) = read(&value.get(), &folder)
                {
                    *value.0.write() = new.into();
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
        let zone_key = || self.keep_reading(|it| Ok(it.balancer_secret()?.map(|it| it.public())));
        let zone_key = (self.config.role == Role::Gateway)
            .then(zone_key)
            .transpose()?;
        let store = (self.config.role == Role::Replica).then(|| self.config.store_places());
        let store_keys = || self.keep_reading(|it| Ok(it.store_keys_digest()));
        let store_keys = store.is_some().then(store_keys).transpose()?;
        status::publish_keys(move |status| {
            let certificate = folder.tls.certificate();
            let seconds = certificate.seconds_left();
            left.set(seconds);
            status.network = Some(folder.genesis().network());
            status.charter = folder.keyring().charter_serial();
            status.zone_key = zone_key.as_ref().and_then(|it| *it.get());
            status.store.clone_from(&store);
            status.store_keys = store_keys.as_ref().and_then(|it| *it.get());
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
