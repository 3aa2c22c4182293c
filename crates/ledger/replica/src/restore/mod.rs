//! Runs the replica's [`Recovery`] machine: tells it what the disk, the peers and the notary say, and
//! carries out what it decides.

mod blocks;
mod data;
mod holdings;
mod markers;
mod moving;
mod notary;
mod observers;
mod peers;
mod service;
mod tips;

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Instant,
};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tally_api::adopt_charter;
use tally_consensus::{Bodies, Consensus, Position, ReplicaSet};
use tally_files::{create_folder, with_remote_reads};
use tally_history::NotaryStore;
use tally_node::{ChainLabel, FirstStart, InternalServer, NodeFolder, NodeStatus, Role, status};
use tally_protocol::{PublicKey, SignedAmendment};
use tally_recovery::{
    Leave, Notary, Origin, Output, Phase, Problem, Recovery, Report, Sighting, Term,
};
use tally_timing::{RESTART, SLOWEST_ANSWER};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::blocks::Blocks;
pub use self::{
    data::{BEHIND, REPLACED, finish_replacing, mark_restored, read_record},
    observers::OBSERVERS,
    tips::{LEADER_WRITES_EVERY, LONGEST_VISIT, VISIT_EVERY},
};
use crate::{
    driver::Driver,
    machine::{Replica, Tip, stalled},
    rules::{LOOK_EVERY, STALLED_AFTER},
    storage::{self, LogFault, Storage},
};

pub const CALLERS: &[Role] = &[Role::Replica, Role::Operator];
/// What a client is told.
const HELD: &str = "this replica cannot rule out that it has lost blocks";

/// The replica has stopped to go on to another chain, or to try its unreadable files again. Run it
/// in a new process, in which nothing of this one is open or on its way.
#[derive(Debug, thiserror::Error)]
#[error("the replica must start again")]
pub struct StartOver;

/// The term of a block, and the term that began with the next.
pub type NewTerm = (u64, Term);

pub struct Restore {
    folder: NodeFolder,
    notary: Notary<NotaryStore>,
    health: Mutex<tips::Health>,
    /// The amendments that observers have shown.
    observed: Mutex<Vec<SignedAmendment>>,
    /// Some of those that revoked officers had signed.
    disowned: Mutex<Vec<SignedAmendment>>,
    blocks: Blocks,
    /// The log's.
    bodies: Bodies,
    /// The ledger at the start. Weak, since the driver's tip takes its place.
    first_tip: Weak<Tip>,
    /// It stays locked while its outputs are written to the disk.
    machine: Mutex<Recovery>,
    shown: watch::Sender<Shown>,
    /// Once the log may be opened.
    driver: OnceLock<Arc<Driver>>,
}

/// What the machine has said, as of its last write.
#[derive(Clone, Default)]
struct Shown {
    step: Step,
    report: Report,
    problems: Vec<Problem>,
    waiting_for: Vec<u32>,
    may_serve: bool,
    would_begin: bool,
    writes_apart: bool,
}

#[derive(Clone, Default, PartialEq)]
enum Step {
    #[default]
    Waiting,
    /// With the log's floor.
    Joined(Option<Position>),
    Restarting,
    /// The machine is ahead of the disk, and must not be heard again.
    Failed(String),
}

/// A replica whose log may be opened.
pub struct Joined {
    pub restore: Arc<Restore>,
    pub floor: Option<Position>,
}

impl Restore {
    /// Meanwhile it answers its peers and the operator on `listener`.
    pub async fn wait_to_join(
        folder: &NodeFolder,
        storage: &Storage,
        tip: &Arc<Tip>,
        log: LogFault,
        listener: &std::net::TcpListener,
    ) -> Result<Joined> {
        let blocks = Blocks::new(storage);
        let found = data::examine(&folder.data_dir(), storage, &blocks, tip, log)?;
        let is_lost = found.record.origin == Origin::Lost || !found.has_usable_log;
        let machine = Recovery::new(folder.config.index, found);
        if let Some(decision) = machine.decision() {
            adopt_charter(folder.keyring(), &decision.charter)?;
        }
        let restore = Arc::new(Self {
            folder: folder.clone(),
            notary: storage.notary.clone(),
            health: tips::Health::new().into(),
            observed: Mutex::default(),
            disowned: Mutex::default(),
            blocks,
            bodies: storage.bodies.clone(),
            first_tip: Arc::downgrade(tip),
            machine: machine.into(),
            shown: watch::Sender::default(),
            driver: OnceLock::new(),
        });
        let leave = restore.usable(Leave::Found);
        restore.tell(move |it| it.handle_leave(leave)).await?;
        let (shown, began) = (restore.shown.subscribe(), Instant::now());
        status::publish(move || shown.borrow().status_while_waiting(began));

        let stop = CancellationToken::new();
        let _stops_server = stop.drop_guard_ref();
        let server = InternalServer::new(&folder.tls)
            .service(restore.service(), CALLERS)
            .service(restore.observer_service(), OBSERVERS);
        let meanwhile = TcpListener::from_std(listener.try_clone()?)?;
        let serve = async {
            // Most starts wait for less, and a peer that had connected would have to do so again.
            sleep(LOOK_EVERY).await;
            tokio::spawn(server.serve(meanwhile, stop.clone())).await??;
            std::future::pending().await
        };
        let watch_peers = async {
            // What the notary holds can keep a lost disk out, but one that hangs must not.
            if is_lost && let Ok(looked) = timeout(SLOWEST_ANSWER, restore.look()).await {
                looked?;
            }
            restore.watch_peers().await
        };
        let may_heal = storage.is_unreadable || log == LogFault::Unreadable;
        let floor = tokio::select! {
            floor = restore.step_after(|it| *it == Step::Waiting) => floor,
            failed = watch_peers => failed,
            failed = restore.read_notary() => failed,
            failed = restore.found_notary() => failed,
            failed = serve => failed,
            () = sleep(RESTART), if may_heal => Err(StartOver.into()),
        }?;
        FirstStart::of(folder).spend(folder.peer())?;
        Ok(Joined { restore, floor })
    }

    /// From now on the machine says whether `driver` serves. Call it before the log is opened.
    pub fn govern(&self, driver: &Arc<Driver>) {
        let _machine = self.machine.lock();
        _ = self.driver.set(driver.clone());
        self.let_serve(self.shown.borrow().may_serve);
    }

    /// It ends only with an error, which may be [`StartOver`].
    pub async fn run(
        self: Arc<Self>,
        driver: Arc<Driver>,
        log: Consensus,
        new_terms: mpsc::UnboundedReceiver<NewTerm>,
    ) -> Result<()> {
        let (followed, tips) = watch::channel(driver.tip.borrow().clone());
        tokio::select! {
            ended = self.step_after(|it| matches!(it, Step::Joined(_))) => ended.map(drop),
            failed = self.watch_peers() => failed,
            failed = self.read_notary() => failed,
            failed = self.follow_ledger(&driver, &log, new_terms, followed) => failed,
            failed = tips::Writer::new(&self, &driver, &log, tips).run() => failed,
        }
    }

    /// It does not change once the replica has joined.
    pub fn chain(&self) -> ChainLabel {
        ChainLabel(self.shown.borrow().report.chain)
    }

    pub fn alarm(&self) -> Option<String> {
        let makeshift = self.notary.0.is_makeshift.then_some(Problem::NoNotary);
        let notarys = self.health.lock().problem(Instant::now());
        alarm((self.shown.borrow().problems.iter().chain(&notarys)).chain(&makeshift))
    }

    /// Whether a resume is giving the new chain the orders that it lacks.
    pub fn is_recording(&self) -> bool {
        self.shown.borrow().report.phase == Phase::Recording
    }

    /// Whether the replica soon finds that block in its history. If it finds that it never can, it
    /// stops serving.
    pub async fn finds(self: &Arc<Self>, seen: Sighting) -> Result<bool> {
        let mut shown = self.shown.subscribe();
        self.tell(move |it| it.handle_sighting(seen)).await?;
        let settled = async {
            self.compare_blocks().await?;
            while shown.borrow_and_update().may_serve
                && self.ask(move |it| it.doubts(&seen)).await?
            {
                shown.changed().await?;
            }
            Ok(self.shown.borrow().may_serve)
        };
        timeout(SLOWEST_ANSWER, settled).await.unwrap_or(Ok(false))
    }

    /// `None` between the end of the wait and the start of the driver.
    fn tip(&self) -> Option<Arc<Tip>> {
        let running = self.driver.get().map(|it| it.tip.borrow().clone());
        running.or_else(|| self.first_tip.upgrade())
    }

    /// Gives the machine the hashes that it wants.
    async fn compare_blocks(self: &Arc<Self>) -> Result<()> {
        let mut compared = None;
        while let Some(height) = self.ask(Recovery::wanted_block).await?
            && compared.replace(height) != Some(height)
        {
            let recent =
                (self.driver.get()).and_then(|it| it.tip.borrow().view.recent_hash(height));
            let (blocks, may_serve) = (self.blocks.clone(), self.shown.borrow().may_serve);
            // A node that has been away for days must not make a replica that serves wait for its store.
            let read = move || match recent {
                Some(_) => recent,
                None if may_serve => blocks.hash(height),
                None => with_remote_reads(|| blocks.hash(height)),
            };
            let hash = spawn_blocking(read).await?.map(|it| it.0);
            self.tell(move |it| it.handle_block(height, hash)).await?;
        }
        Ok(())
    }

    /// `leave`, unless the network must not begin with it.
    fn usable(&self, leave: Leave) -> Leave {
        // A charter comes only from a chain that has run.
        let is_barred = self.folder.keyring().charter().is_some() || self.notary.0.is_makeshift;
        let is_there =
            leave == Leave::Given || FirstStart::of(&self.folder).is_granted(self.folder.peer());
        if is_there && !is_barred {
            leave
        } else {
            Leave::None
        }
    }

    /// Passes on each tip once the machine has `followed` the ledger to it.
    async fn follow_ledger(
        self: &Arc<Self>,
        driver: &Arc<Driver>,
        log: &Consensus,
        mut new_terms: mpsc::UnboundedReceiver<NewTerm>,
        followed: watch::Sender<Arc<Tip>>,
    ) -> Result<()> {
        let mut tips = driver.tip.subscribe();
        loop {
            let tip = tips.borrow_and_update().clone();
            let terms = Vec::from_iter(std::iter::from_fn(|| new_terms.try_recv().ok()));
            // The voters must be at least as new.
            let last = log.last().map(|it| (it.term, it.index));
            let (voters, is_caught_up) = (
                log.status().borrow().possible_voters,
                driver.ask(Replica::is_caught_up),
            );
            let (told, leader) = (tip.clone(), driver.clone());
            let wanted = self.tell(move |machine| {
                (terms.into_iter())
                    .for_each(|(previous, term)| machine.handle_term(previous, term));
                let at = (tip.position.map_or(0, |it| it.term), tip.header.height);
                let is_revoked = |key: &_| tip.view.is_revoked(&PublicKey(*key));
                machine.handle_ledger(at, tip.header.restored_ms, is_revoked);
                machine.handle_log(last, voters.bits(), is_caught_up);
                if let Some((term, height)) = leader.ask(Replica::closed) {
                    machine.handle_closed(term, height);
                }
                machine.wanted_block()
            });
            if wanted.await?.is_some() {
                self.compare_blocks().await?;
            }
            followed.send_replace(told);
            tokio::select! {
                changed = tips.changed() => changed?,
                () = sleep(LOOK_EVERY), if !is_caught_up || !self.shown.borrow().may_serve => {}
            }
        }
    }

    /// Returns the floor if the next step is to join.
    async fn step_after(&self, is_present: impl Fn(&Step) -> bool) -> Result<Option<Position>> {
        let mut shown = self.shown.subscribe();
        shown
            .wait_for(|it| !is_present(&it.step))
            .await?
            .step
            .check()
    }

    async fn ask<T: Send + 'static>(
        self: &Arc<Self>,
        question: impl FnOnce(&Recovery) -> T + Send + 'static,
    ) -> Result<T> {
        let restore = self.clone();
        Ok(spawn_blocking(move || question(&restore.machine.lock())).await?)
    }

    async fn tell<T: Send + 'static>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut Recovery) -> T + Send + 'static,
    ) -> Result<T> {
        let restore = self.clone();
        spawn_blocking(move || restore.tell_blocking(input)).await?
    }

    fn tell_blocking<T>(&self, input: impl FnOnce(&mut Recovery) -> T) -> Result<T> {
        let mut machine = self.machine.lock();
        let mut step = self.shown.borrow().step.clone();
        step.check()?;
        let result = input(&mut machine);
        while let Some(output) = machine.poll_output() {
            if let Err(error) = self.carry_out(output, &mut step) {
                (self.shown).send_modify(|it| it.step = Step::Failed(format!("{error:#}")));
                return Err(error);
            }
        }
        let may_serve = machine.may_serve();
        let (report, problems) = (machine.report(), machine.problems());
        let is_behind = report.phase == Phase::Behind && problems.contains(&Problem::NeedsResume);
        if is_behind || may_serve && !self.shown.borrow().may_serve {
            data::note_behind(&self.folder.data_dir(), is_behind)?;
        }
        let before = self.shown.send_replace(Shown {
            step,
            report,
            problems,
            waiting_for: machine.waiting_for(),
            may_serve,
            would_begin: machine.would_begin(),
            writes_apart: machine.writes_apart(),
        });
        if before.may_serve != may_serve {
            self.let_serve(may_serve);
        }
        Ok(result)
    }

    fn carry_out(&self, output: Output, step: &mut Step) -> Result<()> {
        let data = self.folder.data_dir();
        match output {
            Output::Save(record) => data::save(&data, &record)?,
            Output::CreateLog => create_folder(&storage::log_dir(&data))?,
            Output::SetLogAside => storage::set_log_aside(&data)?,
            Output::ResetVoters(voters) => {
                tally_consensus::reset_voters(
                    &storage::log_dir(&data),
                    ReplicaSet::from_bits(voters),
                )?;
            }
            Output::DropReplaced => data::drop_replaced(&data)?,
            Output::OpenLog { floor } => {
                *step = Step::Joined(floor.map(|(term, index)| Position { term, index }));
            }
            Output::Restart => *step = Step::Restarting,
        }
        Ok(())
    }

    fn let_serve(&self, may_serve: bool) {
        if let Some(driver) = self.driver.get() {
            driver.tell(|it, _| it.handle_hold((!may_serve).then_some(HELD)));
        }
    }
}

impl Step {
    fn check(&self) -> Result<Option<Position>> {
        match self {
            Self::Waiting => Ok(None),
            Self::Joined(floor) => Ok(*floor),
            Self::Restarting => Err(StartOver.into()),
            Self::Failed(why) => Err(anyhow!("{why}")),
        }
    }
}

impl Shown {
    fn status_while_waiting(&self, began: Instant) -> NodeStatus {
        let is_due = |it: &&Problem| {
            !matches!(it, Problem::NeedsNotary(_)) || began.elapsed() > SLOWEST_ANSWER
        };
        let mut problems = self.problems.iter().filter(is_due).peekable();
        let state = match problems.peek() {
            None | Some(Problem::NeedsNotary(_)) => "silent",
            Some(Problem::Superseded { .. } | Problem::Diverged) => "excluded",
            Some(Problem::Damaged) => "damaged",
            Some(Problem::NoBlocks) => "empty",
            Some(_) => "restored",
        };
        let stall = (began.elapsed() > STALLED_AFTER).then(|| stalled("is silent"));
        NodeStatus {
            state: state.to_owned(),
            waiting_for: self.waiting_for.clone(),
            alarm: alarm(problems).or(stall),
            ..NodeStatus::default()
        }
    }
}

fn alarm<'a>(problems: impl Iterator<Item = &'a Problem>) -> Option<String> {
    let texts = Vec::from_iter(problems.map(Problem::to_string));
    (!texts.is_empty()).then(|| texts.join("; "))
}
