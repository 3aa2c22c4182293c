//! Where a replica finds the network's [`Notary`].

use std::{io, sync::Arc};

use anyhow::{Context, Result};
use tally_node::NodeFolder;
use tally_recovery::{Notary, Objects};

use crate::{AMAZON, Settings, Store};

/// Under the network's objects.
const PREFIX: &str = "notary";
/// From a replica's folder. The network's folder holds both.
const BESIDE_THE_FOLDERS: &str = "../notary";
/// From a replica's folder, where it outlives only the data.
const BESIDE_THE_DATA: &str = "notary";
/// Between a bucket and its endpoint.
const AT: &str = " at ";

#[derive(Clone)]
pub struct NotaryStore {
    store: Arc<Store>,
    /// As the settings would give it. A bucket's has its endpoint too.
    pub location: String,
    former_endpoint: Option<String>,
    /// The replicas are on several machines and share no store, so each has only a folder of its own.
    pub is_own: bool,
    /// The same, in a network that holds money.
    pub is_makeshift: bool,
}

impl NotaryStore {
    /// `own` is the replica's [store](Store::of). It calls nobody.
    pub fn open(
        folder: &NodeFolder,
        settings: &Settings,
        own: Option<&Arc<Store>>,
    ) -> Result<Notary<Self>> {
        let shared = settings.shared_location();
        let local = is_one_machine(&folder.config.replicas).then_some(BESIDE_THE_FOLDERS);
        let common = settings.notary.as_deref().or(shared).or(local);
        let location = common.unwrap_or(BESIDE_THE_DATA);
        let store = match own {
            Some(own) if shared == Some(location) => {
                _ = own.founding.set(format!("{PREFIX}/chains"));
                own.clone()
            }
            _ => Store::at(folder, &settings.at(location), None)?,
        };
        let endpoint = settings.endpoint.as_deref().unwrap_or(AMAZON);
        Ok(Notary(Self {
            store,
            location: match location.starts_with("s3://") {
                true => format!("{location}{AT}{endpoint}"),
                false => location.to_owned(),
            },
            former_endpoint: settings.former_endpoint.clone(),
            is_own: common.is_none(),
            is_makeshift: common.is_none() && !folder.genesis().parameters().allow_timer_proofs,
        }))
    }

    /// The one at a `location` that the settings no longer name. It calls nobody.
    pub fn former(folder: &NodeFolder, location: String) -> Result<Notary<Self>> {
        let (mut settings, (location, endpoint)) = (Settings::of(folder)?, split(&location));
        settings.notary = Some(location.to_owned());
        if let Some(endpoint) = endpoint {
            settings.endpoint = (endpoint != AMAZON).then(|| endpoint.to_owned());
        }
        Self::open(folder, &settings, None)
    }

    /// Release 0.5.0 recorded a bucket without its endpoint. If `recorded` is this one in that form, it
    /// gives the place that was meant: the operator must say, unless the present one `will_do`.
    pub fn complete(&self, recorded: &str, will_do: bool) -> Result<Option<String>> {
        if !matches!(split(&self.location), (bucket, Some(_)) if bucket == recorded) {
            return Ok(None);
        }
        let named = (self.former_endpoint.as_ref()).map(|it| format!("{recorded}{AT}{it}"));
        let place = named.or_else(|| will_do.then(|| self.location.clone()));
        place.map(Some).context(
            "release 0.5.0 last used this data, and did not record on which server its notary was: \
             set former_endpoint under [settings.store] in node.toml to the endpoint that it had, \
             or to \"amazon\" if it had none",
        )
    }

    /// For messages.
    pub fn name(&self) -> &str {
        self.store.name()
    }
}

fn split(location: &str) -> (&str, Option<&str>) {
    let parts = (location.rsplit_once(AT)).filter(|_| location.starts_with("s3://"));
    parts.map_or((location, None), |(bucket, at)| (bucket, Some(at)))
}

fn is_one_machine(addresses: &[String]) -> bool {
    let hosts = Vec::from_iter(
        addresses
            .iter()
            .filter_map(|it| Some(it.rsplit_once(':')?.0)),
    );
    let is_loopback = |host: &&str| {
        let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
        *host == "localhost" || address.is_ok_and(|it| it.is_loopback())
    };
    hosts.iter().all(is_loopback) || hosts.iter().all(|it| *it == hosts[0])
}

impl Objects for NotaryStore {
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.store.create(&format!("{PREFIX}/{name}"), bytes.into())
    }

    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        (self.store).get_sound(&format!("{PREFIX}/{name}"), |it| Some(it.into()))
    }

    fn list(&self, folder: &str, after: Option<&str>) -> io::Result<Vec<String>> {
        let listing = (self.store).list_after(&format!("{PREFIX}/{folder}"), after)?;
        Ok(listing.objects.into_keys().collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.store.delete(&format!("{PREFIX}/{name}"))
    }

    fn location(&self) -> &str {
        &self.location
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_are_on_one_machine_if_they_have_one_host_or_only_loopback() {
        let is_one = |list: &str| is_one_machine(&Vec::from_iter(list.split(',').map(Into::into)));
        assert!(is_one("r0:1,r0:2,,r0:3") && is_one("127.0.0.2:1,[::1]:2,localhost:3"));
        assert!(!is_one("r0:1,r0:2,r1:1") && !is_one("127.0.0.1:1,10.0.0.1:2"));
    }
}
