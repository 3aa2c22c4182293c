//! A node's folder is handed out with its `node.toml`, which another copy of the operator's folder
//! may have changed since.

use anyhow::{Result, bail};
use futures::future::join_all;
use tally_node::{NodeConfig, NodeFolder, Peer, Role};

use crate::Operator;

impl Operator {
    /// Writes what the ledger says of the node into its folder here.
    pub(crate) fn update_config(&self, node: Peer) -> Result<()> {
        let Ok(folder) = NodeFolder::inspect(self.folder_of(node)) else {
            return Ok(());
        };
        match node.role {
            Role::Replica if self.has_former_address(&folder) => self.write_addresses(folder),
            _ => self.update_contacts(folder).map(drop),
        }
    }

    fn has_former_address(&self, replica: &NodeFolder) -> bool {
        let (index, charter) = (replica.config.index, self.keyring().keys());
        let listed = charter.member(index).map(|it| &it.address);
        listed.is_some_and(|it| {
            !it.is_empty() && replica.config.replicas.get(index as usize) != Some(it)
        })
    }

    /// Where the replica listens, and whom it dials. It keeps its settings.
    pub(crate) fn write_addresses(&self, mut replica: NodeFolder) -> Result<()> {
        let addresses = self.node_config(replica.peer(), &mut None)?;
        replica.config = NodeConfig {
            settings: replica.config.settings,
            ..addresses
        };
        replica.save_config()
    }

    /// Does [`update_contacts`](Self::update_contacts) for every node's folder here, and returns the
    /// nodes whose folders have changed.
    pub fn update_all_contacts(&self) -> Result<Vec<Peer>> {
        let mut changed = Vec::new();
        for node in self.key_holders()? {
            if let Ok(folder) = NodeFolder::inspect(self.folder_of(node))
                && self.update_contacts(folder)?
            {
                changed.push(node);
            }
        }
        Ok(changed)
    }

    /// A node finds the dispatchers through those that it lists, and a prover asks the gateways that
    /// it lists for charters. Once one of a list is revoked, the list is made of the present ones.
    /// A prover's folder from before release 0.6.0 lists no gateway.
    fn update_contacts(&self, mut folder: NodeFolder) -> Result<bool> {
        let (before, register) = (folder.config.clone(), self.known_register()?);
        let config = &mut folder.config;
        let is_revoked = |(index, address): (u32, &String)| {
            !address.is_empty() && register.is_dismissed(&Peer::dispatcher(index).to_string())
        };
        if (0..).zip(&before.dispatchers).any(is_revoked) {
            let present = self.layout().of(Role::Dispatcher).filter_map(|place| {
                // This node may reach it at another address than the others do.
                let listed = before.dispatchers.get(place.node.index as usize);
                let address = (listed.filter(|it| !it.is_empty()).cloned()).or(place.address())?;
                if !place.zone.is_empty() {
                    (config.zones.entry(address.clone())).or_insert(place.zone.clone());
                }
                Some(address)
            });
            config.dispatchers = self.layout().spaced(Role::Dispatcher, present.collect());
        }
        let charter = self.keyring().keys();
        let mut former = charter.former_gateways.iter();
        if config.role == Role::Prover
            && (before.gateways.is_empty()
                || former.any(|it| before.gateways.contains(&it.address)))
        {
            config.gateways = self.layout().addresses(Role::Gateway);
        }
        let has_changed = *config != before;
        if has_changed {
            folder.save_config()?;
        }
        Ok(has_changed)
    }

    /// Only the running replicas know where the store is, and its keys.
    pub(crate) async fn check_stores_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        if !nodes.iter().any(|it| it.role == Role::Replica) {
            return Ok(());
        }
        let at_hand = self.layout().of(Role::Replica);
        let at_hand = at_hand.filter_map(|it| NodeFolder::inspect(self.folder_of(it.node)).ok());
        let ask = async |here: NodeFolder| {
            let running = self.status(here.peer()).await.unwrap_or_default();
            (here, running)
        };
        let (mut places, mut keys) = (Vec::new(), Vec::new());
        let replicas = join_all(at_hand.map(ask)).await;
        for (here, running) in &replicas {
            let (node, path, named) = (here.peer(), here.path(), here.config.store_places());
            if let Some(store) = &running.store {
                let why = format!(
                    "{}/node.toml has {named}, but {node} runs with {store}. If the store is being \
                     moved, finish that first. Otherwise use the copy of this folder that moved it, \
                     or run the same `tally backup set-store` here",
                    path.display()
                );
                places.push((node, (named != *store).then_some(why)));
            }
            if let Some((own, shown)) = here.store_keys_digest().zip(running.store_keys)
                && own.under == shown.under
            {
                let why = format!(
                    "{} is not the file that {node} has. If it is the newer one, give it to the \
                     replicas first. Otherwise run `tally backup set-store` here with the present \
                     --keys, or delete that file",
                    here.store_keys_path().display()
                );
                keys.push((node, (own != shown).then_some(why)));
            }
        }
        if places.is_empty() && !replicas.is_empty() && !self.seems_unstarted()? {
            anstream::eprintln!(
                "No replica has shown its store. If another copy of this folder has changed the \
                 store or its keys, leave each replica's node.toml and secrets/store.toml as they \
                 are on its machine."
            );
        }
        refuse_outdated(places, nodes).and_then(|()| refuse_outdated(keys, nodes))
    }
}

/// Each replica that could be compared comes with how its folder here differs. One that is new or
/// silent gets its settings from this copy, so some other must show that the copy is not outdated.
fn refuse_outdated(compared: Vec<(Peer, Option<String>)>, handed_out: &[Peer]) -> Result<()> {
    let some_agree = compared.iter().any(|(_, differs)| differs.is_none());
    for (node, differs) in compared {
        if let Some(why) = differs.filter(|_| handed_out.contains(&node) || !some_agree) {
            bail!(why);
        }
    }
    Ok(())
}
