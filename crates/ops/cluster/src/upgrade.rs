//! Opening the register, importing this folder into it, and raising its least release.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tally_node::{FirstStart, Role, amendments};
use tally_protocol::{
    Amendment, Change, Drafted, OLDEST_SERVER_RELEASE, PublicKey, RELEASE, Register,
};

use crate::{NodeReport, Operator};

impl Operator {
    /// Has the replicas of a network that has not begun open its register by themselves.
    pub(crate) fn write_opening(&self) -> Result<()> {
        let mut changes = self.import_into(&mut Register::default())?;
        // A load test certifies a key for each of up to millions of simulated phones.
        if !self.genesis().parameters().allow_timer_proofs {
            changes.push(Change::RequireRegistration);
        }
        let opening = Amendment {
            drafted: Drafted {
                random: rand::random(),
                ..Drafted::default()
            },
            ..Amendment::opening(changes)
        };
        let opening = [opening.sign(&self.genesis().network(), &self.authority()?)];
        let replicas = self
            .layout()
            .of(Role::Replica)
            .map(|it| self.folder_of(it.node));
        let mut folders = replicas.chain([self.folder().path().to_owned()]);
        folders.try_for_each(|it| amendments::write(&it.join(amendments::OPENING), &opening))
    }

    /// Whether `tally init` made the network here, and nothing shows that it has run since.
    pub fn seems_unstarted(&self) -> Result<bool> {
        let leave = FirstStart::of(self.folder());
        let is_new = |replica| {
            let folder = self.folder_of(replica);
            leave.is_granted(replica)
                && folder.join(amendments::OPENING).exists()
                && !folder.join("data").exists()
        };
        Ok(!self.has_register()? && self.layout().of(Role::Replica).all(|it| is_new(it.node)))
    }

    pub(crate) fn is_of_an_earlier_release(&self) -> Result<bool> {
        Ok(!self.has_register()?
            && !self
                .folder()
                .path()
                .join(amendments::OPENING)
                .try_exists()?)
    }

    /// Opens the register if need be, and gives it all that only this folder knows.
    pub async fn open_register(&self) -> Result<()> {
        self.snapshot().await?;
        // An import into an open register changes no release, and so need not wait for a rolling upgrade.
        if self.is_of_an_earlier_release()? {
            self.check_releases().await?;
        }
        let mut earlier = Vec::new();
        // The notary keeps only amendments, and a backup may be from before these directives.
        if self.cached_register()?.keys().is_empty() {
            self.record_revoked(self.revoked().await?.1)?;
            earlier.extend(
                self.controls_in_force()
                    .await?
                    .into_iter()
                    .map(Change::EarlierControl),
            );
            earlier.extend(self.charter_in_force().await?.map(Change::Charter));
            // This may overtake the replicas' own order of a new network's first amendment.
            let own = amendments::read(&self.folder().path().join(amendments::OPENING))?;
            let own = own.iter().flat_map(|it| &it.changes);
            earlier.extend(
                own.filter(|it| **it == Change::RequireRegistration)
                    .cloned(),
            );
        }
        let draft = |register: &Register| {
            let mut imports = self.import_into(&mut register.clone())?;
            if register.keys().is_empty() {
                imports.extend(earlier.iter().cloned());
            }
            Ok(match register.is_open() {
                true => imports,
                false => Amendment::opening(imports).changes,
            })
        };
        self.amend_register("import", draft).await.map(drop)
    }

    /// Ends the upgrade. Older programs are shut out for good, and a key that no copy has imported
    /// stops proving until one does.
    pub async fn finish_upgrade(&self) -> Result<()> {
        // Nothing lowers the release again, so every refusal comes before it is raised.
        let register = self.snapshot().await?.register;
        if !register.requires_registration() {
            self.check_all_imported(&register, &self.reports().await)?;
        }
        self.raise_least_release().await?;
        let draft = |register: &Register| {
            let is_due = !register.requires_registration();
            Ok(Vec::from_iter(
                is_due.then_some(Change::RequireRegistration),
            ))
        };
        self.amend_register("upgrade", draft).await.map(drop)
    }

    /// Every node must first be seen to run this program, or be named as stopped.
    pub async fn raise_least_release(&self) -> Result<()> {
        let register = self.snapshot().await?.register;
        self.mend_rulebook().await?;
        // A new network's replicas are about to open theirs at this release.
        if !register.is_open() || register.least_release() >= RELEASE {
            return Ok(());
        }
        // The snapshot may have brought nodes that another copy of the folder has issued.
        let mut operator = self.clone();
        operator.go_on_as(Self::open(self.folder().path())?);
        for report in operator.check_releases().await? {
            operator.check_is_heard(&report)?;
        }
        let draft = |register: &Register| {
            let is_below = register.least_release() < RELEASE;
            Ok(Vec::from_iter(
                is_below.then_some(Change::LeastRelease(RELEASE)),
            ))
        };
        self.amend_register("upgrade", draft).await.map(drop)
    }

    fn check_all_imported(&self, register: &Register, reports: &[NodeReport]) -> Result<()> {
        self.check_lists_every_node()?;
        for NodeReport { node, status, .. } in reports {
            let keys = BTreeSet::<PublicKey>::deserialize(&status.details["prover_keys"]);
            for key in keys.unwrap_or_default() {
                ensure!(
                    register.is_registered(&key) || register.is_revoked(&key),
                    "a prover serves {node} with the key {key}, which is not registered: run \
                     `tally upgrade` in the copy of this folder that issued it, or revoke it \
                     with --issued-elsewhere"
                );
            }
        }
        Ok(())
    }

    /// As far as this folder has seen. One that has seen no register says nothing.
    pub fn admits_release_5(&self) -> Result<bool> {
        Ok(self.has_register()? && !self.cached_register()?.is_past_release_5())
    }

    /// Fails if a node runs a program that the register, as this folder last saw it, shuts out.
    pub fn check_none_is_shut_out(&self, reports: &[NodeReport]) -> Result<()> {
        let least = self.cached_register()?.least_release();
        for NodeReport { node, status, .. } in reports.iter().filter(|it| it.has_answered()) {
            ensure!(
                status.release >= OLDEST_SERVER_RELEASE,
                "{node} runs an older program than 0.{OLDEST_SERVER_RELEASE}.0, which cannot run beside \
                 this one. Upgrade to that release first, or stop every node and start them all with this one"
            );
            ensure!(
                status.release >= least,
                "{node} runs an older program, which the network refuses: restart it with this one"
            );
        }
        Ok(())
    }

    fn check_is_heard(&self, report: &NodeReport) -> Result<()> {
        let node = report.node;
        ensure!(
            report.has_answered() || self.leaves_out(node),
            "{node} does not answer, and must first be seen to run this program. If it is \
             stopped, give --without {node}"
        );
        Ok(())
    }

    /// Asks every node, and fails if one is older or a replica may be.
    async fn check_releases(&self) -> Result<Vec<NodeReport>> {
        // An older replica would part from the others, so a name excuses only its silence.
        let reports = self.clone().without(Vec::new()).reports().await;
        let mut silent_replicas = 0;
        for report in &reports {
            let (node, is_replica) = (report.node, report.node.role == Role::Replica);
            if !report.has_answered() && is_replica {
                self.check_is_heard(report)?;
                silent_replicas += 1;
            } else if report.has_answered() && (is_replica || !self.leaves_out(node)) {
                check_release(report).context("restart every server with this program first")?;
            }
        }
        ensure!(
            2 * silent_replicas < self.layout().of(Role::Replica).count(),
            "most replicas must first be seen to run this program: name fewer by --without"
        );
        Ok(reports)
    }
}

fn check_release(NodeReport { node, status, .. }: &NodeReport) -> Result<()> {
    ensure!(status.release >= RELEASE, "{node} runs an older program");
    // Only the dispatchers know the provers that share a folder, such as a scaler's.
    let older = &status.details["older_prover"];
    ensure!(
        older.is_null(),
        "the prover {older} at {node} runs an older program"
    );
    Ok(())
}
