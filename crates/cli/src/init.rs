//! `tally init`: genesis, keys and a folder for each node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_cluster::{Funded, Layout, NetworkSpec, Operator};
use tally_node::{ClientFile, ProveMode, ProverConfig, Role, files};
use tally_protocol::{Parameters, PublicKey};

const UNSOUND_KEY: &str = "not a sound Ed25519 key: anyone or nobody could sign under it";

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the network's folders.
    #[arg(long)]
    dir: PathBuf,
    /// The host of each replica: 3 or 5. A host may be named more than once, in any list. Write
    /// HOST@ZONE, in every list, if the machines are in several zones.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    replicas: Vec<String>,
    /// The host of each gateway.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    gateways: Vec<String>,
    /// The host of each dispatcher.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    dispatchers: Vec<String>,
    /// The host of each prover. A prover's folder also works on any other host.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    provers: Vec<String>,
    /// The host of each mirror. Mirrors take reads off the replicas, for the gateways of their zone.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    mirrors: Vec<String>,
    /// The host of the scaler, if the pool is to have one.
    #[arg(long, value_name = "HOST")]
    scaler: Option<String>,
    /// The ports on each host count up from this one.
    #[arg(long, default_value_t = Layout::DEFAULT_FIRST_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// Fund this many wallets for `tally bench --cluster`.
    #[cfg(feature = "lab")]
    #[arg(long, value_name = "COUNT", conflicts_with = "fund")]
    bench_wallets: Option<u32>,
    /// Also fund this many accounts that nobody owns, which are quick to make.
    #[cfg(feature = "lab")]
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 0,
        requires = "bench_wallets"
    )]
    idle_accounts: u32,
    #[command(flatten)]
    network: NetworkArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A new network")]
pub struct NetworkArgs {
    /// The time between blocks, which grows up to eightfold while the pool is behind. A proof lives
    /// for 60 blocks.
    #[arg(long, default_value_t = Parameters::DEFAULT_BLOCK_INTERVAL_MS)]
    block_interval_ms: u32,
    /// Notes in each nullifier tree.
    #[arg(long, default_value_t = Parameters::DEFAULT_ERA_SIZE)]
    era_size: u64,
    /// Hash rounds in a proof [default: as many as take 200 ms of CPU here]
    #[arg(long)]
    work_rounds: Option<u64>,
    /// Proofs that each prover makes at once: one for each of its cores.
    #[arg(long, default_value_t = NetworkSpec::default().prover.slots)]
    slots: u32,
    /// For load tests: provers wait on a timer instead of working, and genesis accepts that.
    #[arg(long)]
    timer_proofs: bool,
    /// The issuer's public owner key [default: a new key, left in the operator's folder]
    #[arg(long, value_name = "KEY")]
    issuer: Option<PublicKey>,
    /// A file of public owner keys, one a line, whose accounts genesis funds.
    #[arg(long, value_name = "FILE", requires = "opening_balance")]
    fund: Option<PathBuf>,
    /// What each funded account starts with, in minor units.
    #[arg(long, value_name = "AMOUNT", requires = "fund")]
    opening_balance: Option<u64>,
}

impl NetworkArgs {
    pub fn spec(&self) -> Result<NetworkSpec> {
        let mode = if self.timer_proofs {
            ProveMode::Hold
        } else {
            ProveMode::Burn
        };
        Ok(NetworkSpec {
            block_interval_ms: self.block_interval_ms,
            era_size: self.era_size,
            work_rounds: self.work_rounds,
            allow_timer_proofs: self.timer_proofs,
            prover: ProverConfig {
                slots: self.slots,
                mode,
            },
            issuer: self.issuer,
            funded: self.funded()?,
            ..NetworkSpec::default()
        })
    }

    fn funded(&self) -> Result<Option<Funded>> {
        let (Some(path), Some(balance)) = (&self.fund, self.opening_balance) else {
            return Ok(None);
        };
        let owners = files::read_lines(path, |line| {
            let key: PublicKey = line.parse()?;
            key.is_sound().then_some(key).context(UNSOUND_KEY)
        })?;
        Ok(Some(Funded::owners(owners, balance)))
    }
}

pub fn run(args: Args) -> Result<()> {
    let lists = [
        (Role::Replica, args.replicas.as_slice()),
        (Role::Mirror, &args.mirrors),
        (Role::Dispatcher, &args.dispatchers),
        (Role::Gateway, &args.gateways),
        (Role::Prover, &args.provers),
        (Role::Scaler, args.scaler.as_slice()),
    ];
    let nodes = lists
        .into_iter()
        .flat_map(|(role, hosts)| hosts.iter().map(move |host| (role, host.as_str())));
    let layout = Layout::on_hosts(nodes, args.first_port)?;
    let spec = args.network.spec()?;
    #[cfg(feature = "lab")]
    let bench = args
        .bench_wallets
        .map(|count| (tally_bench::Accounts::generate(), count));
    #[cfg(feature = "lab")]
    let spec = match &bench {
        Some((accounts, count)) => NetworkSpec {
            funded: Some(accounts.funded_with_idle((*count).into(), args.idle_accounts.into())),
            ..spec
        },
        None => spec,
    };
    let operator = tally_cluster::init(&args.dir, layout, spec)?;
    #[cfg(feature = "lab")]
    if let Some((accounts, _)) = bench {
        accounts.save(&operator)?;
    }

    println!(
        "Made network {} in {}.",
        operator.genesis().network(),
        args.dir.display()
    );
    println!(
        "\nReplicas on several machines need a shared store: name it with `tally backup set-store`."
    );
    println!("Copy each folder to its host, and run there:");
    for place in &operator.layout().0 {
        println!(
            "  {:<24} tally {} --dir {}",
            place.host, place.node.role, place.node
        );
    }
    println!(
        "\nThen run `tally status --dir {} --wait 60` here, which begins the chain.",
        args.dir.display()
    );
    println!(
        "Give wallets {}. It holds no secret.",
        ClientFile::FILE_NAME
    );
    println!(
        "Keep {}/ off the servers: it holds the authority's keys.",
        Operator::FOLDER
    );
    for risk in operator.layout().zone_risks(args.replicas.len(), |_| true) {
        eprintln!("warning: {}{}", risk.what, risk.detail);
    }
    Ok(())
}
