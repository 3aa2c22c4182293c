//! Signing the next charter, and getting it into the chain.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_api::{
    adopt_charter,
    pb::{GetRulesRequest, Rules, authority_client::AuthorityClient},
};
use tally_node::{ClientFile, NodeFolder, Peer, Role};
use tally_protocol::{
    AccountId, Change, Charter, CheckedHeader, Control, Directive, ListedGateway, Register,
    RegisteredKey, SealingKey, SignedCharter, decode,
};

use crate::{
    NodeReport, Operator, Place, date::date_of_next_charter, directives::ORDER_TIMEOUT,
    layout::has_left,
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
    /// The hosts of a `replicas add` that has not ended, and the replicas that it chose for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adding: Option<(Vec<String>, Vec<Peer>)>,
    /// A replica whose move or new keys are not confirmed, and the serial of the charter that was made for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shutting_out: Option<(Peer, u32)>,
    /// Every account that has been the issuer when a replacement began.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub issuers: BTreeSet<AccountId>,
    /// The pool's key that was in force, and not in this folder, when it last made a new one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_pool_key: Option<SealingKey>,
    /// The replacements in two steps whose first has begun and not ended.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub half_made: BTreeSet<String>,
    /// Those from before the register was opened, after their serials. A resume orders them again.
    pub controls: Vec<(u64, Control)>,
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

    /// Prints a line for each running node whose certificate is retired.
    pub async fn name_shut_out(&self) {
        let (reports, retirements) = (self.reports().await, self.retirements());
        for NodeReport { node, .. } in reports.iter().filter(|it| retirements.shut_out(it)) {
            anstream::println!(
                "{node} runs with a retired certificate, and is shut out. Run `tally credential \
                 renew {node}`, and copy its folder over the running one."
            );
        }
    }

    pub(crate) fn key_record<T>(&self, change: impl FnOnce(&mut KeyRecord) -> T) -> Result<T> {
        self.amend_file(RECORD, change)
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
        Ok(rules)
    }

    pub(crate) async fn charter_in_force(&self) -> Result<Option<SignedCharter>> {
        let charter = self.rules(&[]).await?.charter;
        Ok((!charter.is_empty())
            .then(|| decode("charter", &charter))
            .transpose()?)
    }

    /// Learns what the next charter must be made from, and fails if the ledger does not serve.
    pub(crate) async fn prepare_to_amend(&self) -> Result<()> {
        self.rules(&[]).await?;
        let reports = self.catch_up().await?;
        self.check_is_upgraded()?;
        self.spend_serials_of(&reports)
    }

    fn charter_in(&self, rules: &Rules) -> Result<Arc<Charter>> {
        Ok(match rules.charter.is_empty() {
            true => self.genesis().first_charter().into(),
            false => decode::<SignedCharter>("charter", &rules.charter)?.charter,
        })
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
            // The leap passes one that a resume has gone on without.
            ensure!(
                in_force.serial == newest || newest < lowest && rules.height >= tip.height,
                "the ledger lacks charter {newest}: if its block was lost, run `tally backup resume --force`"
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
        let signed = async || {
            // Read first, so that the amendment is refused if the charter has changed since.
            let snapshot = self.read_snapshot().await?;
            ensure!(snapshot.register.is_open(), "the register is not open yet");
            let Some(directive) = needed().await?.pop() else {
                return Ok(None);
            };
            let changes = Vec::from_iter(self.sign(directive)?.to_charter().map(Change::Charter));
            let amendment = self.clerk()?.draft(&snapshot, changes, rand::random());
            Ok(Some(amendment.to_directive()))
        };
        self.authority()?;
        self.order_signed("change", ORDER_TIMEOUT, signed).await?;
        refusal.into_inner().map_or(Ok(()), Err)?;
        self.wait_for_notary().await;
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

    /// A node takes up any charter in the folder that it is given, and passes it on to wallets.
    pub async fn check_charter_is_not_lost(&self) -> Result<()> {
        let own = self.keyring().charter_serial();
        if own > 0
            && let Ok(chain) = self.read_chain().await
            && own < self.lowest_serial(&chain.tip)?
            && let Ok(rules) = self.read_rules(&[]).await
        {
            ensure!(
                self.charter_in(&rules)?.serial >= own,
                "this folder holds charter {own}, which was lost with its block, so nothing was \
                 done: run `tally credential publish` first"
            );
        }
        Ok(())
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

    /// The gateways that the charter lists or has listed, and that only a copy of the
    /// folder which is yet to be imported knows by name.
    pub(crate) fn unimported_gateways(&self, register: &Register) -> Vec<ListedGateway> {
        let charter = self.keyring().keys();
        let listed = charter
            .added_gateways
            .iter()
            .chain(&charter.former_gateways);
        let is_unknown = |it: &&ListedGateway| {
            it.datagram_key.is_some()
                && register
                    .keys()
                    .iter()
                    .all(|key| key.datagram_key != it.datagram_key)
        };
        listed.filter(is_unknown).cloned().collect()
    }

    /// Tells wallets what the register says of the gateways.
    fn list_gateways(&self, charter: &mut Charter) -> Result<()> {
        let register = self.known_register()?;
        let is_gateway = |line: &&RegisteredKey| {
            line.name
                .parse()
                .is_ok_and(|it: Peer| it.role == Role::Gateway)
        };
        // `tally init` registers its gateways in a row, and then a prover.
        let in_genesis = register.keys().iter().take_while(is_gateway).count();
        for (place, line) in register.keys().iter().filter(is_gateway).enumerate() {
            let of_node = || {
                Place::try_from(register.nodes().get(&line.name)?)
                    .ok()?
                    .address()
            };
            let listed = ListedGateway {
                address: line.address.clone().or_else(of_node).unwrap_or_default(),
                datagram_key: line.datagram_key,
            };
            if register.is_revoked(&line.key) {
                // Release 0.4.0 could give two gateways one name, and a drill's has the original's.
                if has_left(&register, &line.name) && !charter.has_retired(&line.name, 0) {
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

    /// Registers what only this folder knows, and tells wallets of the gateways that have been issued or revoked.
    pub async fn publish(&self) -> Result<()> {
        self.prepare_to_amend().await?;
        self.open_register().await?;
        self.redo_lost_charters().await
    }

    /// For wallets that are yet to be made.
    pub fn write_client_file(&self) -> Result<()> {
        // This command may have learnt of other gateways since it began.
        let newest = Self::open(self.folder().path())?;
        let mut file = newest.client_file();
        file.keyring = self.keyring().clone();
        if let Some(host) = self.read_file::<Option<String>>(PUBLIC_HOST)? {
            let gateways = newest
                .layout()
                .of(Role::Gateway)
                .map(|it| it.on_host(if it.is_loopback() { &host } else { &it.host }));
            let gateways: Vec<_> = gateways.collect::<Result<_>>()?;
            file.gateways = gateways.iter().filter_map(Place::address).collect();
        }
        file.write(&self.network_dir().join(ClientFile::FILE_NAME))
    }

    /// Has `client.json` name `host`, if there is one, in place of the gateways' loopback addresses.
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
