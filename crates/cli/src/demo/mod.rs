//! `tally demo`: a real network in a scratch folder, put through its main job and three mishaps.

mod cheat;

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_kernel::{Address, Note};
use tally_node::{ProveMode, ProverConfig, Secret, SecretName};
use tally_wallet::{Action, Key, OpenWallet, Options, Payment, Seed};

use self::cheat::Cheat;
use crate::process;

const FUNDS: u64 = 1000;

pub async fn run() -> Result<()> {
    let shutdown = process::shutdown_token()?;
    let scratch = tempfile::Builder::new().prefix("tally-demo-").tempdir()?;
    let shape = Shape {
        provers: 3,
        ..Shape::default()
    };
    let prover = ProverConfig {
        slots: 1,
        mode: ProveMode::Burn,
    };
    let spec = NetworkSpec {
        prover,
        ..NetworkSpec::default()
    };
    let Shape {
        replicas,
        gateways,
        dispatchers,
        provers,
        ..
    } = shape;
    println!(
        "Starting {replicas} replicas, {gateways} gateways, {dispatchers} dispatchers and {provers} provers"
    );
    let cluster = LocalCluster::create(&std::env::current_exe()?, scratch.path(), shape, spec)?;

    let played = shutdown
        .run_until_cancelled(play(&cluster))
        .await
        .context("interrupted")?;
    let crashes = cluster.unordered_exits();
    drop(cluster);
    if let Err(error) = played {
        crashes.iter().for_each(|crash| eprintln!("{crash}"));
        let logs = scratch.keep().join("logs");
        return Err(error.context(format!(
            "the demo failed, and left its logs in {}",
            logs.display()
        )));
    }
    scratch.close()?;
    println!(
        "\nStopped every node and removed the scratch folder. For a network that stays: tally up --dir net"
    );
    Ok(())
}

async fn play(cluster: &LocalCluster) -> Result<()> {
    cluster.start_all().await?;
    println!(
        "  {} processes are ready, and {} leads",
        cluster.pids().len(),
        cluster.wait_for_leader().await?
    );

    println!("\nFunding two wallets");
    let issuer_secret = cluster.operator().folder().secret(SecretName::Issuer)?;
    let issuer = Person::new(cluster, "the issuer", issuer_secret).await?;
    let alice = Person::new(cluster, "Alice", Secret::generate()).await?;
    let bob = Person::new(cluster, "Bob", Secret::generate()).await?;
    issuer
        .wallet
        .order(Key::random(), Action::Mint(2 * FUNDS))
        .await?;
    println!("  the issuer mints {}", 2 * FUNDS);
    for person in [&alice, &bob] {
        issuer.pay(person.name, person.address, FUNDS).await?;
        person.claim(FUNDS).await?;
    }

    println!("\nA payment, proved by the pool");
    alice.pay(bob.name, bob.address, 250).await?;
    bob.claim(FUNDS + 250).await?;

    println!("\nCheating");
    let mut mallory = Cheat::new(cluster)?;
    let note = bob.pay("Mallory", mallory.address, 10).await?;
    let refusal = mallory.claim_twice(note).await?;
    println!("  Mallory claims that note, then claims it again. Refused: {refusal}");
    let refusal = mallory.forge_a_proof().await?;
    println!("  Mallory forges a proof that she is rich. Refused: {refusal}");

    println!("\nKilling the leader");
    let leader = cluster.wait_for_leader().await?;
    cluster.kill(leader);
    println!("  {leader} is dead");
    bob.pay(alice.name, alice.address, 100).await?;
    println!("  {} leads now", cluster.wait_for_leader().await?);
    alice.claim(FUNDS - 250 + 100).await?;

    println!("\nAuditing the ledger from genesis");
    let reader = Arc::new(cluster.operator().reader()?);
    let last = alice.wallet.balance().await?.height;
    let report = tally_audit::audit(reader, Vec::new(), last, |_, _| {}).await?;
    report
        .to_string()
        .lines()
        .for_each(|line| println!("  {line}"));
    ensure!(
        report.is_clean() && report.supply == 2 * FUNDS,
        "the audit is not clean"
    );
    ensure!(cluster.unordered_exits().is_empty(), "a node crashed");
    for person in [issuer, alice, bob] {
        person.wallet.close().await;
    }
    Ok(())
}

struct Person {
    name: &'static str,
    address: Address,
    wallet: OpenWallet,
}

impl Person {
    async fn new(cluster: &LocalCluster, name: &'static str, secret: Secret) -> Result<Self> {
        let path = cluster.dir().join(format!("{name}.wallet"));
        let address = OpenWallet::create(
            &path,
            &cluster.client_file(),
            &Seed::from_bytes(*secret),
            None,
        )?;
        Ok(Self {
            name,
            address,
            wallet: OpenWallet::open(&path, Options::default()).await?,
        })
    }

    async fn pay(&self, payee: &str, to: Address, amount: u64) -> Result<Note> {
        let tap = Instant::now();
        let commit = self
            .wallet
            .pay(Key::random(), Payment::new(to, amount))
            .await?;
        let (name, block, ms) = (self.name, commit.height, tap.elapsed().as_millis());
        println!(
            "  {name} pays {payee} {amount}: a checked receipt from block {block}, after {ms} ms"
        );
        commit.note.context("the payment made no note")
    }

    /// The payer's receipt may come a moment before the replica that this wallet asks has the block.
    async fn claim(&self, expected_balance: u64) -> Result<()> {
        const LOOKS: usize = 100;
        for _ in 0..LOOKS {
            if !self.wallet.claim().await?.consumed.is_empty() {
                break;
            }
            tokio::time::sleep(self.wallet.genesis().shortest_interval()).await;
        }
        let (name, balance) = (self.name, self.wallet.balance().await?.balance);
        ensure!(
            balance == expected_balance,
            "{name} holds {balance}, not {expected_balance}"
        );
        println!("  {name} finds the note, claims it, and holds {balance}");
        Ok(())
    }
}
