//! Going on after a restore that lost blocks, and the record of revocations that makes that safe.

mod backups;
mod beginning;
pub(crate) mod disks;
mod key_sets;
mod lost_charters;
mod old_blocks;
mod rivals;

use std::{collections::BTreeSet, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tally_api::{
    charter_bytes,
    pb::{Disk, Loss},
};
use tally_node::Peer;
use tally_protocol::{
    Change, Directive, FIRST_VERSION, Grant, PublicKey, RELEASE, Register, RegisteredKey,
};
use tally_recovery::{Head, Phase, Plan, Reports, named_by, plan, time_of_loss};
use tally_register::last_lifts;
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::sleep;

use self::backups::Backups;
pub(crate) use self::disks::restore_client;
pub use self::disks::running_chain;
pub(crate) use self::rivals::Rival;
use crate::{
    Operator, controls::holds, directives::upgrade_after, leaps::ResumesLeap, notary::Reading,
    retry,
};

const RECORD: &str = "directives.json";
/// Outlasts the loading of a large checkpoint, the replay of the log after it, and an election.
pub(crate) const START_TIMEOUT: std::time::Duration = RESTART.saturating_mul(30);
/// A network that runs gives the notary a tip or two in this time.
const SIGN_OF_LIFE: std::time::Duration = SLOWEST_ANSWER;

/// What a chain must show, whichever of its blocks are lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    revoked: BTreeSet<PublicKey>,
    restored_ms: u64,
    /// Names the last stop of the replicas that this folder has asked for.
    #[serde(default)]
    stopped_ms: u64,
    /// A resume has let the replicas go on, and has steps left that need them to serve.
    #[serde(default)]
    is_resuming: bool,
    /// The old blocks that it gives up.
    #[serde(default)]
    given_up: Vec<Range<u64>>,
}

/// What the operator lets a resume go on without.
#[derive(Clone, Copy, Default)]
pub struct Waived {
    /// And any sign of a loss.
    pub notary: bool,
    /// Those that are newer than the disks.
    pub backups: bool,
    /// Those that no disk has.
    pub old_blocks: bool,
}

impl Waived {
    pub const FORCED: Self = Self {
        notary: true,
        backups: false,
        old_blocks: false,
    };
}

pub struct Resumed {
    pub revoked: BTreeSet<PublicKey>,
    /// Those whose disks were of another history, and are rebuilt from the others.
    pub replaced: Vec<Peer>,
}

impl Operator {
    /// Remembers revocations that are in no amendment yet.
    pub(crate) fn record_revoked(&self, keys: impl IntoIterator<Item = PublicKey>) -> Result<()> {
        self.amend(|record| record.revoked.extend(keys)).map(drop)
    }

    /// A replica whose folder went back to before its new keys runs, and yet cannot be asked.
    async fn ask_every_replica(&self) -> Result<Reports> {
        let asked = disks::ask_every_member(self.folder()).await;
        if asked.is_err() {
            self.finish_folder_of_cut_off_move()?;
            let (reports, retirements) = (self.reports().await, self.retirements());
            let is_member = |node| {
                (retirements.charter.replicas.iter()).any(|it| Peer::replica(it.index) == node)
            };
            let mut shut_out = reports.iter().filter(|it| retirements.shut_out(it));
            if let Some(replica) = shut_out.find_map(|it| is_member(it.node).then_some(it.node)) {
                bail!(
                    "{replica} runs with a retired certificate: leave its data as it is, give it \
                     its newest keys and certificate, and run this again"
                );
            }
        }
        asked
    }

    /// Has the replicas go on to a new chain, which records the loss, has every amendment that the
    /// notary, an observer or this folder holds, and revokes `others`. Returns once they serve. Unless
    /// the notary is `waived`, they must be waiting for this, and it must answer.
    pub async fn resume_after_loss(&self, others: &[PublicKey], waived: Waived) -> Result<Resumed> {
        let charter = self.keyring().keys();
        let is_unstoppable = |key: &PublicKey| {
            [self.genesis().authority(), charter.issuer].contains(key)
                || charter.replica_keys.contains(key)
        };
        ensure!(
            !others.iter().any(is_unstoppable),
            "a key of genesis or the charter cannot be revoked, so nothing was done: see `tally \
             credential replace`"
        );
        (self.authority()).context("a resume needs the operator's folder, so nothing was done")?;
        let resume = async || self.resume_once(others, waived).await;
        let replaced = self.among_rivals(resume).await?;
        let mut given_up = self.read_file::<Record>(RECORD)?.given_up;
        if waived.old_blocks {
            given_up.extend(old_blocks::lost_once_running(self.folder()).await?);
        }
        old_blocks::give_up(self.folder(), &given_up).await?;
        self.finish_resume(others, replaced).await
    }

    /// Returns a bit for each replica whose disk it has replaced.
    async fn resume_once(&self, others: &[PublicKey], waived: Waived) -> Result<u32> {
        let (folder, is_forced) = (self.folder(), waived.notary);
        let disks = self.ask_every_replica().await?;
        for (replica, disk) in disks::describe_members(folder).await {
            ensure!(
                disk.is_none_or(|it| it.release >= RELEASE.into()),
                "replica-{replica} runs an older program: restart it with this one first"
            );
        }
        self.found_first_notary(&disks).await?;
        if !is_forced {
            (self.read_founded_notary().await).context(
                "nothing was done. Bring the notary back, or give --force to go on without it",
            )?;
        }
        if !is_forced && !self.is_resume_needed().await {
            ensure!(
                self.has_unfinished_resume()?,
                "no replica is waiting after a loss of blocks, so nothing was done. If blocks are \
                 lost all the same, give --force"
            );
            return Ok(0);
        }
        // Disks that do not fit together are refused before any replica is stopped.
        let disks = self.ask_every_replica().await?;
        let backups = match waived.backups {
            true => None,
            false => Some(Backups::of(self, &disks, is_forced).await?),
        };
        let holdings = disks::holdings(folder, &disks).await?;
        let first_plan = plan(&holdings)?;
        (backups.iter()).try_for_each(|it| it.check_none_is_lost(first_plan, &holdings))?;
        let given_up = old_blocks::lost(&holdings, waived.old_blocks)?;
        // The stop restarts the replicas, and an observer may be slow to call them again.
        let observed = self.observed().await?;
        self.learn_from_gateways().await?;
        self.learn_from_notary(is_forced).await?;

        self.spend_first_start()?;
        // A log may have brought a newer list of members.
        let disks = self.ask_every_replica().await?;
        let stop = self.next_loss(&disks, None, others)?;
        let stopped_ms = stop.time_ms;
        self.amend(|record| record.stopped_ms = stopped_ms)?;
        let disks = disks::stop(folder, stop).await?;
        let notary = match self.read_founded_notary().await {
            Err(_) if is_forced => {
                // The observers call again meanwhile.
                sleep(SIGN_OF_LIFE).await;
                None
            }
            first => Some(self.check_nobody_serves(first?.head).await?),
        };
        let head = notary.as_ref().and_then(|it| it.head);
        let mut remembered = self.remembered(is_forced).await?;
        (remembered.settled).extend([observed, self.observed().await?].concat());
        let holdings = disks::holdings(folder, &disks).await?;
        let Plan { replaced, height } = plan(&holdings).context("the replicas have stopped")?;
        let kept = || holdings.iter().filter(|it| replaced & 1 << it.replica == 0);
        self.end_old_keys_by(height, kept())?;
        let mut loss = Loss {
            replaced,
            stopped_ms,
            height,
            is_forced: true,
            ..self.next_loss(&disks, head, others)?
        };
        if let Some(notary) = notary {
            loss.is_forced = !(notary.claim(loss.time_ms, is_forced).await)
                .context("the replicas have stopped, so run this again")?;
        }
        self.amend(|record| (record.is_resuming, record.given_up) = (true, given_up))?;
        disks::announce(folder, &loss).await?;

        let (time_ms, revoked) = (loss.time_ms, self.recorded_as_revoked()?);
        let controls = self.read_key_record()?.controls;
        let leap = ResumesLeap::past(head);
        let needed = async || {
            let shown = self.read_chain().await;
            // A leader that waits for its first rulebook takes nothing before that. A lost charter's
            // amendment comes only once the charter below has taken effect.
            let lost = self.lost_amendments(&remembered).await?;
            if !lost.is_empty() {
                return Ok(lost.iter().map(|it| it.to_directive()).collect());
            }
            if shown
                .is_ok_and(|it| it.tip.restored_ms >= time_ms && it.revoked.is_superset(&revoked))
            {
                return Ok(Vec::new());
            }
            if let Some(leap) = leap.lacking(self).await? {
                return Ok(vec![leap.to_directive()]);
            }
            // A header of version 1 has no place for the loss.
            let disks = disks::describe_members(folder).await.into_iter();
            let newest = disks
                .filter_map(|(_, disk)| disk)
                .max_by_key(|disk| disk.height);
            let is_first = |disk: &Disk| disk.version == u32::from(FIRST_VERSION);
            let upgrade = newest.filter(is_first).map(|it| upgrade_after(it.height));
            let revocations = revoked.iter().copied().map(Directive::Revoke);
            let all = upgrade
                .into_iter()
                .chain(revocations)
                .chain(
                    self.keyring()
                        .charter()
                        .map(|it| it.to_directive().directive),
                )
                .chain(
                    controls
                        .iter()
                        .map(|&(serial, control)| Directive::Control { serial, control }),
                );
            // The replicas serve once the loss is recorded, so that comes last.
            let all = all.chain([Directive::Restored { time_ms }]);
            all.map(|it| self.sign(it)).collect()
        };
        self.order_signed("loss", START_TIMEOUT, needed).await?;
        Ok(replaced)
    }

    /// Allows replicas that have just started a little time to find out.
    async fn is_resume_needed(&self) -> bool {
        let judge = async || {
            let disks = disks::ask_members(self.folder()).await;
            let runs = disks.any(|it| it.phase == Phase::Running && disks.vouch_for(it.chain));
            ensure!(runs || disks.need_resume());
            Ok(disks.need_resume())
        };
        retry(RESTART, HICCUP, judge).await.unwrap_or(false)
    }

    /// These replicas have stopped, so a newer tip than that of `head` is from a copy of them. The
    /// claim of the next chain would stop that copy, which may be the real network.
    async fn check_nobody_serves(&self, head: Option<Head>) -> Result<Reading> {
        sleep(SIGN_OF_LIFE).await;
        let again = self.read_founded_notary().await?;
        ensure!(
            again.head.map(|it| it.tip) == head.map(|it| it.tip),
            "another copy of this network is serving, and uses the same notary, so these replicas \
             stay stopped. Stop that copy, or give these a notary of their own, and run this again"
        );
        Ok(again)
    }

    /// Until it is finished, the notary may lack what it has ordered.
    pub fn has_unfinished_resume(&self) -> Result<bool> {
        Ok(self.read_file::<Record>(RECORD)?.is_resuming)
    }

    async fn finish_resume(&self, others: &[PublicKey], replaced: u32) -> Result<Resumed> {
        self.share_charter()?;
        self.write_client_file()?;
        self.lift_again().await?;
        // The notary lacks whatever this has ordered outside an amendment.
        self.open_register().await?;
        for key in others {
            self.revoke(*key).await?;
        }
        self.amend(|record| (record.is_resuming, record.given_up) = Default::default())?;
        let register = self.known_register()?;
        let is_revoked_gateway =
            |it: &RegisteredKey| it.grant == Grant::Gateway && others.contains(&it.key);
        if register.keys().iter().any(is_revoked_gateway) {
            self.write_client_file()?;
            self.publish().await.context(
                "the replicas serve again, but wallets have not been told of the revoked gateway: run \
                 `tally credential publish`",
            )?;
        }
        let revoked = register.revoked().clone();
        let replaced = named_by(replaced).map(Peer::replica).collect();
        Ok(Resumed { revoked, replaced })
    }

    /// A register's opening names only the controls that restrict, and once it has taken any control
    /// it ignores the numbered ones. So this lifts again what a lost numbered control had lifted.
    async fn lift_again(&self) -> Result<()> {
        let mut numbered = self.read_key_record()?.controls;
        if numbered.is_empty() {
            return Ok(());
        }
        numbered.sort_by_key(|it| it.0);
        let numbered = Vec::from_iter(numbered.into_iter().map(|it| it.1));
        // The register that a command sees is made of amendments alone.
        let rules = self.rules(&[]).await?;
        let draft = |register: &Register| {
            let lifts = last_lifts(register, &numbered).into_iter();
            let lacking = lifts.filter(|it| !holds(&rules, *it));
            Ok(lacking.map(Change::Control).collect())
        };
        self.amend_register("control", draft).await.map(drop)
    }

    /// Later than any that the disks, the notary or this folder know of.
    fn next_loss(&self, disks: &Reports, head: Option<Head>, others: &[PublicKey]) -> Result<Loss> {
        let last = self.read_file::<Record>(RECORD)?.restored_ms;
        ensure!(
            last < u64::MAX / 2,
            "{RECORD} is damaged: {last} is no date"
        );
        self.record_revoked(others.iter().copied())?;
        let record = self.amend(|record| {
            let earliest = disks.next_loss_ms(head).max(record.restored_ms + 1);
            record.restored_ms = time_of_loss(tally_timing::unix_ms(), earliest, rand::random());
        })?;
        Ok(Loss {
            time_ms: record.restored_ms,
            revoked: record.revoked.iter().flat_map(|key| key.0).collect(),
            members: disks.0.keys().map(|replica| 1 << replica).sum(),
            charter: charter_bytes(self.keyring()),
            ..Loss::default()
        })
    }

    pub(crate) fn recorded_as_revoked(&self) -> Result<BTreeSet<PublicKey>> {
        Ok(self.read_file::<Record>(RECORD)?.revoked)
    }

    fn amend(&self, change: impl FnOnce(&mut Record)) -> Result<Record> {
        self.amend_file(RECORD, |record: &mut Record| {
            change(record);
            record.clone()
        })
    }
}
