//! Adding and removing replicas on a running network.

mod shutting_out;
mod sparing;

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use tally_node::{NodeFolder, Peer, Role, Secret, SecretName, files};
use tally_protocol::{Charter, MAX_REPLICAS, MIN_REPLICAS, Member};

use self::sparing::Serving;
use crate::{NodeReport, Operator, directives::ORDER_TIMEOUT};

impl Operator {
    /// Writes a folder for a replica on each of `hosts`, and makes it a member. Each votes once it
    /// runs and has caught up.
    pub async fn add_replicas(&mut self, hosts: &[String], first_port: u16) -> Result<Vec<Peer>> {
        self.prepare_to_change_replicas().await?;
        let before = self.keyring().keys();
        let is_member = |node: &Peer| before.member(node.index).is_some();
        let (added, serving) = match self.read_key_record()?.adding.unwrap_or_default() {
            (begun, added) if begun == hosts && added.iter().all(is_member) => (added, None),
            _ => {
                let (added, serving) = self.begin_adding(hosts, first_port).await?;
                (added, Some(serving))
            }
        };
        let change = |charter: &mut Charter| {
            serving.iter().try_for_each(|it| it.check(charter))?;
            let mut members = charter.replicas.clone();
            for &node in &added {
                if let Some(member) = charter.member(node.index) {
                    ensure!(
                        *member == self.member(node, member.key)?,
                        "{node} has just been added on another host"
                    );
                    // The order of an earlier try may land after this one has made another key.
                    if self.folder_with_key(charter, node).is_some() {
                        continue;
                    }
                }
                self.make_replica_folder(node)?;
                members.retain(|it| it.index != node.index);
                members.push(self.member(node, self.new_replica_key(charter, node)?)?);
            }
            charter.set_replicas(members);
            Ok(())
        };
        self.amend_charter(change).await?;
        let listed = self.layout().of(Role::Replica).cloned().collect::<Vec<_>>();
        self.change_layout(|now| {
            now.0.retain(|it| it.node.role != Role::Replica);
            now.0.splice(..0, listed);
            Ok(())
        })?;
        self.key_record(|record| record.adding = None)?;
        Ok(added)
    }

    /// Chooses a replica for each host, and lists it for this command. The charter lists it for the next.
    async fn begin_adding(
        &mut self,
        hosts: &[String],
        first_port: u16,
    ) -> Result<(Vec<Peer>, Serving)> {
        let before = self.keyring().keys();
        let is_free = |index: &u32| {
            (before.replicas.iter().chain(&before.leaving)).all(|it| it.index != *index)
        };
        let free = (0..MAX_REPLICAS as u32).filter(is_free).map(Peer::replica);
        let added: Vec<_> = free.take(hosts.len()).collect();
        ensure!(
            added.len() == hosts.len(),
            "a network has at most {MAX_REPLICAS} replicas: remove or move one"
        );
        self.check_stores_in_folders(&added).await?;
        let serving = self.check_enough(&[], &added, None).await?;
        // An earlier try may have left a folder, which has never run.
        for node in &added {
            let data = self.folder_of(*node).join("data");
            ensure!(
                !data.exists(),
                "{} is an earlier replica's: move it away",
                data.display()
            );
        }
        let mut layout = self.layout().clone();
        layout.0.retain(|place| !added.contains(&place.node));
        (added.iter().zip(hosts))
            .try_for_each(|(node, host)| layout.add(*node, host, first_port))?;
        self.set_layout(layout);
        self.key_record(|record| record.adding = Some((hosts.to_vec(), added.clone())))?;
        Ok((added, serving))
    }

    /// Returns once no log counts them and their keys are worth nothing. They may be stopped then.
    pub async fn remove_replicas(&mut self, nodes: &[Peer]) -> Result<()> {
        self.prepare_to_change_replicas().await?;
        let before = self.keyring().keys();
        let is_named = |it: &Member| nodes.contains(&Peer::replica(it.index));
        let (_, adding) = self.read_key_record()?.adding.unwrap_or_default();
        for node in nodes {
            let mut known = before.replicas.iter().chain(&before.leaving);
            // An earlier try, of this or of an add, may have got only halfway.
            let is_left_over = node.role == Role::Replica
                && (adding.contains(node) || before.has_retired(&node.to_string(), 0));
            ensure!(
                is_left_over || known.any(|it| Peer::replica(it.index) == *node),
                "the network has no {node} among its replicas"
            );
        }
        let staying = before.replicas.iter().filter(|it| !is_named(it));
        let staying: Vec<_> = staying.map(|it| Peer::replica(it.index)).collect();
        ensure!(
            staying.len() >= MIN_REPLICAS,
            "at least {MIN_REPLICAS} replicas must stay"
        );
        if before.replicas.iter().any(is_named) {
            let serving = self.check_enough(nodes, &[], None).await?;
            self.check_old_blocks_stay(nodes).await?;
            self.amend_charter(|charter| {
                serving.check(charter)?;
                let (leaving, staying): (Vec<_>, _) =
                    charter.replicas.iter().cloned().partition(is_named);
                charter.leaving.extend(leaving);
                charter.set_replicas(staying);
                Ok(())
            })
            .await?;
        }
        // Until then a replica that restarts must still be able to ask them.
        let dropped = async || {
            let mut reports = self.reports().await;
            reports.retain(|it| staying.contains(&it.node) && it.status.ready);
            ensure!(
                reports.len() > staying.len() / 2,
                "most replicas do not serve"
            );
            for NodeReport { node, status, .. } in &reports {
                let members = status.details["members"].as_array();
                let counts = |it: &Peer| members.is_none_or(|all| all.contains(&it.index.into()));
                ensure!(!nodes.iter().any(counts), "{node} still counts it");
            }
            Ok(())
        };
        (self.keep_trying(ORDER_TIMEOUT, dropped).await)
            .context("the removal is not finished, and is safe to repeat")?;
        self.amend_charter_to_retire(|charter| {
            charter.leaving.retain(|it| !is_named(it));
            nodes.iter().for_each(|it| charter.retire(it.to_string()));
            Ok(())
        })
        .await?;
        self.change_layout(|_| Ok(()))
    }

    /// Takes the last step of a change, if it is due and this folder can sign it. Returns whether it did.
    pub async fn finish_change_of_replicas(&self) -> Result<bool> {
        if !self.keyring().keys().lets_a_minority_prove() {
            return Ok(false);
        }
        self.authority()?;
        let (mut operator, _turn) = Self::open_in_turn(self.folder().path())?;
        operator.catch_up_with_nodes().await?;
        operator.check_charter_is_not_lost().await?;
        operator.end_outgrown_sets().await
    }

    /// Once replicas that were added all vote, a majority of the earlier ones must prove no more
    /// blocks. Returns whether that was due.
    pub async fn end_outgrown_sets(&self) -> Result<bool> {
        let mut in_force = Charter::clone(&self.keyring().keys());
        if !in_force.give_up_earlier_sets() {
            let was_cut_off = in_force.lets_a_minority_prove();
            if was_cut_off {
                self.amend_charter(|_| Ok(())).await?;
            }
            return Ok(was_cut_off);
        }
        let reports = self.reports().await;
        let votes = |member: &Member| {
            let voters = reports
                .iter()
                .filter_map(|it| it.status.details["voters"].as_array());
            voters.flatten().any(|it| *it == member.index)
        };
        let check_all_vote = |charter: &Charter| {
            if let Some(member) = charter.replicas.iter().find(|it| !votes(it)) {
                bail!(
                    "replica-{} does not vote yet, so a majority of the earlier replicas still \
                     proves a block: start it, and run this again",
                    member.index
                );
            }
            Ok(())
        };
        // A refusal inside the change would spend a serial.
        check_all_vote(&in_force)?;
        let give_up = |charter: &mut Charter| {
            check_all_vote(charter)?;
            charter.give_up_earlier_sets();
            Ok(())
        };
        self.amend_charter(give_up).await?;
        self.amend_charter(|_| Ok(())).await?;
        Ok(true)
    }

    /// The replica's folder, if it is at hand and has the key that `charter` names. A command that
    /// was cut off may have left another.
    pub(crate) fn folder_with_key(&self, charter: &Charter, node: Peer) -> Option<NodeFolder> {
        let folder = NodeFolder::inspect(self.folder_of(node)).ok()?;
        let held = charter.key_number(&folder.signing_key().ok()?.public())?;
        (held == charter.member(node.index)?.key).then_some(folder)
    }

    /// Whether the replica's folder here can run under `charter`.
    pub(crate) fn has_folder_for(&self, charter: &Charter, node: Peer) -> bool {
        (self.folder_with_key(charter, node))
            .is_some_and(|it| !charter.has_retired(&node.to_string(), it.tls.certificate().serial))
    }

    /// With the settings of another replica whose folder is at hand.
    fn make_replica_folder(&self, node: Peer) -> Result<()> {
        let others = self.layout().of(Role::Replica).filter(|it| it.node != node);
        let mut others = others.filter_map(|it| NodeFolder::inspect(self.folder_of(it.node)).ok());
        let (model, mut config) = (others.next(), self.node_config(node, &mut None)?);
        config.settings = model
            .as_ref()
            .map(|it| it.config.settings.clone())
            .unwrap_or_default();
        let folder = self.write_folder(&self.folder_of(node), config, None)?;
        let keys = model.map(|it| it.store_keys_path());
        match keys.filter(|path| path.exists()) {
            Some(keys) => files::write_secret(&folder.store_keys_path(), fs::read(keys)?),
            None => Ok(()),
        }
    }

    /// It is on disk before any charter names it, beside the one that `charter` names now.
    fn new_replica_key(&self, charter: &mut Charter, node: Peer) -> Result<u8> {
        if let Some(folder) = self.folder_with_key(charter, node) {
            (folder.secret(SecretName::Signing)?).write(&folder.former_key_path())?;
        }
        let (secret, name) = (Secret::generate(), SecretName::Signing.file_name());
        NodeFolder::write_secret(&self.folder_of(node), name, &secret)?;
        Ok(charter.add_key(secret.signing_key().public())?)
    }

    fn member(&self, node: Peer, key: u8) -> Result<Member> {
        let place = self.layout().place(node)?;
        Ok(Member {
            index: node.index,
            key,
            address: place.address().unwrap_or_default(),
            zone: place.zone.clone(),
        })
    }
}
