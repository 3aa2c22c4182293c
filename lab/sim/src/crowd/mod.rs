//! A crowd of phones that tap on a schedule, on machines that can be overloaded.
//!
//! Each phone pays once, through the pool. The oracle checks the promises as in every other run.

mod report;
mod scenes;
mod table;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::prelude::*;
use tally_api::{Cause, Refusal};
use tally_client::Patience;
use tally_protocol::Hash;
use tally_timing::PROOF;
use tally_wallet_machine::{Action, Event, Payment, Proving, Wallet};

pub use self::report::Report;
use self::report::{Sample, Tap};
use self::scenes::LIMP_PERIOD;
pub use self::scenes::{Fleet, Limp, Mix, Narrow, Scene, Trouble};
pub use self::table::table_of_scenes;
use crate::network::{Capacity, Network, Node};
use crate::setting::{Setting, Time, millis};
use crate::users::ACCOUNT_OF_DEVICE;
use crate::world::World;

/// The servers start on machines of full size, and have found each other by then.
const FIRST_TAP: Time = Duration::from_secs(5);
/// The last taps have this long for their receipts.
const TAIL: Duration = Duration::from_secs(2);
const SLOTS_OF_PROVER: f64 = 4.0;

/// What the crowd has seen. Its times count from the first tap.
pub struct Crowd {
    mix: Mix,
    /// Devices. The first phone's tap is the first of `taps`.
    shops: Range<usize>,
    listeners: Range<usize>,
    phones: Range<usize>,
    /// For each tap, beside those of the mix.
    further_reads: f64,
    taps: Vec<Tap>,
    /// The notes that somebody means to claim, and since when.
    unclaimed: BTreeMap<Hash, Time>,
    counts: Sample,
}

impl Scene {
    /// When each tap comes. They are evenly spaced, since each stands for many.
    fn schedule(&self) -> Vec<Time> {
        let (mut times, mut start) = (Vec::new(), Time::ZERO);
        for (lasts, multiple) in self
            .lasts
            .into_iter()
            .zip([self.calm, self.peak, self.calm])
        {
            let count = (multiple * self.limit / self.scale as f64 * lasts.as_secs_f64()) as u32;
            times.extend((0..count).map(|it| start + lasts * it / count));
            start += lasts;
        }
        times
    }

    fn build(&self, crowd: usize) -> Result<World> {
        let (mut net, fleet) = (Network::new(self.seed, false), &self.fleet);
        (net.scale, net.has_regions) = (self.scale, fleet.zones > 1);
        net.gateways_in_one = (fleet.gateways.1.cores / Capacity::SERVER.cores).ceil() as usize;
        (fleet.machines()).for_each(|(node, _)| net.set_capacity(node, Capacity::SERVER));
        let slots = fleet.proofs_a_second * PROOF.as_secs_f64() / self.scale as f64;
        let setting = Setting {
            zones: fleet.zones,
            patience: match self.mix.is_old {
                true => Patience::PHONE_OF_0_6,
                false => Patience::PHONE,
            },
            has_old_wallets: self.mix.is_old,
            gateways: fleet.gateways.0,
            dispatchers: fleet.dispatchers.0,
            provers: (slots / SLOTS_OF_PROVER).round() as usize,
            ..Setting::plain(&mut net.rng, crowd, fleet.replicas.0)?
        };
        let mut world = World::new(net, setting.for_real_clients())?;
        for index in 0..world.devices.len() {
            // One that was loaded reads its account at once. This one waits for its tap.
            let it = &mut world.devices[index];
            it.wallet = Wallet::funded(
                world.setting.keys[it.account].clone(),
                world.setting.genesis(),
            );
            it.wallet.set_proving(Proving::Pool);
            it.is_watching = false;
            world.poll(Node::Device(index))?;
        }
        world.add_mirrors(fleet.mirrors.0)?;
        // One that finds no block at its start stays away from the mirrors for long.
        let gateways = (0..fleet.gateways.0).map(Node::Gateway);
        gateways.clone().for_each(|it| world.net.crash(it));
        world.run_until(FIRST_TAP / 3)?;
        gateways.into_iter().try_for_each(|it| world.restart(it))?;
        Ok(world)
    }

    /// Takes `limit` as a guess, and finds it to within a tenth. A product that grows cheaper is so offered more.
    pub fn with_measured_limit(mut self) -> Result<Self> {
        const STEP: f64 = 1.1;
        let fits =
            |scene: &Self| anyhow::Ok(scene.clone().control(1.0).play()?.was_calm_at_its_peak());
        let rises = fits(&self)?;
        for _ in 0..30 {
            let tried = self.limit;
            self.limit *= if rises { STEP } else { 1.0 / STEP };
            if fits(&self)? != rises {
                self.limit = self.limit.min(tried);
                return Ok(self);
            }
        }
        bail!("the limit is nowhere near {:.0}", self.limit)
    }

    /// The error is a broken promise. How the load fared is in the report.
    pub fn play(&self) -> Result<Report> {
        let schedule = self.schedule();
        let listeners = self.mix.listeners / self.scale;
        let mut world = self.build(self.mix.shops + listeners + schedule.len())?;
        let shops = ACCOUNT_OF_DEVICE.len()..ACCOUNT_OF_DEVICE.len() + self.mix.shops;
        world.crowd = Some(Crowd {
            mix: self.mix.clone(),
            phones: shops.end + listeners..world.devices.len(),
            listeners: shops.end..shops.end + listeners,
            shops,
            further_reads: 0.0,
            taps: Vec::new(),
            unclaimed: BTreeMap::new(),
            counts: Sample::default(),
        });
        let played = world.play(self, &schedule);
        let samples = played.with_context(|| format!("at {:.3?}", world.net.now))?;
        let crowd = world.crowd.take().expect("it was set above");
        Ok(Report {
            scene: self.clone(),
            taps: crowd.taps,
            unclaimed_since: crowd.unclaimed.into_values().collect(),
            samples,
        })
    }
}

impl World {
    /// Returns a sample for each second, from the first tap.
    fn play(&mut self, scene: &Scene, schedule: &[Time]) -> Result<Vec<Sample>> {
        let crowd = self.crowd.as_ref().expect("it plays");
        let [shops, listeners, phones] =
            [&crowd.shops, &crowd.listeners, &crowd.phones].map(Range::clone);
        for index in shops.clone() {
            self.devices[index].wallet.set_watching(true);
            self.poll(Node::Device(index))?;
        }
        for index in shops.end..self.devices.len() {
            let distance = millis(&mut self.net.rng, 25..100);
            self.net.machine(Node::Device(index)).distance = Some(distance);
            if listeners.contains(&index) {
                self.start_listener(index);
            } else if self.net.chance(scene.mix.cold_share) {
                self.start_client(index);
            }
        }
        self.run_until(FIRST_TAP)?;
        (scene.fleet.machines()).for_each(|(node, it)| self.net.set_capacity(node, it));
        for (index, at) in phones.zip(schedule) {
            (self.net).after(Node::Device(index), *at, move |world| world.tap(index));
        }
        let mut samples = Vec::new();
        for second in 0..=(scene.lasts.iter().sum::<Duration>() + TAIL).as_secs() {
            self.run_until(FIRST_TAP + Duration::from_secs(second))?;
            samples.push(self.sample());
            self.limp_in_turn(scene, Duration::from_secs(second));
            if second == scene.lasts[0].as_secs() {
                self.begin_trouble(scene.trouble, scene.lasts[1]);
            } else if second == (scene.lasts[0] + scene.lasts[1]).as_secs() {
                self.crowd.as_mut().expect("it plays").further_reads = 0.0;
            }
        }
        Ok(samples)
    }

    fn start_listener(&mut self, index: usize) {
        self.devices[index].is_watching = index.is_multiple_of(10);
        self.start_client(index);
        let delay = FIRST_TAP / 10 + (FIRST_TAP / 4).mul_f64(self.net.rng.random());
        self.net.after(Node::Device(index), delay, move |world| {
            world.open_app(index);
            world.devices[index].wallet.set_listening(true);
            Ok(())
        });
    }

    fn begin_trouble(&mut self, trouble: Trouble, lasts: Duration) {
        let crowd = self.crowd.as_mut().expect("it plays");
        match trouble {
            Trouble::None | Trouble::Ledger(_) => {}
            Trouble::MirrorsPause(lasts) => {
                (0..self.mirrors.len()).for_each(|it| self.pause(Node::Mirror(it), lasts));
            }
            Trouble::Outage => {
                (0..self.replicas.len()).for_each(|it| self.pause(Node::Replica(it), lasts));
            }
            Trouble::Pings => {
                for index in crowd.listeners.clone() {
                    let delay = millis(&mut self.net.rng, 0..3500);
                    self.net.after(Node::Device(index), delay, move |world| {
                        world.tell_client(index, |it, now| it.expect_money(now, true))
                    });
                }
            }
            Trouble::Reads(count) => crowd.further_reads = count,
            Trouble::Reconnection(_) => {
                (crowd.listeners.clone()).for_each(|it| self.end_sessions(it));
            }
        }
    }

    fn limp_in_turn(&mut self, scene: &Scene, now: Time) {
        let (Trouble::Ledger(limps), period) = (scene.trouble, LIMP_PERIOD.as_secs()) else {
            return;
        };
        let since = (now.checked_sub(scene.lasts[0])).filter(|it| *it < scene.lasts[1]);
        let turn = since.and_then(|it| it.as_secs().checked_sub(2));
        let limp = turn.and_then(|it| limps.iter().cycle().nth((it / period) as usize));
        let second = turn.map(|it| it % period);
        let limp = limp.copied().filter(|_| second < Some(period - 1));
        for node in (0..self.replicas.len()).map(Node::Replica) {
            let mut capacity = scene.fleet.replicas.1;
            if limp == Some(Limp::Slows) {
                capacity.cores *= 2.0 / 3.0;
            }
            self.net.set_capacity(node, capacity);
            self.net.machine(node).disk_delay = 2 * PROOF * u32::from(limp == Some(Limp::Lags));
            if (limp, second) == (Some(Limp::Stalls), Some(0)) {
                self.pause(node, Duration::from_secs(1));
            }
        }
        if (limp, second) == (Some(Limp::HandsOver), Some(0)) {
            self.begin_term(self.log.leader.map(|it| (it + 1) % self.replicas.len()));
        }
    }

    fn tap(&mut self, index: usize) -> Result<()> {
        let (crowd, rng) = (self.crowd.as_mut().expect("it taps"), &mut self.net.rng);
        let Mix {
            deadline,
            reads_a_tap,
            shops_share,
            ..
        } = crowd.mix;
        let payees = match rng.random_bool(shops_share) {
            true => &crowd.shops,
            false => &crowd.phones,
        };
        let (payee, phones) = (rng.random_range(payees.clone()), crowd.phones.clone());
        crowd.taps.push(Tap {
            at: self.net.now - FIRST_TAP,
            payee,
            paid_at: None,
            told_after: None,
            was_paused: false,
        });
        let further_reads = crowd.further_reads;
        for earlier in 0..(reads_a_tap + further_reads + rng.random::<f64>()) as usize {
            let by_client = further_reads > 0.0 && earlier as f64 >= reads_a_tap;
            let reader = self.net.rng.random_range(phones.clone());
            let delay = millis(&mut self.net.rng, 0..200);
            self.net.after(Node::Device(reader), delay, move |world| {
                world.read_own_account(reader, by_client)
            });
        }
        self.open_app(index);
        let pay = Action::Pay(Payment::new(self.devices[payee].wallet.address(), 1));
        self.order(&[index], pay, deadline, false)
    }

    /// It knows the chain clock from its last use.
    fn open_app(&mut self, index: usize) {
        let (now, clock_ms) = (self.device_clock(index), self.oracle.promised.clock_ms);
        let wallet = &mut self.devices[index].wallet;
        if wallet.tip().is_none() && !wallet.is_busy() {
            wallet.remember_clock(now, clock_ms);
        }
    }

    pub fn crowd_sees(&mut self, index: usize, event: &Event) {
        let Some(crowd) = &mut self.crowd else {
            return;
        };
        let now = self.net.now.saturating_sub(FIRST_TAP);
        match event {
            Event::Committed {
                note: Some(note),
                transaction,
                ..
            } => {
                let (tap, note) = (&mut crowd.taps[index - crowd.phones.start], *note);
                let payee = tap.payee;
                tap.paid_at = Some(now);
                let age_ms = self.oracle.promised.clock_ms - transaction.receipt.header().clock_ms;
                tap.told_after = Some(Duration::from_millis(age_ms));
                if crowd.phones.contains(&payee) && self.net.chance(crowd.mix.claimed_share) {
                    let delay = millis(&mut self.net.rng, 0..3000);
                    crowd.unclaimed.insert(note, now + delay);
                    self.net.after(Node::Device(payee), delay, move |world| {
                        world.claim_if_unclaimed(payee, note);
                        Ok(())
                    });
                }
            }
            Event::NoteConsumed { note, .. } => {
                crowd.counts.claims +=
                    u64::from(crowd.unclaimed.remove(&note.commitment).is_some());
            }
            Event::Expired { .. } => {
                let tap = &mut crowd.taps[index - crowd.phones.start];
                tap.told_after = Some(now.saturating_sub(tap.at + crowd.mix.deadline));
            }
            Event::Failed { .. } => crowd.counts.failures += 1,
            _ => {}
        }
    }

    fn claim_if_unclaimed(&mut self, payee: usize, note: Hash) {
        if (self.crowd.as_ref()).is_some_and(|it| it.unclaimed.contains_key(&note)) {
            self.open_app(payee);
            self.devices[payee].wallet.claim_note(note);
        }
    }

    pub fn crowd_sees_refusal(&mut self, index: usize, refusal: &Refusal) {
        if let Some(crowd) = &mut self.crowd
            && let Some(place) = index.checked_sub(crowd.phones.start)
            && let Some(tap) = crowd
                .taps
                .get_mut(place)
                .filter(|it| it.told_after.is_none())
        {
            tap.was_paused |= matches!(refusal.cause(), Cause::Overloaded | Cause::PoolFull)
                && !refusal.is_queued;
        }
    }

    pub fn read_ended(&mut self, is_answered: bool) {
        if let Some(crowd) = &mut self.crowd {
            crowd.counts.reads += 1;
            crowd.counts.failed_reads += u64::from(!is_answered);
        }
    }
}
