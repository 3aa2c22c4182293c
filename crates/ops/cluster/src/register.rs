//! Reading and amending the ledger's register, and the folder's cache of it.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tally_api::pb::{GetRegisterRequest, RegisterHistory, authority_client::AuthorityClient};
use tally_node::{Role, amendments};
use tally_protocol::{Change, Register, SignedAmendment, decode, encode};
use tally_register::{
    Clerk, Remembered, Snapshot, Step,
    notary::{self, Record},
};
use tally_timing::{HICCUP, STALL};
use tokio::time::timeout;
use tonic::Code;

use crate::{
    Operator,
    directives::{ORDER_TIMEOUT, READ_TIMEOUT},
    retry,
};

/// What a command's own amendment does about those that the ledger has lost.
#[derive(Clone, Copy, PartialEq)]
enum Lost {
    GoFirst,
    Wait,
}

impl Operator {
    fn cache_path(&self) -> PathBuf {
        self.folder().path().join(amendments::SEEN)
    }

    fn cached_amendments(&self) -> Result<Vec<SignedAmendment>> {
        amendments::read(&self.cache_path())
    }

    /// The register as this folder last saw it.
    pub(crate) fn cached_register(&self) -> Result<Register> {
        let mut register = Register::default();
        for amendment in self.cached_amendments()? {
            // The last may be of lost blocks.
            _ = register.amend(self.genesis(), &amendment, 0);
        }
        Ok(register)
    }

    /// The same, with what this folder has yet to import. It is all that a command has to go by while
    /// the ledger is down.
    pub fn known_register(&self) -> Result<Register> {
        self.with_imports(self.cached_register()?)
    }

    /// Asks the ledger, and waits out an election.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.keep_trying(READ_TIMEOUT, async || self.read_snapshot().await)
            .await
    }

    /// For an order that must not fail because the ledger is down for a moment.
    pub(crate) async fn wait_for_ledger(&self, what: &str) -> Result<()> {
        if self.folder().config.role == Role::Officer {
            // They drop a revoked key's connections without a word.
            let served = self
                .keep_trying(READ_TIMEOUT, async || self.read_served().await)
                .await;
            return served.ok().context(
                "no replica answers this officer, so nothing was done. If the network runs, this key \
                 is revoked, or the TLS authority has been replaced",
            );
        }
        let served = self
            .keep_trying(ORDER_TIMEOUT, async || self.read_served().await)
            .await;
        served.with_context(|| format!("the {what} is not confirmed, and is safe to repeat"))?;
        self.check_is_upgraded()
    }

    /// Call it after a snapshot.
    pub(crate) fn check_is_upgraded(&self) -> Result<()> {
        ensure!(
            !self.is_of_an_earlier_release()?,
            "nothing was done, since the network's data is still of release 0.4.0 or earlier. Start \
             every server with this program, and run `tally upgrade`"
        );
        Ok(())
    }

    /// Brings the cache up to a replica that serves. One that has just been emptied would pass for a
    /// replica of a network whose register is not open.
    pub(crate) async fn read_served(&self) -> Result<()> {
        // A new network serves for a few blocks before its replicas have opened it.
        let least = u64::from(!self.is_of_an_earlier_release()?);
        let served = self.read_rules(&[]).await?.revision.max(least);
        let shown = self.read_snapshot().await?.register.revision();
        ensure!(
            shown.number >= served,
            "only a replica that is behind has shown the register"
        );
        Ok(())
    }

    pub async fn read_snapshot(&self) -> Result<Snapshot> {
        let cached = self.cached_register()?;
        let ask = async |channel| {
            let known = encode(&cached.revision()).into();
            let mut replica = AuthorityClient::new(channel).max_decoding_message_size(usize::MAX);
            match replica.get_register(GetRegisterRequest { known }).await {
                // A replica of release 0.4.0.
                Err(status) if status.code() == Code::Unimplemented => Ok(Snapshot::default()),
                history => self.check_history(&cached, history?.into_inner()),
            }
        };
        // A stolen replica can lie about anything but the length of its history.
        let rank = |it: &Snapshot| {
            (
                it.register.history().len(),
                it.is_serving,
                it.lost.len(),
                it.height,
            )
        };
        let snapshot = self.ask_replicas(ask, rank).await?;
        if snapshot.height > 0 {
            // `--never-ran` may have been a mistake. A folder that cannot be written reads on.
            _ = self.spend_first_start();
        }
        if snapshot.register.revision() != cached.revision() {
            self.remember(&snapshot.register)?;
        }
        Ok(snapshot)
    }

    /// Each amendment is signed and names the one before it, so a replica can only leave out the last.
    fn check_history(&self, cached: &Register, history: RegisterHistory) -> Result<Snapshot> {
        let mut register = match history.revision == history.amendments.len() as u64 {
            true => Register::default(),
            false => cached.clone(),
        };
        let check = |bytes: &Bytes| {
            let amendment: SignedAmendment = decode("amendment", bytes)?;
            ensure!(
                amendment.is_within_powers()
                    && amendment.to_directive().is_issued_by(self.genesis()),
                "a replica shows an amendment that is not signed"
            );
            Ok(amendment)
        };
        for bytes in &history.amendments {
            register.amend(self.genesis(), &check(bytes)?, 0)?;
        }
        Ok(Snapshot {
            register,
            notarized: history.notarized,
            lost: history.lost.iter().map(check).collect::<Result<_>>()?,
            is_serving: history.is_serving,
            height: history.height,
            chain: history.restored_ms,
            time_ms: history.time_ms,
            clock_ms: history.clock_ms,
        })
    }

    /// The list of nodes comes first, so that a command which is cut off reads the news again.
    fn remember(&self, register: &Register) -> Result<()> {
        if let Some(charter) = register.charter() {
            self.keyring().adopt(charter)?;
            self.folder().save_charter()?;
        }
        let _lock = self.lock()?;
        let cached = self.cached_amendments()?;
        let shared = (register.history().iter().zip(&cached)).take_while(|(a, b)| a == b);
        if let news @ [_, ..] = &register.history()[shared.count()..] {
            self.save_layout(|layout| {
                news.iter()
                    .for_each(|it| layout.follow_changes(&it.changes))
            })?;
            amendments::write(
                &self.cache_path(),
                &Remembered::after_seeing(register, &cached),
            )?;
        }
        Ok(())
    }

    pub(crate) fn clerk(&self) -> Result<Clerk> {
        let (key, officer) = match self.folder().config.role {
            Role::Officer => (
                self.folder().signing_key()?,
                Some(self.folder().credential()?),
            ),
            _ => (self.authority()?, None),
        };
        Ok(Clerk::new(self.genesis().clone(), key, officer))
    }

    /// Whether the register is open, or was before a loss of blocks. Call it after a snapshot.
    pub(crate) fn has_register(&self) -> Result<bool> {
        Ok(self.cache_path().try_exists()?)
    }

    /// Makes the changes that `draft` decides, and returns a height at which they hold. `draft` runs
    /// again whenever another command gets there first.
    pub(crate) async fn amend_register(
        &self,
        what: &str,
        draft: impl Fn(&Register) -> Result<Vec<Change>>,
    ) -> Result<u64> {
        self.order_amendment(what, Lost::GoFirst, draft).await
    }

    /// The same for a control or a revocation. Lost amendments may have to wait for the notary, and
    /// must not hold it up. None of them can overrule it.
    pub(crate) async fn amend_register_at_once(
        &self,
        what: &str,
        draft: impl Fn(&Register) -> Result<Vec<Change>>,
    ) -> Result<u64> {
        let height = self.order_amendment(what, Lost::Wait, draft).await?;
        self.try_to_order_the_lost().await;
        Ok(height)
    }

    /// Whatever is left stays remembered, for the next command.
    pub(crate) async fn try_to_order_the_lost(&self) {
        let nothing = |_: &Register| Ok(Vec::new());
        _ = timeout(2 * STALL, self.amend_register("change", nothing)).await;
    }

    async fn order_amendment(
        &self,
        what: &str,
        lost: Lost,
        draft: impl Fn(&Register) -> Result<Vec<Change>>,
    ) -> Result<u64> {
        let (clerk, height, refusal) = (Mutex::new(self.clerk()?), Mutex::new(0), Mutex::new(None));
        let has_ordered = Mutex::new(false);
        let needed = async || {
            let snapshot = self.read_snapshot().await?;
            *height.lock() = snapshot.height;
            let mut remembered = Remembered::default();
            if lost == Lost::GoFirst {
                remembered.settled = [self.cached_amendments()?, snapshot.lost.clone()].concat();
            }
            let mut clerk = clerk.lock();
            let amendments = match clerk.next_step(&snapshot, &remembered) {
                Step::Wait => bail!("the replicas do not serve"),
                Step::Order(amendments) => amendments,
                Step::Done => Vec::new(),
                Step::Draft => match draft(&snapshot.register) {
                    Ok(changes) if !changes.is_empty() => {
                        vec![clerk.draft(&snapshot, changes, rand::random())]
                    }
                    nothing => {
                        *refusal.lock() = nothing.err();
                        Vec::new()
                    }
                },
            };
            *has_ordered.lock() |= !amendments.is_empty();
            Ok(Vec::from_iter(
                amendments.iter().map(SignedAmendment::to_directive),
            ))
        };
        self.order_signed(what, ORDER_TIMEOUT, needed).await?;
        refusal.into_inner().map_or(Ok(()), Err)?;
        if has_ordered.into_inner() {
            self.wait_for_notary().await;
        }
        Ok(height.into_inner())
    }

    /// What the ledger holds is in force either way, so this only says if the notary lacks it.
    pub(crate) async fn wait_for_notary(&self) {
        let is_notarized = async || {
            let snapshot = self.read_snapshot().await?;
            let is_newest = snapshot.register.revision() == self.cached_register()?.revision();
            ensure!(is_newest && snapshot.is_notarized());
            Ok(())
        };
        if retry(2 * STALL, HICCUP, is_notarized).await.is_err() {
            anstream::eprintln!(
                "This is in force, but not yet witnessed by the notary, so a loss of blocks could \
                 undo it. The replicas tell the notary as soon as it answers."
            );
        }
    }

    /// Every amendment that the notary or this folder holds. If it `is_forced`, the notary may be down.
    /// The notary's other revocations go into this folder's record.
    pub(crate) async fn remembered(&self, is_forced: bool) -> Result<Remembered> {
        let records = match self.notarized("").await {
            Err(_) if is_forced => Vec::new(),
            records => records.context("cannot read the register from the notary")?,
        };
        let records = records.iter().map(|(name, bytes)| (&**name, &**bytes));
        let mut remembered = notary::read(self.genesis(), records.clone());
        remembered.settled.extend(self.cached_amendments()?);
        let changes = Vec::from_iter(remembered.settled.iter().flat_map(|it| &it.changes));
        let bare = notary::bare_revocations(self.genesis(), records.clone().map(|it| it.1));
        self.record_revoked(bare.filter(|key| !changes.contains(&&Change::Revoke(*key))))?;
        let is_settled = |name: &str| Record::of(name) == Some(Record::Settled);
        for (damaged, _) in records.filter(|(name, bytes)| bytes.is_empty() && is_settled(name)) {
            // The name still says which amendment was taken.
            let mut copies = remembered.settled.iter().chain(&remembered.proposed);
            let copy = copies
                .find(|it| Record::Settled.name(it) == damaged)
                .cloned();
            ensure!(
                copy.is_some() || is_forced,
                "the notary's register/{damaged} is damaged: resume from a folder that has seen that \
                 order, or give --force to go on without it"
            );
            remembered.settled.extend(copy);
        }
        Ok(remembered)
    }

    /// Those of `remembered` that the ledger lacks, in the order in which it takes them.
    pub(crate) async fn lost_amendments(
        &self,
        remembered: &Remembered,
    ) -> Result<Vec<SignedAmendment>> {
        let mut register = self.read_snapshot().await?.register;
        // A resume orders its charter in no amendment. Only replicas that serve show it.
        if let Ok(rules) = self.read_rules(&[]).await
            && let Ok(charter) = decode("charter", &rules.charter)
        {
            register.change(self.genesis(), &Change::Charter(charter), 0);
        }
        Ok(remembered.replay(self.genesis(), &self.authority()?, &register))
    }
}
