//! The storm, with holds, mandates, roles, approvals, a recovery, caps and fees.
//!
//! A shop has its owner's two devices, a till and a clerk, whose keys a thief uses too. Another account
//! has a guardian, and an heir who keeps asking for it. What committed is [judged](judge) afterwards.

mod acts;
mod forger;
mod judge;
mod thief;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tally_kernel::{Power, Proposal, Role, SignedIntent};
use tally_protocol::{
    Amendment, Change, Directive, Drafted, Fee, IntentId, Rule, Rulebook, Tier, Tiers,
};
use tally_wallet_machine::{
    Action, Governance, HeldNote, KeyBox, Keys, Kit, Origin, PolicyTerms, RecoveryRequest, Seed,
};

use self::forger::Forger;
use crate::device::Device;
use crate::network::{Network, Node};
use crate::setting::{OPENING_BALANCE, Setting, pick};
use crate::users::{ACCOUNT_OF_DEVICE, PATIENT};
use crate::world::{SETTLE_WITHIN, Summary, TICK, World};

// Accounts, each of which has the device of the same number.
const SHOP: usize = 1;
const WARD: usize = 2;
const GUARDIAN: usize = 3;
const COLLECTOR: usize = 5;
// Devices.
const TILL: usize = ACCOUNT_OF_DEVICE.len();
const CLERK: usize = TILL + 1;
const HEIR: usize = TILL + 2;
// Places in the shop's policy, after the owner's.
const TILLS_ROLE: u8 = 1;
const CLERKS_ROLE: u8 = 2;
const BOARDS_ROLE: u8 = 3;

const CLERKS_LIMIT: u64 = 300;
const DAILY_CAP: u64 = 4000;
const BALANCE_CAP: u64 = OPENING_BALANCE + 300;
const RECOVERY_DELAY: Duration = Duration::from_secs(3);
/// Every hold has expired by then.
const LONGEST_HOLD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Business {
    kits: Vec<(usize, Kit)>,
    /// In the order in which they were built.
    built: Vec<Arc<SignedIntent>>,
    places: HashMap<IntentId, usize>,
    thefts: Vec<IntentId>,
    forgers: Vec<Forger>,
    /// The first rulebook comes with the least release that lets accounts move to version 2.
    upgrades: bool,
    /// Payments to the shop that its till has seen.
    sales: Vec<Arc<HeldNote>>,
    /// Nobody uses the ward's phone during the storm.
    is_phone_lost: bool,
    /// The heir has had the ward's phone.
    was_phone_inherited: bool,
    basis_points: u16,
    /// The caps held in these blocks.
    capped: std::ops::Range<u64>,
}

impl Business {
    pub fn remember(&mut self, signed: Arc<SignedIntent>) {
        self.places.insert(signed.intent.id(), self.built.len());
        self.built.push(signed);
    }
}

fn seed_of(device: usize) -> Seed {
    Seed::from_bytes([device as u8; 32])
}

pub fn business_in_a_storm(seed: u64, print_trace: bool) -> Result<Summary> {
    run(seed, print_trace, Variant::Usual)
}

/// The same, while other accounts act under rules that they have made up.
pub fn business_among_forgers(seed: u64, print_trace: bool) -> Result<Summary> {
    run(seed, print_trace, Variant::Forgers)
}

/// The same, while ruled accounts move to version 2.
pub fn business_through_an_upgrade(seed: u64, print_trace: bool) -> Result<Summary> {
    run(seed, print_trace, Variant::Upgrade)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Usual,
    Forgers,
    Upgrade,
}

fn run(seed: u64, print_trace: bool, variant: Variant) -> Result<Summary> {
    let forgers = if variant == Variant::Forgers {
        forger::keys()
    } else {
        Vec::new()
    };
    let mut net = Network::new(seed, print_trace);
    let setting = Setting::draw(&mut net.rng, 0, &forgers)?;
    let forgers = Forger::draw_all(&setting, &mut net.rng, forgers);
    let mut world = World::new(net, setting)?;
    let outcome = (world.open_for_business(forgers, variant == Variant::Upgrade))
        .and_then(|()| world.storm(World::do_business))
        .and_then(|()| world.wind_up());
    let settled_after = outcome.with_context(|| format!("at {:.3?}", world.net.now))?;
    Ok(world.summary(settled_after))
}

impl World {
    fn business(&mut self) -> &mut Business {
        self.business.as_mut().expect("it was opened")
    }

    fn open_for_business(&mut self, forgers: Vec<Forger>, upgrades: bool) -> Result<()> {
        self.business = Some(Business {
            is_phone_lost: self.net.chance(0.5),
            basis_points: pick(&mut self.net.rng, &[1, 150, 2000]),
            forgers,
            upgrades,
            ..Business::default()
        });
        let seeds = self.setting.seeds.clone();
        let owner = |of: usize| Role::of("owner", Power::Govern, seeds[of].first_owner().into());
        let [till, clerk] = [TILL, CLERK].map(|it| seed_of(it).member_key().into());
        let shop = vec![
            owner(SHOP),
            // Without one, it could refund no whole sale under the shop's fee.
            Role {
                daily_amount: Some(u64::MAX),
                ..Role::of("till", Power::Till, till)
            },
            Role {
                daily_amount: Some(CLERKS_LIMIT),
                ..Role::of("clerk", Power::Pay, clerk)
            },
            Role {
                keys: vec![clerk, seeds[GUARDIAN].member_key().into()],
                threshold: 2,
                ..Role::of("board", Power::Pay, clerk)
            },
        ];
        let guardian = Role::of(
            "sister",
            Power::Recover,
            seeds[GUARDIAN].member_key().into(),
        );
        self.run_until(Duration::from_secs(3))?;
        for (account, roles) in [(SHOP, shop), (WARD, vec![owner(WARD), guardian])] {
            let terms = PolicyTerms {
                roles,
                recovery_delay_ms: RECOVERY_DELAY.as_millis() as u64,
            };
            let set = Action::Govern(Governance::SetPolicy(terms.into()));
            self.order(&[account], set, PATIENT, false)?;
            self.wait_until("no policy", |it| it.devices[account].open.is_empty())?;
            let kit = self.devices[account]
                .wallet
                .kit(self.setting.genesis().network());
            let kit = kit.context("the policy was refused")?;
            self.business().kits.push((account, kit));
        }
        for (index, account) in [(TILL, SHOP), (CLERK, SHOP), (HEIR, WARD)] {
            let mut device = Device::new(&mut self.net, &self.setting, account);
            device.seed = seed_of(index);
            device.is_watching &= index != HEIR;
            self.devices.push(device);
            self.restore_device(index)?;
            self.devices[index].backup = self.devices[index].store.clone();
            self.poll(Node::Device(index))?;
        }
        if self.business().is_phone_lost {
            self.devices[WARD].is_watching = false;
            self.devices[WARD].wallet.set_watching(false);
        }
        for index in 0..self.devices.len() {
            let device = &mut self.devices[index];
            device.is_listening = self.net.chance(0.7);
            device.wallet.set_listening(device.is_listening);
            self.poll(Node::Device(index))?;
        }
        let height = self.order_rulebook(Some(DAILY_CAP), Some(BALANCE_CAP))?;
        self.business().capped = height..u64::MAX;
        Ok(())
    }

    /// Returns a height at which it was in force.
    fn order_rulebook(&mut self, daily_cap: Option<u64>, balance_cap: Option<u64>) -> Result<u64> {
        let collector = self.setting.keys[COLLECTOR].address();
        let fee = Fee {
            basis_points: self.business().basis_points,
            sweep_at: 10,
            collector: (collector.account, collector.sealing_key, collector.tag),
        };
        let tiers = Tiers {
            base: Tier {
                daily_cap,
                balance_cap,
                fee: Some(fee),
                ..Tier::default()
            },
            plain_last_nonce: Some(2),
            officers: Vec::new(),
        };
        let rulebook = Rulebook {
            serial: self.setting.keyring().rulebook().serial + 1,
            rules: [&*Rulebook::FIRST.rules, &[Rule::Tiers(tiers.into())]]
                .concat()
                .into(),
        };
        let mut changes = vec![Change::Rulebook(rulebook.clone())];
        changes.extend(
            (self.business().upgrades).then_some(Change::LeastRelease(tally_protocol::RELEASE)),
        );
        let limit = self.net.now + SETTLE_WITHIN;
        let has_it =
            |it: &crate::replica::Replica| it.tip.view.register().rulebook() == Some(&rulebook);
        while !self.replicas.iter().all(has_it) {
            ensure!(self.net.now < limit, "the rulebook was never taken");
            if let Some(leader) = self.log.leader.filter(|it| !has_it(&self.replicas[*it])) {
                let amendment = Amendment {
                    expects: self.replicas[leader].tip.view.register().revision(),
                    drafted: Drafted::default(),
                    is_replay: false,
                    officer: None,
                    changes: changes.clone(),
                };
                self.direct(Directive::Amend(amendment.into()));
            }
            self.run_until(self.net.now + Duration::from_secs(2))?;
        }
        // Dispatchers pass it on to provers outside their machine.
        self.setting.keyring().follow_rulebook(rulebook);
        Ok(self.oracle.report().height)
    }

    fn wait_until(&mut self, trouble: &str, is_over: impl Fn(&Self) -> bool) -> Result<()> {
        let limit = self.net.now + SETTLE_WITHIN;
        while !is_over(self) {
            ensure!(
                self.net.now < limit,
                "P8, no progress: {trouble}; {}",
                self.busy_devices()
            );
            self.run_until(self.net.now + TICK)?;
        }
        Ok(())
    }

    fn busy_devices(&self) -> String {
        let busy = self
            .devices
            .iter()
            .enumerate()
            .filter(|(_, it)| it.wallet.is_busy());
        let describe = |(index, it): (usize, &Device)| {
            let (order, refusal) = (it.open.first(), it.wallet.claims_are_forbidden());
            format!("device {index} has the order {order:?} and the refusal {refusal:?}")
        };
        Vec::from_iter(busy.map(describe)).join("; ")
    }

    /// Newest first.
    fn boxes(&self, account: usize) -> Option<(Kit, Vec<KeyBox>)> {
        let business = self.business.as_ref()?;
        let (_, kit) = business.kits.iter().find(|(of, _)| *of == account)?;
        let built = business.built.iter().map(|it| &it.intent);
        let mut own = Vec::from_iter(built.filter(|it| self.oracle.height_of(it.id()).is_some()));
        own.sort_by_key(|it| it.nonce());
        let boxes = own.into_iter().rev().filter_map(|it| kit.box_in(it));
        Some((kit.clone(), boxes.collect()))
    }

    fn approved_request(&mut self) -> Result<(RecoveryRequest, Vec<KeyBox>)> {
        let (kit, boxes) = self.boxes(WARD).context("the ward has no kit")?;
        let proposal = Proposal {
            id: self.net.rng.random(),
            expiry: u64::MAX,
            era: 0,
        };
        let mut request = RecoveryRequest::new(&kit, &boxes, &seed_of(HEIR), proposal);
        request.approve(&kit.network, &self.setting.seeds[GUARDIAN])?;
        Ok((request, boxes))
    }

    fn keys_in_newest_box(&self, account: usize, seed: &Seed) -> Option<Keys> {
        let (kit, boxes) = self.boxes(account)?;
        let mut origins = [Origin::Member, Origin::Maker].into_iter();
        origins.find_map(|it| boxes.first()?.join(&kit.network, seed, it))
    }

    fn is_inherited(&self) -> bool {
        self.keys_in_newest_box(WARD, &seed_of(HEIR)).is_some()
    }

    /// What a device sets itself up with, if not its account's own phrase. A ward's phone that has been
    /// shut out goes to the heir, and back again if the heir sets a policy that the ward had ordered.
    pub fn keys_from_a_kit(&mut self, index: usize) -> Result<Option<Keys>> {
        if index == WARD && self.is_inherited() {
            self.devices[index].seed = seed_of(HEIR);
            self.business().was_phone_inherited = true;
        } else if index == WARD
            && self
                .business
                .as_ref()
                .is_some_and(|it| it.was_phone_inherited)
        {
            self.devices[index].seed = self.setting.seeds[WARD].clone();
        } else if index < TILL || self.business.is_none() {
            return Ok(None);
        } else if index == HEIR && !self.is_inherited() {
            let (request, boxes) = self.approved_request()?;
            let keys = request.keys(&boxes[0], &seed_of(HEIR));
            return keys.context("the kit has lost the guardian").map(Some);
        }
        let Device { account, seed, .. } = &self.devices[index];
        let keys = self.keys_in_newest_box(*account, seed);
        keys.context("the kit has lost a member").map(Some)
    }

    /// Lifts the caps, lets every hold expire, and has the devices take in all that is theirs.
    fn wind_up(&mut self) -> Result<Duration> {
        let healed = self.net.now;
        self.business().capped.end = self.oracle.report().height;
        self.order_rulebook(None, None)?;
        self.wait_until("an order has not ended", |it| {
            it.oracle.unresolved().is_none() && it.devices.iter().all(|it| it.open.is_empty())
        })?;
        if self.business().was_phone_inherited
            && self.devices[WARD].wallet.check_may_pay().is_err()
            && self
                .keys_in_newest_box(WARD, &self.devices[WARD].seed)
                .is_none()
        {
            self.restore_device(WARD)?;
            self.poll(Node::Device(WARD))?;
        }
        let settled = self.net.now;
        self.run_until(settled + LONGEST_HOLD)?;
        loop {
            let before = self.oracle.report().transactions;
            for index in 0..self.devices.len() {
                if index != HEIR {
                    self.devices[index].wallet.claim();
                }
                self.devices[index].wallet.sync();
                self.poll(Node::Device(index))?;
            }
            let is_idle = |it: &Self| it.devices.iter().all(|it| !it.wallet.is_busy());
            self.wait_until("notes are unclaimed", is_idle)?;
            if self.oracle.report().transactions == before {
                break;
            }
        }
        self.judge()?;
        Ok(settled - healed)
    }
}
