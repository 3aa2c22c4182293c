//! Makes a drill: a network that goes on from another's backup, under keys of its own.
//!
//! Its authority is new, so nothing that it signs counts in the network that it came from.

use std::path::Path;

use anyhow::{Context, Result};
use tally_node::{Peer, Role, SecretName, amendments};
use tally_protocol::{
    ChainTime, Change, Charter, Directive, DrillKeys, FundedAccount, Genesis, Keyring, Member,
    Register, SealingKey,
};
use tally_timing::unix_ms;
use tally_wallet_machine::Seed;

use crate::{
    Layout, LocalCluster, NetworkSpec, Operator, Place, Waived,
    init::{RootSecrets, check, write_folders},
    ports::Reservations,
};

impl LocalCluster {
    /// Writes a drill's folders into `dir`, with no data yet. `register` is the backup's.
    pub fn create_drill(
        program: &Path,
        dir: &Path,
        original: &Genesis,
        funded: &[FundedAccount],
        register: &Register,
    ) -> Result<Self> {
        let last = register.charter().map(|it| Charter::clone(it));
        let last = last.unwrap_or_else(|| original.first_charter());
        let mut ports = Reservations::default();
        let place = |node| Place::new(node, "127.0.0.1", || ports.take_free_port());
        let layout = Layout(nodes(&last, register).map(place).collect::<Result<_>>()?);
        let spec = NetworkSpec::default();
        check(dir, &layout, &spec)?;

        let secrets = RootSecrets::generate(&layout);
        let authority = secrets.authority.signing_key();
        let keyring = Keyring::new(original.for_drill(DrillKeys {
            authority: authority.public(),
            pool: SealingKey::from_secret(&secrets.pool),
        })?);
        let charter = Directive::Charter(charter_after(last, &layout, &secrets)?.into());
        let charter = charter.sign(&original.network(), &authority).to_charter();
        keyring.adopt(&charter.context("it is a charter")?)?;

        let operator = write_folders(dir, layout, spec, keyring, &secrets, funded)?;
        // The folder lists the nodes of amendments that are news to it, and must not list these.
        if register.is_open() {
            let seen = operator.folder().path().join(amendments::SEEN);
            amendments::write(&seen, register.history())?;
        }
        operator.write_client_file()?;
        Self::new(program, operator, ports)
    }

    /// Has the restored replicas go on to a chain of their own, and returns once every node serves.
    pub async fn start_drill(&self, restored: &Register) -> Result<()> {
        for node in self.nodes() {
            self.start(node)?;
        }
        // The drill's notary is new, and shows no loss.
        // The resume ends by registering the drill's keys, which needs that notary.
        let operator = self.operator();
        operator.leap_at_least(ChainTime::DRILL_LEAPS.start)?;
        let adopted = crate::retry(crate::loss::START_TIMEOUT, tally_timing::HICCUP, || {
            operator.adopt_store(false)
        });
        tokio::try_join!(operator.resume_after_loss(&[], Waived::FORCED), adopted)?;
        self.operator().take_over_from(restored).await?;
        self.wait_ready(&self.nodes()).await
    }
}

impl Operator {
    /// Puts the drill's nodes and keys in the place of those that `restored` has.
    async fn take_over_from(&self, restored: &Register) -> Result<()> {
        self.open_register().await?;
        let is_own = |name: &&String| self.layout().nodes().any(|it| it.to_string() == **name);
        let others = restored.nodes().keys().filter(|name| !is_own(name));
        let own = self.layout().0.iter();
        let own = own.filter(|place| place.node.role != Role::Replica);
        let ticket = self.folder().secret(SecretName::Ticket)?.signing_key();

        let mut changes = vec![Change::TicketKey(ticket.public())];
        changes.extend(restored.keys().iter().map(|it| Change::Revoke(it.key)));
        changes.extend(others.cloned().map(Change::Dismiss));
        changes.extend(own.map(|place| Change::Node(place.into())));
        let draft = |_: &Register| Ok(changes.clone());
        self.amend_register("drill", draft).await.map(drop)
    }
}

/// The backup's replicas, and one node of each other role. A dismissed name gets no new key.
fn nodes(charter: &Charter, register: &Register) -> impl Iterator<Item = Peer> {
    let first_free = |role| {
        let mut all = (0..u32::MAX).map(|index| Peer::new(role, index));
        all.find(|node| !register.is_dismissed(&node.to_string()))
    };
    let others = [Role::Dispatcher, Role::Gateway, Role::Prover];
    let replicas = charter.replicas.iter().map(|it| Peer::replica(it.index));
    replicas.chain(others.into_iter().filter_map(first_free))
}

/// Keeps only the keys that proved the restored blocks, and none of the addresses.
fn charter_after(last: Charter, layout: &Layout, secrets: &RootSecrets) -> Result<Charter> {
    let mut charter = Charter {
        serial: last.serial + 1,
        time_ms: unix_ms(),
        replica_keys: last.replica_keys,
        key_sets: last.key_sets,
        replicas: Vec::new(),
        leaving: Vec::new(),
        pool: SealingKey::from_secret(&secrets.pool),
        issuer: Seed::from_bytes(*secrets.issuer).first_owner(),
        tls_authorities: Vec::new(),
        added_gateways: Vec::new(),
        former_gateways: Vec::new(),
        retired: Vec::new(),
    };
    let mut members = Vec::new();
    for place in layout.of(Role::Replica) {
        members.push(Member {
            index: place.node.index,
            key: charter.add_key(secrets.attesters[&place.node].signing_key().public())?,
            address: place.address().context("a replica has a port")?,
            zone: String::new(),
        });
    }
    charter.set_replicas(members);
    Ok(charter)
}
