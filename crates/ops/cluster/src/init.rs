//! Makes a new network: genesis, the operator's keys, and a folder for each node.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use smart_default::SmartDefault;
use tally_node::{
    CertificateAuthority, FirstStart, NodeConfig, NodeFolder, Peer, ProveMode, ProverConfig, Role,
    Secret, SecretName, files, funded,
};
use tally_protocol::{
    FundedAccount, Funding, Genesis, Keyring, Parameters, PublicKey, SealingKey, VERSION,
};
use tally_timing::unix_ms;

use crate::{Funded, Layout, Operator, operator::CA_KEY};

/// Given who dials, whom, and that node's real `host:port`, returns the address to dial.
pub type Route = Box<dyn FnMut(Peer, Peer, &str) -> Result<String> + Send>;

/// Everything about a new network but where its nodes run.
#[derive(SmartDefault)]
pub struct NetworkSpec {
    #[default(Parameters::DEFAULT_BLOCK_INTERVAL_MS)]
    pub block_interval_ms: u32,
    #[default(Parameters::DEFAULT_ERA_SIZE)]
    pub era_size: u64,
    /// `None` measures how many rounds take 200 ms of CPU on this machine.
    pub work_rounds: Option<u64>,
    pub allow_timer_proofs: bool,
    #[default(ProverConfig { slots: 4, mode: ProveMode::Burn })]
    pub prover: ProverConfig,
    /// The issuer's first owner key. `None` makes one and leaves it in the operator's folder.
    pub issuer: Option<PublicKey>,
    pub funded: Option<Funded>,
    /// Each role's `[settings]` table.
    pub settings: Vec<(Role, toml::Table)>,
    /// Called once for each link between servers, to put a proxy on it.
    pub route: Option<Route>,
}

/// Writes `client.json`, `operator/` and a folder such as `replica-0/` for each node into `dir`.
pub fn init(dir: &Path, layout: Layout, spec: NetworkSpec) -> Result<Operator> {
    check(dir, &layout, &spec)?;
    let secrets = RootSecrets::generate(&layout);
    let parameters = Parameters {
        version: VERSION,
        time_ms: unix_ms(),
        authority: secrets.authority.signing_key().public(),
        issuer: spec.issuer.unwrap_or_else(|| {
            tally_wallet_machine::Seed::from_bytes(*secrets.issuer).first_owner()
        }),
        pool: SealingKey::from_secret(&secrets.pool),
        replicas: secrets
            .attesters
            .values()
            .map(|secret| secret.signing_key().public())
            .collect(),
        block_interval_ms: spec.block_interval_ms,
        era_size: spec.era_size,
        work_rounds: spec.work_rounds.unwrap_or_else(tally_proof::calibrate),
        allow_timer_proofs: spec.allow_timer_proofs,
    };
    let (funding, rows) = match &spec.funded {
        Some(funded) => funded.build(&parameters.network())?,
        None => (Funding::NONE, Vec::new()),
    };
    let keyring = Keyring::new(Genesis::new(parameters, funding)?);

    let operator = write_folders(dir, layout, spec, keyring, &secrets, &rows)?;
    for place in operator.layout().of(Role::Replica) {
        FirstStart::of(operator.folder()).grant(place.node)?;
    }
    operator.write_opening()?;
    // Last, so that its presence means that the whole network was written.
    operator.write_client_file()?;
    Ok(operator)
}

/// The secrets whose public keys a charter names, and that of the authority which signs it.
pub(crate) struct RootSecrets {
    pub authority: Secret,
    pub pool: Secret,
    pub issuer: Secret,
    pub attesters: BTreeMap<Peer, Secret>,
}

impl RootSecrets {
    pub fn generate(layout: &Layout) -> Self {
        let replicas = layout.of(Role::Replica);
        Self {
            authority: Secret::generate(),
            pool: Secret::generate(),
            issuer: Secret::generate(),
            attesters: replicas.map(|it| (it.node, Secret::generate())).collect(),
        }
    }
}

/// Writes the operator's folder and each node's, under a new TLS authority.
pub(crate) fn write_folders(
    dir: &Path,
    layout: Layout,
    mut spec: NetworkSpec,
    keyring: Keyring,
    secrets: &RootSecrets,
    rows: &[FundedAccount],
) -> Result<Operator> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let ca = CertificateAuthority::generate()?;
    let peer = Peer::new(Role::Operator, 0);
    let path = dir.join(Operator::FOLDER);
    let folder = NodeFolder::create(
        &path,
        NodeConfig::new(peer),
        ca.issue(peer, &Default::default())?,
        keyring,
    )?;
    files::write_secret(&folder.secret_path(CA_KEY), ca.key_pem().as_bytes())?;
    folder.save_secret(SecretName::Authority, &secrets.authority)?;
    folder.save_secret(SecretName::Pool, &secrets.pool)?;
    folder.save_secret(SecretName::Ticket, &Secret::generate())?;
    if spec.issuer.is_none() {
        folder.save_secret(SecretName::Issuer, &secrets.issuer)?;
    }
    funded::write(&path.join(funded::FILE_NAME), rows)?;

    let operator = Operator::create(folder, layout)?;
    for place in &operator.layout().0 {
        let mut config = operator.node_config(place.node, &mut spec.route)?;
        config.prover = (place.node.role == Role::Prover).then_some(spec.prover);
        let settings = spec
            .settings
            .iter()
            .filter(|(role, _)| *role == place.node.role);
        config
            .settings
            .extend(settings.flat_map(|(_, table)| table.clone()));
        let node = operator.issue_folder(&dir.join(place.node.to_string()), config)?;
        if let Some(key) = secrets.attesters.get(&place.node) {
            node.save_secret(SecretName::Signing, key)?;
        }
    }
    operator.save()?;
    Ok(operator)
}

pub(crate) fn check(dir: &Path, layout: &Layout, spec: &NetworkSpec) -> Result<()> {
    let mut folders = layout.0.iter().map(|place| place.node.to_string());
    let taken = dir.join(Operator::FOLDER).exists() || folders.any(|name| dir.join(name).exists());
    ensure!(
        !taken,
        "{} already holds a network, whose keys this would destroy",
        dir.display()
    );
    ensure!(
        layout.of(Role::Gateway).count() > 0,
        "a network needs a gateway"
    );
    ensure!(spec.prover.slots > 0, "a prover needs at least one slot");
    ensure!(
        spec.prover.mode == ProveMode::Burn || spec.allow_timer_proofs,
        "provers may hold their slots on a timer only if genesis allows timer proofs"
    );
    Ok(())
}
