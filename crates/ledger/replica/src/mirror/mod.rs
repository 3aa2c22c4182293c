//! The mirror process: a copy of the ledger that has no vote, and answers the reads of its zone's gateways.
//!
//! [`Mirror`] makes every decision. `follow` takes blocks from a replica, `replay`
//! runs them through a ledger of its own, and the replica's `reads` answer from the result.
//! `source` is the replica's end.

mod data;
mod follow;
mod machine;
mod replay;
pub(crate) mod source;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use futures::FutureExt;
use parking_lot::Mutex;
use tally_api::adopt_charter;
use tally_archive::Archive;
use tally_consensus::{MAX_REPLICAS, Staging};
use tally_node::{InternalServer, NodeFolder, NodeStatus, Voucher, metrics, status};
use tally_proof::Verifier;
use tally_protocol::{Header, HeaderChecker, decode};
use tally_timing::SLOWEST_ANSWER;
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

pub use self::machine::{ASK_EVERY, Lease, LeftBehind, Mirror, Question};
pub use self::replay::{Diverged, replay};
use self::{data::Data, follow::Follower};
use crate::{
    Settings, StartOver,
    backfill::Backfill,
    checkpoint::{CheckpointStore, Schedule},
    egress::Egress,
    intake::check_checkpoint,
    links::Links,
    reads::Reads,
    rules::{Behind, STALLED_AFTER, Stall},
    run::Stages,
    service,
    serving::Serving,
    storage,
    wire::{LeaseRequest, mirroring_client::MirroringClient},
};

/// Blocks between one stage and the next.
const QUEUED_BLOCKS: usize = 2;

/// Runs a mirror until `shutdown`. It fails with [`StartOver`] once it has given up its copy.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let mut stages = Stages::default();
    let mut errors = Vec::from_iter(start(&folder, &mut stages).await.err());
    if errors.is_empty()
        && let Some(Some(ended)) = shutdown
            .run_until_cancelled(stages.running.join_next())
            .await
    {
        errors.extend(ended?.err());
    }
    stages.stop.cancel();
    while let Some(ended) = stages.running.join_next().await {
        errors.extend(ended?.err());
    }
    let spoils_copy = |error: &&anyhow::Error| {
        error.is::<LeftBehind>()
            || error.is::<Diverged>()
            || storage::is_ledger_damage(error)
            || error.is::<data::DamagedArchive>()
    };
    if let Some(error) = errors.iter().find(spoils_copy) {
        tracing::warn!("starting again with no data: {error:#}");
        data::discard(&folder.data_dir())?;
        return shutdown
            .is_cancelled()
            .then_some(())
            .ok_or(StartOver.into());
    }
    let unexplained = (!shutdown.is_cancelled()).then(|| anyhow!("a stage ended by itself"));
    errors
        .into_iter()
        .next()
        .or(unexplained)
        .map_or(Ok(()), Err)
}

async fn start(folder: &NodeFolder, stages: &mut Stages) -> Result<()> {
    let settings: Settings = folder.settings()?;
    let opened = (folder.clone(), settings.clone());
    let data = spawn_blocking(move || Data::open(&opened.0, &opened.1)).await??;
    let (tip, archive) = (data.restored.tip(folder.keyring()), data.archive);
    let newest = Header::clone(&tip.header);
    let driver = Arc::new(Driver {
        machine: Mutex::new(Mirror::new(folder.config.index, newest.clone())),
        serving: Serving::new(tip, Egress::unpaced()),
        headers: HeaderChecker::new(folder.keyring().clone()),
        staging: Staging::new(&data.path, check_checkpoint),
        stall: Mutex::default(),
        voucher: Voucher::default(),
    });
    stages.task(driver.voucher.clone().run(folder.clone()).map(Ok));
    let (serving, for_leases) = (driver.serving.clone(), Links::to_any_chain(folder));
    for replica in 0..MAX_REPLICAS {
        stages.task(driver.clone().keep_asking(for_leases.clone(), replica));
    }

    let verifier = Arc::new(Verifier::new(folder.genesis().clone()));
    let (steps, unapplied) = mpsc::channel(QUEUED_BLOCKS);
    let follower = Follower {
        driver: driver.clone(),
        verifier: verifier.clone(),
        steps,
        newest,
        has_jumped: false,
        most_replayed: settings.checkpoint_blocks.saturating_mul(2),
    };
    stages.task(follower.run(Links::to_any_chain(folder)));

    let checkpoints = Arc::new(CheckpointStore::new(data.checkpoints));
    let (events, unpublished) = std::sync::mpsc::sync_channel(QUEUED_BLOCKS);
    let replayer = replay::Replayer {
        ledger: data.restored.ledger,
        serving: serving.clone(),
        checkpoints: checkpoints.clone(),
    };
    stages.thread("apply", move || replayer.run(unapplied, &events));
    // Neighbours take turns, so that a checkpoint slows one of a zone's mirrors at a time.
    let (schedule, orders) = Schedule::new(settings, folder.config.index % 4, 4);
    let publisher = replay::Publisher {
        driver: driver.clone(),
        archive: archive.clone(),
        schedule,
        tls: folder.tls.clone(),
    };
    stages.thread("publish", move || publisher.run(&unpublished));
    let (tip, synced) = (driver.serving.tip.subscribe(), archive.clone());
    stages.thread("checkpoint", move || {
        checkpoints.write_without_log(orders, tip, &synced)
    });

    let asked = driver.clone();
    let backfill = Backfill {
        leader: Box::new(move || asked.machine.lock().leader()),
        verifier,
        archive: archive.clone(),
        serving: serving.clone(),
        set_aside: None,
        oldest_wanted: data.retention.oldest_kept(),
    };
    stages.task(Arc::new(backfill).run(Links::to_any_chain(folder)));
    stages.task(data.retention.run(serving.clone()));
    let (damage, mut damaged) = mpsc::channel(1);
    let reads = Reads::start(serving.clone(), archive.clone(), damage)?;
    stages.task(async move { damaged.recv().await.map_or(Ok(()), |it| Err(it.into())) });

    let shown = (Arc::downgrade(&driver), Arc::downgrade(&archive));
    status::publish(move || {
        let running = shown.0.upgrade().zip(shown.1.upgrade());
        running.map_or_else(NodeStatus::default, |(driver, archive)| {
            driver.status(&archive)
        })
    });
    let server = InternalServer::new(&folder.tls).calls(reads, service::CLIENTS);
    (stages.running).spawn(server.serve(folder.bind()?, stages.stop.clone()));
    Ok(())
}

/// Gives the [`Mirror`] its inputs.
struct Driver {
    machine: Mutex<Mirror>,
    serving: Arc<Serving>,
    headers: HeaderChecker,
    staging: Staging,
    stall: Mutex<Stall>,
    voucher: Voucher,
}

impl Driver {
    fn tell<T>(&self, input: impl FnOnce(&mut Mirror, Duration) -> T) -> T {
        let machine = &mut *self.machine.lock();
        let result = input(machine, self.serving.now());
        self.serving.set_permit(machine.permit());
        result
    }

    /// Asks one replica for its lease, whenever it is a member.
    async fn keep_asking(self: Arc<Self>, links: Links, replica: u32) -> Result<()> {
        loop {
            let (next, asked) = (sleep(ASK_EVERY), self.tell(|it, now| it.ask(now)));
            let mut lease = None;
            if links.peers().contains(replica) {
                let answer = self.ask_for_lease(&links, replica).await;
                lease = answer
                    .inspect_err(|it| tracing::debug!(replica, "no lease: {it:#}"))
                    .ok();
            }
            self.tell(|it, now| it.handle_answer(now, replica, asked, lease));
            next.await;
        }
    }

    async fn ask_for_lease(&self, links: &Links, replica: u32) -> Result<Lease> {
        let (keyring, mut client) = (
            &self.serving.keyring,
            tally_node::client!(MirroringClient, links.to(replica)?),
        );
        let request = LeaseRequest {
            charter: keyring.charter_serial(),
        };
        let answer = timeout(SLOWEST_ANSWER, client.lease(request))
            .await??
            .into_inner();
        adopt_charter(keyring, &answer.charter)?;
        let tip = self.check(&answer.header)?;
        self.voucher.note(tip.clock_ms);
        Ok(Lease {
            tip,
            time_left: Duration::from_micros(answer.time_left_us),
            is_leaders: answer.leads,
        })
    }

    fn check(&self, signed: &[u8]) -> Result<Header> {
        let checked = self.headers.check(decode("header", signed)?)?;
        Ok(Header::clone(&checked))
    }

    fn status(&self, archive: &Archive) -> NodeStatus {
        let (source, blocks) = self.tell(|it, _| (it.source(), it.blocks_behind()));
        let (ready, height) = (self.serving.serving_tip().is_ok(), self.serving.height());
        let fetched_bytes = self.staging.fetched_bytes();
        let behind = (!ready).then_some(Behind {
            blocks,
            height,
            fetched_bytes,
        });
        let (mut stall, now) = (self.stall.lock(), self.serving.now());
        stall.handle_read(now, tally_ledger::bytes_read());
        let has_stalled = stall.handle_look(now, behind);
        let stall = has_stalled.then(|| {
            format!(
                "this mirror is not serving, and has made no progress for over {STALLED_AFTER:?}: \
                 check the replicas, its links to them, its disk, and that it is not revoked"
            )
        });
        metrics::gauge(
            "mirror_blocks_behind",
            "Blocks that a replica has and this mirror lacks",
        )
        .set(blocks as i64);
        let state = match (ready, blocks) {
            (true, _) => "serving",
            (false, 0) => "no replica",
            (false, _) => "catching up",
        };
        NodeStatus {
            ready,
            state: state.to_owned(),
            height: Some(height),
            alarm: stall.or(archive.latest_damage()),
            details: serde_json::json!({
                "follows": source,
                "blocks_behind": blocks,
                "checkpoint_bytes_fetched": fetched_bytes,
            }),
            ..NodeStatus::default()
        }
    }
}
