//! Signing the next charter, and getting it into the chain.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_api::{
    adopt_charter,
    pb::{GetRulesRequest, Rules, authority_client::AuthorityClient},
};
use tally_node::{ClientFile, NodeFolder, Peer, Role};
use tally_protocol::{
    AccountId, Charter, CheckedHeader, Directive, Grant, ListedGateway, PublicKey, SealingKey,
    SignedCharter, decode,
};

use crate::{
    Issued, NodeReport, Operator, Place, controls::ControlRecord, date::date_of_next_charter,
    directives::ORDER_TIMEOUT,
};

const RECORD: &str = "keys.json";
const PUBLIC_HOST: &str = "public-host.json";
/// Older ones are left to the expiry of their certificates.
const FORMER_GATEWAYS: usize = 200;
/// A node that claims a certificate further above the charter is not believed, or a thief could put
/// off its own replacement for ever.
const SPENT_SERIALS: u32 = 16;
/// A record that is further above the charter is damaged. No charter would retire a certificate from it.
const MOST_SPENT_SERIALS: u32 = 1000;
/// A date after the year 2071 must not use up the serials.
const HIGHEST_LEAP: u32 = 3 << 30;

/// What the operator's folder remembers of its own orders.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct KeyRecord {
    /// The highest that a certificate, or a charter that changes something, has been given.
    pub serial: u32,
    /// Certificates from this serial on are the newest TLS authority's.
    pub authority_serial: u32,
    /// Every replica has been seen to read charters and controls, so one that is down does too.
    pub is_upgraded: bool,
    /// The hosts of a `replicas add` that has not ended, and the replicas that it chose for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adding: Option<(Vec<String>, Vec<Peer>)>,
    /// A replica whose move or new keys are not confirmed, and the serial of the charter that was made for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shutting_out: Option<(Peer, u32)>,
    /// Every account that has been the issuer when a replacement began.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub issuers: BTreeSet<AccountId>,
    /// Keys that this folder has revoked, and not just seen revoked.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_here: BTreeSet<PublicKey>,
    /// The pool's key that was in force, and not in this folder, when it last made a new one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_pool_key: Option<SealingKey>,
    /// The replacements in two steps whose first has begun and not ended.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub half_made: BTreeSet<String>,
    /// To be ordered again after a loss of blocks.
    #[serde(flatten)]
    pub controls: ControlRecord,
}

/// Which certificates an operator's folder knows to be refused.
pub(crate) struct Retirements {
    pub charter: Arc<Charter>,
    pub authority_serial: u32,
}

impl Retirements {
    /// Whether that node runs with such a certificate.
    pub fn shut_out(&self, report: &NodeReport) -> bool {
        let (node, serial) = (report.node.to_string(), report.status.certificate);
        let has_one_authority = self.charter.tls_authorities.len() == 1;
        let is_of_another = has_one_authority && serial < self.authority_serial;
        report.has_answered() && (is_of_another || self.charter.has_retired(&node, serial))
    }
}

impl Operator {
    /// Without a readable record, only those that the charter names.
    pub(crate) fn retirements(&self) -> Retirements {
        let record: KeyRecord = self.read_file(RECORD).unwrap_or_default();
        Retirements {
            charter: self.keyring().keys(),
            authority_serial: record.authority_serial,
        }
    }

    pub(crate) fn key_record<T>(&self, change: impl FnOnce(&mut KeyRecord) -> T) -> Result<T> {
        let checked = |record: &mut KeyRecord| record.controls.is_sound().then(|| change(record));
        (self.amend_file(RECORD, checked)?)
            .with_context(|| format!("{RECORD} is damaged: a control's serial is too high"))
    }

    /// The same without the folder's lock, for a caller that holds it.
    pub(crate) fn read_key_record(&self) -> Result<KeyRecord> {
        self.read_file(RECORD)
    }

    pub(crate) fn latest_serial(&self) -> Result<u32> {
        let record = self.read_key_record()?;
        let known = self.keyring().charter_serial();
        ensure!(
            record.serial.saturating_sub(known) <= MOST_SPENT_SERIALS,
            "{RECORD} has serial {}, and this folder's newest charter is {known}: run `tally control \
             show`. If that changes nothing, the file is damaged: set its serial to {known}",
            record.serial
        );
        Ok(record.serial.max(known))
    }

    /// What the directives so far have come to, with which of `accounts` lack a permit.
    pub async fn rules(&self, accounts: &[AccountId]) -> Result<Rules> {
        let read = async || self.read_rules(accounts).await;
        self.keep_trying(ORDER_TIMEOUT / 3, read).await
    }

    pub(crate) async fn read_rules(&self, accounts: &[AccountId]) -> Result<Rules> {
        let request = GetRulesRequest {
            accounts: accounts.iter().flat_map(|it| it.0).collect(),
        };
        let ask = async |channel| {
            let mut replica = AuthorityClient::new(channel).max_decoding_message_size(usize::MAX);
            Ok(replica.get_rules(request.clone()).await?.into_inner())
        };
        let rules = self.ask_replicas(ask, |rules| rules.height).await?;
        adopt_charter(self.keyring(), &rules.charter)?;
        self.folder().save_charter()?;
        self.record_controls(&rules).await?;
        Ok(rules)
    }

    fn charter_in(&self, rules: &Rules) -> Result<Arc<Charter>> {
        Ok(match rules.charter.is_empty() {
            true => self.genesis().first_charter().into(),
            false => decode::<SignedCharter>("charter", &rules.charter)?.charter,
        })
    }

    /// A replica that cannot read a directive would part from the others, and a gateway or a
    /// dispatcher could not follow the chain. `leaving` may be dead, as they are about to be shut out.
    pub async fn check_upgraded(&self, leaving: &[Peer]) -> Result<()> {
        let was_upgraded = self.key_record(|record| record.is_upgraded)?;
        // An older replica can stop sound ones as it parts from them, so a name excuses none.
        let asking_all = self.clone().without(Vec::new());
        let named = (self.layout().of(Role::Replica)).filter(|it| self.leaves_out(it.node));
        for node in named.map(|it| it.node) {
            check_program(&NodeReport::new(node, asking_all.status(node).await))?;
        }
        let mut unseen = 0;
        let reports = self.reports().await;
        self.spend_serials_of(&reports)?;
        for report in reports {
            let node = report.node;
            check_program(&report)?;
            // One that is named may have gone back to an older program since it was seen.
            let is_unknown = !was_upgraded || self.leaves_out(node);
            if !report.has_answered() && node.role == Role::Replica && is_unknown {
                ensure!(
                    was_upgraded || leaving.contains(&node),
                    "{node} does not answer, and must first be seen to run this program. If it is \
                     dead or stolen, replace its keys, move it or remove it"
                );
                unseen += 1;
            }
        }
        // They may run although they are silent here, and a majority of them would attest a chain.
        ensure!(
            2 * unseen < self.layout().of(Role::Replica).count(),
            "most replicas must first be seen to run this program, also if they are to be removed: \
             restart them with it, and name fewer by --without"
        );
        self.key_record(|record| record.is_upgraded |= unseen == 0)
    }

    /// Another copy of the folder may have given a certificate a serial that no charter has yet.
    /// Only a higher one retires it.
    fn spend_serials_of(&self, reports: &[NodeReport]) -> Result<()> {
        let highest = self
            .keyring()
            .charter_serial()
            .saturating_add(SPENT_SERIALS);
        let carried = reports.iter().map(|it| it.status.certificate);
        let carried = carried.filter(|it| *it <= highest).max().unwrap_or(0);
        self.key_record(|record| record.serial = record.serial.max(carried))
    }

    /// An older program does not take up new files, and a certificate from a folder that has missed
    /// a charter may be retired already. Returns every node's status.
    pub(crate) async fn check_can_certify(&self) -> Result<Vec<NodeReport>> {
        let reports = self.catch_up().await?;
        reports.iter().try_for_each(check_program)?;
        Ok(reports)
    }

    /// Orders a charter that `change` makes from the one in force, and returns once it holds. A
    /// command holds its [`Turn`](crate::Turn) meanwhile. `change` runs again if a charter from
    /// another copy of the folder gets there first.
    ///
    /// Each charter gets the very next serial, so the ledger ignores one that was made from any but
    /// the charter in force. Serials that this folder has spent are passed by charters that change
    /// nothing, and so are those that a loss of blocks may have taken.
    pub(crate) async fn amend_charter(
        &self,
        change: impl Fn(&mut Charter) -> Result<()>,
    ) -> Result<()> {
        self.order_charter(false, change).await
    }

    /// The same for a change that retires certificates. Another copy of the folder may have given one
    /// the next serial, and no node need show it, so that serial is passed first.
    pub(crate) async fn amend_charter_to_retire(
        &self,
        change: impl Fn(&mut Charter) -> Result<()>,
    ) -> Result<()> {
        self.order_charter(true, change).await
    }

    async fn order_charter(
        &self,
        retires: bool,
        change: impl Fn(&mut Charter) -> Result<()>,
    ) -> Result<()> {
        let [proposed, passed, ordered]: [Mutex<Option<Arc<Charter>>>; 3] = Default::default();
        let refusal = Mutex::new(None);
        let needed = async || {
            // First, so that the charter of the resume is known before any leap.
            let tip = self.read_chain().await?.tip;
            self.note_date_lag(&tip)?;
            let lowest = self.lowest_serial(&tip)?;
            let rules = self.read_rules(&[]).await?;
            if proposed.lock().is_none() {
                self.check_no_gateway_is_ahead().await?;
            }
            let in_force = self.charter_in(&rules)?;
            let newest = self.keyring().charter_serial();
            ensure!(
                in_force.serial == newest,
                "the ledger lacks charter {newest}: if its block was lost, run `tally backup resume --unnoticed`"
            );
            let settled = ordered.lock().take_if(|it| it.serial <= in_force.serial);
            if settled.is_some_and(|it| it != in_force) {
                self.stand_back().await;
                bail!("another command is changing the charter");
            }
            let time_ms = date_of_next_charter(&in_force, &tip);
            let (mut proposed, mut passed) = (proposed.lock(), passed.lock());
            let must_pass = || -> Result<bool> {
                let mut listed = Charter::clone(&in_force);
                self.list_gateways(&mut listed)?;
                let retires = retires || listed.retired != in_force.retired;
                Ok(lowest > in_force.serial
                    || self.latest_serial()? > in_force.serial
                    || retires && passed.as_ref() != Some(&in_force))
            };
            match &*proposed {
                Some(next) if *next == in_force => return Ok(Vec::new()),
                Some(next) if next.serial == in_force.serial + 1 => {}
                _ if must_pass()? => {
                    let serial = lowest.max(in_force.serial + 1);
                    // Its date tells it from one that another command has ordered.
                    let same = Charter {
                        serial,
                        time_ms,
                        ..Charter::clone(&in_force)
                    };
                    let is_own = |it: &Arc<Charter>| {
                        let time_ms = it.time_ms;
                        **it == Charter {
                            time_ms,
                            ..same.clone()
                        }
                    };
                    let same = passed.take().filter(is_own).unwrap_or_else(|| same.into());
                    *ordered.lock() = Some(same.clone());
                    return Ok(vec![Directive::Charter(passed.insert(same).clone())]);
                }
                _ => match self.next_charter(&in_force, rules.height, time_ms, &change) {
                    Ok(next) => *proposed = Some(next.into()),
                    Err(error) => *refusal.lock() = Some(error),
                },
            }
            ordered.lock().clone_from(&proposed);
            let next = proposed.iter().filter(|_| refusal.lock().is_none());
            Ok(next.map(|it| Directive::Charter(it.clone())).collect())
        };
        self.order("change", ORDER_TIMEOUT, needed).await?;
        refusal.into_inner().map_or(Ok(()), Err)?;
        self.share_charter()?;
        self.write_client_file()
    }

    /// A retirement needs two serials in a row, so two commands could take each other's for ever.
    async fn stand_back(&self) {
        anstream::eprintln!(
            "Another command's change came first. This one waits, and tries again."
        );
        let tries = rand::random_range(1.0..3.0);
        tokio::time::sleep(self.pause_between_tries().mul_f64(tries)).await;
    }

    /// Wallets may hold charters of lost blocks, and ignore any other up to those serials. So after a
    /// loss the serials go on from its date in seconds, which every copy of the folder reads alike.
    /// The resume itself makes no leap, so that a folder which knows a lost charter can still order it.
    fn lowest_serial(&self, tip: &CheckedHeader) -> Result<u32> {
        if self.has_unfinished_resume()? {
            return Ok(0);
        }
        let seconds = tip.restored_ms / 1000;
        Ok(seconds.min(HIGHEST_LEAP.into()) as u32)
    }

    /// `in_force` held at `height`.
    fn next_charter(
        &self,
        in_force: &Charter,
        height: u64,
        time_ms: u64,
        change: impl Fn(&mut Charter) -> Result<()>,
    ) -> Result<Charter> {
        let serial = in_force.serial + 1;
        self.key_record(|record| record.serial = serial)?;
        let mut next = Charter {
            serial,
            time_ms,
            ..in_force.clone()
        };
        next.end_broken_sets(height);
        self.list_gateways(&mut next)?;
        change(&mut next)?;
        next.check_follows(in_force)?;
        Ok(next)
    }

    /// Adds what this folder's register knows. Another copy of it may have listed more.
    fn list_gateways(&self, charter: &mut Charter) -> Result<()> {
        let revoked: BTreeSet<_> = self.recorded_as_revoked()?;
        let issued = self.issued()?;
        let is_gateway = |line: &&Issued| line.grant == Grant::Gateway;
        // `tally init` registers its gateways in a row, and then a prover.
        let in_genesis = issued.iter().take_while(is_gateway).count();
        for (place, line) in issued.iter().filter(is_gateway).enumerate() {
            // Release 447d41e registered no address, and forgot that of a revoked gateway.
            let in_layout = || self.layout().place(line.name.parse().ok()?).ok()?.address();
            let listed = ListedGateway {
                address: line.address.clone().or_else(in_layout).unwrap_or_default(),
                datagram_key: line.datagram_key,
            };
            if revoked.contains(&line.key) {
                if !charter.has_retired(&line.name, 0) {
                    charter.retire(line.name.clone());
                    charter.former_gateways.push(listed);
                }
            } else if (line.address.is_some() || place >= in_genesis)
                && !listed.address.is_empty()
                && !charter.added_gateways.contains(&listed)
            {
                charter.added_gateways.push(listed);
            }
        }
        let former = &mut charter.former_gateways;
        charter.added_gateways.retain(|it| !former.contains(it));
        former.drain(..former.len().saturating_sub(FORMER_GATEWAYS));
        Ok(())
    }

    /// Tells wallets of the gateways that have been issued or revoked.
    pub async fn publish(&self) -> Result<()> {
        self.check_upgraded(&[]).await?;
        self.rules(&[]).await?;
        self.amend_charter(|_| Ok(())).await
    }

    /// For wallets that are yet to be made.
    pub fn write_client_file(&self) -> Result<()> {
        let mut file = self.client_file();
        if let Some(host) = self.read_file::<Option<String>>(PUBLIC_HOST)? {
            let gateways = self.layout().of(Role::Gateway).map(|it| it.on_host(&host));
            let gateways: Vec<_> = gateways.collect::<Result<_>>()?;
            file.gateways = gateways.iter().filter_map(Place::address).collect();
        }
        file.write(&self.network_dir().join(ClientFile::FILE_NAME))
    }

    /// Has `client.json` name `host`, if there is one, in place of the gateways' own hosts.
    pub fn set_public_host(&self, host: Option<&str>) -> Result<()> {
        self.amend_file(PUBLIC_HOST, |it| *it = host.map(str::to_owned))?;
        self.write_client_file()
    }

    /// Gives the newest charter to every node's folder beside the operator's. A node that is rebuilt
    /// from one must find the replicas where they now are.
    pub(crate) fn share_charter(&self) -> Result<()> {
        let folders = self.key_holders()?.into_iter().map(|it| self.folder_of(it));
        (folders.filter(|it| it.exists()))
            .try_for_each(|it| NodeFolder::write_charter(&it, self.keyring()))
    }
}

fn check_program(report: &NodeReport) -> Result<()> {
    let node = report.node;
    let remedy = match node.role {
        Role::Replica => "stop it or cut it off".to_owned(),
        _ => format!("give --without {node}"),
    };
    ensure!(
        !report.has_answered() || report.status.directives >= Directive::KINDS,
        "{node} runs an older program: restart every node with this one first. If it is stolen, {remedy}"
    );
    Ok(())
}
