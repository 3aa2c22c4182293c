//! Plays a plan through the product's own wallet logic and client.
//!
//! The wallets are split over shards. Each has its own timers and connections, and the only message
//! between them is that a claim falls due. A shard is one thread, unless it is in the bulk. The same
//! wallets and clients run there with cheap [`arithmetic`], on the threads of a [`crew`].

mod answers;
mod arithmetic;
mod back_ends;
mod cheats;
mod claims;
mod crew;
mod device;
mod impatience;
mod memory;
mod network;
mod own_connections;
mod placement;
mod shard;

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;
use tally_cluster::Operator;
use tally_kernel::Address;
use tally_node::ClientFile;
use tally_protocol::{AccountId, Header, SigningKey};
use tally_wallet_machine::{Keys, Wallet};
use tokio::{
    sync::{mpsc, oneshot},
    task::block_in_place,
};

use crate::{
    Accounts,
    clock::Clock,
    cores::Cores,
    phones::Links,
    plan::{Part, Payment, PaymentId, Plan},
    record::{Evidence, Record, Row},
    workload::{Ms, WalletId, Workload},
};
use arithmetic::Arithmetic;
use back_ends::BackEnds;
use cheats::Cheats;
use crew::{Crew, Job};
use placement::Placement;
use shard::{Shard, Task};

/// Takes tasks with when they are due. `None` is as they come.
type Inbox = mpsc::UnboundedSender<(Option<Ms>, Task)>;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Options {
    /// Make the load far cheaper: all wallets but one phone in 61 take shortcuts in their arithmetic.
    #[arg(long)]
    bulk: bool,
    /// Groups of phones, each with a thread unless in the bulk [default: by the load, the bursts and the faults]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    shards: Option<u32>,
    /// Each group in the bulk has shared connections to at least this many gateways [default: 3]
    #[arg(long, value_name = "COUNT", requires = "bulk", value_parser = clap::value_parser!(u32).range(1..))]
    shared_gateways: Option<u32>,
    #[command(flatten)]
    links: Links,
    /// A phone that is told "accepted" goes offline until that payment's deadline.
    #[arg(long)]
    offline_when_accepted: bool,
    /// A cold phone makes each extra read with a new client of its own, and not on a shared connection.
    #[arg(long)]
    cold_reads: bool,
    /// The generator's threads wake at most once in this time, and the bulk's in twice this. More makes them cheaper, and adds to the waits that they measure.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(Ms).range(..=20))]
    pace_ms: Ms,
    /// The cluster will meet faults that the workload does not list.
    #[arg(skip)]
    pub(crate) meets_other_faults: bool,
}

/// What all shards share.
struct World {
    workload: Arc<Workload>,
    plan: Arc<Plan>,
    part: Part,
    /// Those with a payer or a payee in this part.
    own_payments: Vec<PaymentId>,
    options: Options,
    accounts: Accounts,
    network: ClientFile,
    back_ends: BackEnds,
    authority: SigningKey,
    cheats: Cheats,
    /// Every device's clock counts from this moment, at which `visit` was the tip.
    epoch: Instant,
    visit: Header,
    /// By wallet, worked out ahead because it takes curve arithmetic. A payer knows its payee's
    /// address, and a phone its own account.
    addresses: Vec<Option<Box<Address>>>,
    readers: Vec<AccountId>,
    rows: Vec<Mutex<Row>>,
    placement: Placement,
    inboxes: Vec<Inbox>,
}

impl World {
    fn row(&self, payment: PaymentId) -> MutexGuard<'_, Row> {
        self.rows[payment as usize].lock()
    }

    fn own_payments(&self) -> impl Iterator<Item = (PaymentId, &Payment)> {
        (self.own_payments.iter()).map(|&id| (id, self.plan.payment(id)))
    }

    fn keys(&self, wallet: WalletId) -> Keys {
        Keys::new(&self.accounts.seed(wallet), &self.network.keyring.network())
    }

    fn arithmetic(&self) -> Arithmetic {
        let (network, has_holds) = (&self.network, self.workload.hold_share.0 > 0.0);
        Arithmetic::new(&network.keyring, &network.gateway_keys, has_holds)
    }

    fn funded_wallet(&self, owner: WalletId) -> Wallet {
        let wallet = Wallet::funded(self.keys(owner), &self.network.keyring);
        if self.accounts.first_note == 0 {
            return wallet;
        }
        let mut saved = wallet.saved();
        saved.progress.cursor = self.accounts.first_note;
        Wallet::load(&self.network.keyring, saved)
    }

    fn fill_address_book(&mut self) {
        let wallets = self.workload.wallets.0;
        let mut is_payee = vec![false; wallets as usize];
        for (_, payment) in (self.own_payments()).filter(|it| self.part.holds(it.1.payer)) {
            is_payee[payment.payee as usize] = true;
        }
        let (reads, nobody) = (self.workload.reads_per_payment.0 > 0.0, AccountId([0; 32]));
        let entry = |(wallet, is_payee): (WalletId, bool)| {
            let keys = (is_payee || (reads && self.part.holds(wallet))).then(|| self.keys(wallet));
            let address = keys
                .as_ref()
                .filter(|_| is_payee)
                .map(|keys| Box::new(keys.address()));
            (address, keys.map_or(nobody, |keys| keys.account()))
        };
        (self.addresses, self.readers) = (0..wallets)
            .into_par_iter()
            .zip(is_payee)
            .map(entry)
            .unzip();
    }
}

/// Shards that are connected and wait for the start.
pub struct Generator {
    world: Arc<World>,
    shards: Vec<(oneshot::Sender<Clock>, oneshot::Receiver<Option<Evidence>>)>,
    /// The processes that hold phones' own connections.
    pub pids: Vec<u32>,
    _crew: Crew,
}

impl Generator {
    pub async fn prepare(
        operator: &Operator,
        accounts: Accounts,
        workload: &Arc<Workload>,
        plan: &Arc<Plan>,
        part: Part,
        options: Options,
    ) -> Result<Self> {
        let placement = Placement::new(workload, part, options);
        let (inboxes, mail): (Vec<_>, Vec<_>) = (0..placement.shards())
            .map(|_| mpsc::unbounded_channel())
            .unzip();
        let visit = operator
            .reader()?
            .tip()
            .await
            .context("no server answers")?;
        let is_own = |it: &(_, &Payment)| part.holds(it.1.payer) || part.holds(it.1.payee);
        let mut world = World {
            epoch: Instant::now(),
            visit: Header::clone(&visit),
            workload: workload.clone(),
            plan: plan.clone(),
            part,
            own_payments: plan.iter().filter(is_own).map(|it| it.0).collect(),
            options,
            accounts,
            network: operator.client_file(),
            back_ends: BackEnds::new(operator, options.shared_gateways),
            authority: operator.authority()?,
            cheats: Cheats::new(operator)?,
            addresses: Vec::new(),
            readers: Vec::new(),
            rows: plan.payments.iter().map(|_| Mutex::default()).collect(),
            placement,
            inboxes,
        };
        block_in_place(|| world.fill_address_book());
        let world = Arc::new(world);

        let (mut shards, mut connecting, mut jobs) = (Vec::new(), Vec::new(), Vec::new());
        for (index, mail) in (0..).zip(mail) {
            let ((ready, connected), (start, started)) = (oneshot::channel(), oneshot::channel());
            let arithmetic = world
                .placement
                .is_in_bulk(index)
                .then(|| world.arithmetic());
            let (world, (done, finished)) = (world.clone(), oneshot::channel());
            let play = async move {
                let mut shard = match Shard::connect(&world, index, mail).await {
                    Ok(shard) => shard,
                    Err(error) => return ready.send(Err(error)).ok().and(None),
                };
                _ = ready.send(Ok(shard.own.phones.pids()));
                let clock = tokio::select! {
                    clock = started => clock,
                    never = async { loop { shard.wait_a_moment().await } } => never,
                };
                Some(shard.run(clock.ok()?).await)
            };
            let play = async move { _ = done.send(play.await) };
            match arithmetic {
                Some(arithmetic) => jobs.push(Job::new(Some(Box::new(arithmetic)), play)?),
                None => {
                    let name = format!("shard-{index}");
                    crate::setup::on_paced_thread(name, options.pace_ms, async || play.await)?;
                }
            }
            shards.push((start, finished));
            connecting.push(connected);
        }
        // The real wallets may run on any core, and some have no bulk on them.
        let cores = Cores::all_but(world.placement.sample_shards as usize)?;
        let threads = world.placement.bulk_threads as usize;
        let crew = Crew::start(jobs, threads, 2 * options.pace_ms, cores.as_ref())?;
        let mut pids = Vec::new();
        for connected in connecting {
            pids.extend(connected.await.context("a shard has crashed")??);
        }
        if options.bulk {
            block_in_place(|| memory::reserve(workload, part, plan.payments.len()));
        }
        Ok(Self {
            world,
            shards,
            pids,
            _crew: crew,
        })
    }

    /// Returns when the run ends.
    pub async fn run(self, clock: Clock) -> Result<Record> {
        let start = |(start, finished): (oneshot::Sender<_>, _)| {
            _ = start.send(clock);
            finished
        };
        let finished = futures::future::try_join_all(self.shards.into_iter().map(start));
        let mut record = Record {
            start_unix_ms: clock.start_unix_ms(),
            gateways: self.world.network.gateways.len() as u32,
            parts: self.world.part.of,
            has_bulk: self.world.options.bulk,
            ..Record::default()
        };
        for evidence in finished.await.context("a shard has crashed")? {
            record
                .evidence
                .merge(evidence.context("a shard never started")?);
        }
        record
            .evidence
            .forger_keys
            .insert(self.world.cheats.forger_key);
        record
            .evidence
            .own_keys
            .extend([self.world.cheats.forger_key, self.world.cheats.laggard_key]);
        record.rows = self.world.rows.iter().map(|row| *row.lock()).collect();
        Ok(record)
    }
}
