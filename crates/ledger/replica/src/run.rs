//! Starts a replica's stages, and stops them together.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::FutureExt;
use tally_archive::Archive;
use tally_consensus::{Config, Consensus, MAX_REPLICAS, ReplicaSet};
use tally_history::Keeper;
use tally_node::{InternalServer, NodeFolder, Role, amendments, status};
use tally_proof::Verifier;
use tally_timing::RETRY_PAUSE;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
    task::{JoinSet, spawn_blocking},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Settings,
    apply::{self, Applier, Step},
    authority,
    backfill::Backfill,
    checkpoint::{CheckpointStore, Schedule},
    chores::Chores,
    driver::Driver,
    egress::Paced,
    feed::{service::Feeds, slicer},
    foreign, history,
    intake::Intake,
    jobs::{self, Jobs},
    links::{self, Links},
    machine::Replica,
    mirror::source::{self, VotersOnly},
    offers::Offers,
    peers,
    publish::{Event, Publisher},
    reads::Reads,
    register::Registrar,
    restore::{self, Joined, Restore, StartOver},
    roster,
    rules::{Callers, Purpose},
    salvage::SetAside,
    service::{self, Service},
    storage::{self, LogFault, Storage},
};

/// Runs a replica until `shutdown`, and then hands over the lead if it has it. It fails with
/// [`StartOver`] when it needs a new process.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let mut stages = Stages::default();
    restore::finish_replacing(&folder.data_dir())?;
    foreign::drop_lost_blocks(&folder.data_dir())?;
    let mut started = start(&folder, &mut stages, &shutdown, LogFault::None).await;
    let fault_of = |started: &Result<_>| started.as_ref().err().and_then(LogFault::behind);
    // The peers may admit it at once, and its log is then given up for good.
    if fault_of(&started) == Some(LogFault::Unreadable) {
        sleep(RETRY_PAUSE).await;
        started = start(&folder, &mut stages, &shutdown, LogFault::None).await;
    }
    let consensus = match fault_of(&started) {
        Some(fault) => start(&folder, &mut stages, &shutdown, fault).await?,
        None => started?,
    };
    let Some(consensus) = consensus else {
        return Ok(());
    };

    let mut errors = Vec::new();
    tokio::select! {
        () = shutdown.cancelled() => consensus.hand_over().await,
        _ = consensus.failed() => {}
        Some(ended) = stages.running.join_next() => errors.extend(ended?.err()),
    }
    stages.stop.cancel();
    consensus.stop().await;
    if !shutdown.is_cancelled() {
        // A failed log also ends the stages that it feeds, cleanly, and they may be noticed first.
        errors.extend(consensus.failed().now_or_never());
    }
    while let Some(ended) = stages.running.join_next().await {
        errors.extend(ended?.err());
    }
    if errors.iter().any(storage::is_ledger_damage) {
        let kept_at = storage::set_ledger_aside(&folder.data_dir())?;
        errors.push(anyhow!(
            "the ledger's files are now in {}, and the next start rebuilds them",
            kept_at.display()
        ));
    }
    if errors.iter().any(|error| error.is::<StartOver>()) && !shutdown.is_cancelled() {
        return Err(StartOver.into());
    }
    errors.retain(|error| !error.is::<StartOver>());
    // One failure brings down its neighbours, and any of them may be noticed first.
    let causes: Vec<_> = errors.iter().map(|error| format!("{error:#}")).collect();
    ensure!(causes.is_empty(), "{}", causes.join("; "));
    ensure!(shutdown.is_cancelled(), "a stage ended by itself");
    Ok(())
}

/// Everything that runs for as long as the replica does. If one ends, all are stopped.
#[derive(Default)]
pub(crate) struct Stages {
    pub running: JoinSet<Result<()>>,
    pub stop: CancellationToken,
    /// Kept between tries at a start, since the server of the last may not have let go of the port.
    listener: Option<std::net::TcpListener>,
}

impl Stages {
    pub fn task(&mut self, work: impl Future<Output = Result<()>> + Send + 'static) {
        let work = self.stop.clone().run_until_cancelled_owned(work);
        self.running.spawn(async { work.await.unwrap_or(Ok(())) });
    }

    pub fn thread(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) {
        self.running.spawn(async move {
            let (done, result) = oneshot::channel();
            let thread = std::thread::Builder::new().name(name.to_owned());
            thread.spawn(move || _ = done.send(work()))?;
            result.await.with_context(|| format!("{name} panicked"))?
        });
    }
}

/// `None` if it was stopped before it could join the others.
async fn start(
    folder: &NodeFolder,
    stages: &mut Stages,
    shutdown: &CancellationToken,
    log: LogFault,
) -> Result<Option<Consensus>> {
    let settings: Settings = folder.settings()?;
    let opened = (folder.clone(), settings.clone());
    let began = Instant::now();
    let storage = spawn_blocking(move || Storage::open(&opened.0, &opened.1)).await??;
    let (height, after) = (storage.restored.header.height, began.elapsed());
    tracing::info!(height, ?after, "loaded the ledger");
    let (genesis, index) = (folder.genesis(), folder.config.index);
    let tip = storage.restored.tip(folder.keyring());
    let bind = || anyhow::Ok(folder.bind()?.into_std()?);
    let listener = stages.listener.take().map_or_else(bind, Ok)?;
    stages.listener = Some(listener.try_clone()?);
    let joining = Restore::wait_to_join(folder, &storage, &tip, log, &listener);
    let Some(joined) = shutdown.run_until_cancelled(joining).await else {
        return Ok(None);
    };
    let Joined { restore, floor } = joined?;
    // The charter that names its key may have come only now.
    let signer = folder.keep_reading(apply::read_signer)?;
    let new_links = || Links::new(folder, restore.chain());
    let for_attestations = new_links();

    let (restored, archive) = (storage.restored, storage.archive);
    let (driver, work) = Driver::new(index, tip);
    driver.tell(|machine, _| machine.copy_from(settings.copy_bytes_per_second));
    if let Some(alarm) = storage.alarm.or(log.alarm(&folder.data_dir())) {
        driver.tell(|machine, _| machine.raise_alarm(alarm));
    }
    history::recall_clock(folder, &driver)?;
    restore.govern(&driver);
    let verifier = Arc::new(Verifier::new(genesis.clone()));

    let intake = Intake::new(verifier.clone(), driver.clone());
    let (chartered, egress) = (folder.clone(), driver.egress.clone());
    let pace = move |bytes| {
        let egress = egress.clone();
        async move { egress.take_turn(Purpose::Blocks, bytes).await }.boxed()
    };
    let config = Config {
        present_members: Arc::new(move || links::members(&chartered)),
        retained_bytes: settings.retained_log_bytes,
        stash: driver.stash.clone(),
        floor,
        pace: Some(Arc::new(pace)),
        ..Config::new(index, links::members(folder), storage.log_dir)
    };
    let dialer = new_links();
    let dial = move |peer| dialer.dial(peer);
    let consensus = Consensus::start(config, storage.bodies, dial, restored.checkpoint, intake);
    let consensus = consensus.await.context("cannot open the log")?;
    tracing::info!(after = ?began.elapsed(), "opened the log");
    stages.task(history::note_served_blocks(folder.clone(), driver.clone()));
    stages.task(history::note_clock(folder.clone(), driver.clone()));
    let (new_terms, terms) = mpsc::unbounded_channel();
    stages.task(
        restore
            .clone()
            .run(driver.clone(), consensus.clone(), terms),
    );
    let (damage, mut damaged) = mpsc::channel(1);
    let reads = Reads::start(driver.serving.clone(), archive.clone(), damage)?;
    let chores = Chores::new(
        driver.clone(),
        consensus.clone(),
        archive.clone(),
        for_attestations.clone(),
    );
    stages.task(chores.run(work.chores));

    let checkpoints = Arc::new(CheckpointStore::new(storage.checkpoints));
    stages.task(apply::follow_signer(signer.clone(), driver.clone()));
    let applier = Applier {
        ledger: restored.ledger,
        checkpoints: checkpoints.clone(),
        signer,
        driver: driver.clone(),
        stop: stages.stop.clone(),
    };
    stages.thread("apply", || applier.run(work.steps));
    for peer in ReplicaSet::first(MAX_REPLICAS).without(index).iter() {
        stages.task(peers::try_large_packets(driver.clone(), new_links(), peer));
        stages.task(peers::gather(
            driver.clone(),
            for_attestations.clone(),
            peer,
        ));
    }

    if let Some(store) = storage.store.clone() {
        let host = history::Host {
            consensus: consensus.clone(),
            driver: driver.clone(),
        };
        let keeper = Keeper::new(
            store.clone(),
            archive.clone(),
            host,
            folder,
            &settings.store,
        );
        _ = driver.store.set(store);
        stages.thread("store", move || keeper.run());
    }

    let members = links::members(folder);
    let place = members.iter().filter(|it| *it < index).count() as u32;
    let (schedule, orders) = Schedule::new(settings, place, members.len() as u32);
    let publisher = Publisher::new(
        archive.clone(),
        driver.clone(),
        schedule,
        folder.tls.clone(),
        new_terms,
    );
    stages.thread("cut", move || {
        slicer::run(&work.cuts);
        Ok(())
    });
    stages.thread("publish", move || publisher.run(&work.events));
    let (stop, stopped) = (stages.stop.clone(), driver.clone());
    tokio::spawn(async move {
        stop.cancelled().await;
        stopped.store.get().inspect(|store| store.close());
        _ = stopped.steps.send(Step::Stop);
        _ = stopped.events.send(Event::Stop);
        stopped.slicer.tell(slicer::Input::Stop);
    });
    let (tip, synced, log) = (driver.tip.subscribe(), archive.clone(), consensus.clone());
    stages.thread("checkpoint", move || {
        checkpoints.write_all(orders, tip, &synced, &log)?;
        Ok(synced.sync()?)
    });

    let asked = driver.clone();
    let backfill = Backfill {
        leader: Box::new(move || asked.ask(Replica::leader)),
        verifier: verifier.clone(),
        archive: archive.clone(),
        serving: driver.serving.clone(),
        oldest_wanted: Arc::default(),
        set_aside: Some(SetAside {
            folder: folder.data_dir().join(restore::REPLACED),
            store: storage.store,
        }),
    };
    stages.task(Arc::new(backfill).run(new_links()));
    let search = foreign::Search {
        data_dir: folder.data_dir(),
        archive: archive.clone(),
        driver: driver.clone(),
    };
    stages.task(search.run(new_links()));
    stages.task(async move {
        damaged
            .recv()
            .await
            .map_or(Ok(()), |error| Err(error.into()))
    });

    let roster = roster::new(&driver);
    let for_relays = new_links();
    stages.task(for_relays.clone().keep_open());
    let offers = Offers {
        driver: driver.clone(),
        verifier,
        links: for_relays,
        roster: roster.clone(),
    };
    let registrar = Registrar::new(offers.clone(), storage.notary.clone(), restore.clone());
    stages.task(registrar.clone().settle());
    stages.task(registrar.clone().reinstate());
    publish_status(&driver, &archive, &restore, &registrar);
    for first in amendments::read(&folder.path().join(amendments::OPENING))? {
        stages.task(registrar.clone().open(first));
    }
    let feeds = Feeds {
        driver: driver.clone(),
        restore: restore.clone(),
    };
    let service = Service {
        offers,
        registrar: registrar.clone(),
        feeds: feeds.clone(),
    };
    let outages = service::outages(driver.clone());
    let jobs = jobs::start(&folder.data_dir(), &driver, new_links(), stages);
    let egress = driver.egress.clone();
    let server = InternalServer::on_chain(&folder.tls, restore.chain())
        .service(
            Paced(VotersOnly(consensus.service()), egress.clone()),
            &[Role::Replica, Role::Mirror],
        )
        .service(
            Paced(
                source::server(archive.clone(), driver.clone()),
                egress.clone(),
            ),
            &[Role::Mirror],
        )
        .service(
            authority::server(driver.clone(), registrar, archive.clone()),
            authority::CALLERS,
        )
        .service(
            Paced(peers::server(archive, driver), egress.clone()),
            &[Role::Replica, Role::Mirror],
        )
        .service(
            Paced(service.into_server(), egress.clone()),
            service::CALLERS,
        )
        .service(Paced(jobs.store_server(), egress.clone()), Jobs::CALLERS)
        .service(jobs.operators_server(), &[Role::Operator])
        .service(outages, &Callers::ROLES)
        .service(feeds.into_server(), service::CLIENTS)
        .service(restore.service(), restore::CALLERS)
        .service(restore.observer_service(), restore::OBSERVERS)
        .service(roster.service(), tally_node::roster::CALLERS)
        .calls(reads, service::READERS);
    stages.listener = None;
    (stages.running).spawn(server.serve(TcpListener::from_std(listener)?, stages.stop.clone()));
    Ok(Some(consensus))
}

/// Holds none of them, so that a stopped replica's files are closed.
fn publish_status(
    driver: &Arc<Driver>,
    archive: &Arc<Archive>,
    restore: &Arc<Restore>,
    registrar: &Arc<Registrar>,
) {
    let (driver, archive) = (Arc::downgrade(driver), Arc::downgrade(archive));
    let (restore, registrar) = (Arc::downgrade(restore), Arc::downgrade(registrar));
    status::publish(move || {
        let running = || {
            let (archive, alarm) = (archive.upgrade()?, restore.upgrade()?.alarm());
            let alarms = alarm.into_iter().chain(registrar.upgrade()?.alarm());
            let alarm = alarms.reduce(|first, second| format!("{first}; {second}"));
            Some(driver.upgrade()?.status(&archive, alarm))
        };
        running().unwrap_or_default()
    });
}
