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
            Role::Prover => self.name_gateways_to(folder).map(drop),
            _ => Ok(()),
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

    /// A prover asks the gateways for charters, and folders from before release 0.6.0 name none.
    /// Returns the provers whose folders here have changed.
    pub fn name_gateways_to_provers(&self) -> Result<Vec<Peer>> {
        let mut changed = Vec::new();
        for prover in self.holders_of(Role::Prover)? {
            if let Ok(folder) = NodeFolder::inspect(self.folder_of(prover))
                && self.name_gateways_to(folder)?
            {
                changed.push(prover);
            }
        }
        Ok(changed)
    }

    fn name_gateways_to(&self, mut prover: NodeFolder) -> Result<bool> {
        let names_none = prover.config.gateways.is_empty();
        if names_none {
            prover.config.gateways = self.layout().addresses(Role::Gateway);
            prover.save_config()?;
        }
        Ok(names_none)
    }

    /// Only the running replicas know where the store is. One of `nodes` that is new or silent gets
    /// its settings from this copy, so some replica must show that the copy is not outdated.
    pub(crate) async fn check_stores_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        let handed_out = Vec::from_iter(nodes.iter().filter(|it| it.role == Role::Replica));
        if handed_out.is_empty() {
            return Ok(());
        }
        let compare = async |node: Peer| {
            let here = NodeFolder::inspect(self.folder_of(node)).ok()?;
            let running = self.status(node).await.ok()?.store?;
            Some((node, here.config.store_places(), running))
        };
        let replicas = self.layout().of(Role::Replica).map(|it| compare(it.node));
        let compared = Vec::from_iter(join_all(replicas).await.into_iter().flatten());
        let some_agree = compared.iter().any(|(_, here, running)| here == running);
        for (node, here, running) in &compared {
            if here != running && (handed_out.contains(&node) || !some_agree) {
                bail!(
                    "{}/node.toml has {here}, but {node} runs with {running}. If the store is being \
                     moved, finish that first. Otherwise use the copy of this folder that moved it, \
                     or run the same `tally backup set-store` here",
                    self.folder_of(*node).display()
                );
            }
        }
        Ok(())
    }
}
