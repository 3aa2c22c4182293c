//! The machine itself: it hands each input to the part that it concerns, and collects the outputs.

mod blocks;
mod calls;
mod intake;

use std::time::{Duration, Instant};

use tally_api::{Answer, Cause, Refusal, ReplyBody, Response, pb};
use tally_pool_link::Event;
use tally_proof::Batcher;
use tally_protocol::{AccountId, Intent, Keyring, PublicKey, Run};

use self::intake::Intake;
use crate::{
    Caller, Client, Config, Figures, Output, ReadId, ReadKind, StreamId, Unfit, Verdicts,
    accounts::key_of,
    chain::ChainView,
    feed::Feed,
    fitness::{Fitness, Signs},
    jobs::{Blocks, Jobs, RESERVING_RELEASE},
    limits::{LISTENERS_MOVED, LONG_OUTAGE, LONGEST_READ_WAIT, SILENCE, TICK},
    listeners::Listeners,
    offers::Offers,
    outbox::{Outbox, Purpose},
    placed::Placed,
    reads::too_many_reads,
    replicas::Replicas,
};

/// The client that the gateway's own questions count against.
const ITSELF: Client = Client::Connection(u64::MAX);

pub struct Gateway<C> {
    keyring: Keyring,
    /// The answer to `GetGenesis`, encoded once.
    genesis_reply: ReplyBody,
    key: PublicKey,
    run: Run,
    batcher: Batcher,
    /// Absent until the first block. Without it no job moves.
    chain: Option<ChainView>,
    restored_ms: u64,
    is_asking_for_paths: bool,
    replicas: Replicas,
    feed: Feed,
    offers: Offers,
    intake: Intake<C>,
    jobs: Jobs<C>,
    listeners: Listeners<C>,
    fitness: Fitness,
    out: Outbox<C>,
    next_tick: Instant,
}

impl<C: Caller> Gateway<C> {
    pub fn new(now: Instant, config: Config) -> Self {
        let jobs = Jobs::new(now, &config);
        let Config {
            index,
            keyring,
            key,
            credential,
            near_replicas,
            run,
            ..
        } = config;
        let answer = Answer::Genesis(keyring.clone());
        Self {
            genesis_reply: Response::new(0, answer).into(),
            key: credential.key,
            run,
            batcher: Batcher::new(&keyring, key, credential),
            chain: None,
            restored_ms: 0,
            is_asking_for_paths: false,
            replicas: Replicas::new(now, keyring.keys().index_limit(), near_replicas),
            feed: Feed::new(now, index, run),
            offers: Offers::new(now),
            intake: Intake::new(),
            jobs,
            listeners: Listeners::default(),
            fitness: Fitness::default(),
            out: Outbox::new(now),
            next_tick: now,
            keyring,
        }
    }

    pub fn handle_pool(&mut self, now: Instant, events: Vec<Event>) {
        self.out.now = now;
        for event in events {
            match (event, &self.chain) {
                (Event::Outlook(outlook), _) => {
                    self.fitness.pool_is(now, outlook);
                    self.out.backlog.pool_has(now, outlook.backlog);
                    // One that came just before the last prover was missed is stuck too.
                    if outlook.wait.is_none() && self.jobs.has_any() {
                        self.fitness.payment_came(now, true);
                    }
                }
                (event, Some(chain)) => self.jobs.pool_event(chain, &mut self.out, event),
                (_, None) => {}
            }
        }
        self.advance();
    }

    pub fn handle_verdicts(&mut self, now: Instant, verdicts: Verdicts) {
        self.out.now = now;
        (self.jobs).verified(self.chain.as_ref(), &mut self.out, verdicts);
        self.advance();
    }

    pub fn handle_read(&mut self, now: Instant, id: ReadId, reply: ReplyBody) {
        self.out.now = now;
        if let Some(purpose) = self.out.reads.answered(now, id, &reply, &self.replicas) {
            self.deliver(purpose, reply);
        }
    }

    /// The server is in the middle of an answer to a read of this kind. Say so at least once a tick.
    pub fn handle_read_bytes(&mut self, server: usize, kind: ReadKind) {
        self.out.reads.bytes_came(server, kind);
    }

    fn deliver(&mut self, purpose: Purpose<C>, reply: ReplyBody) {
        let out = &mut self.out;
        match (purpose, &mut self.chain) {
            (Purpose::Relay(caller, client) | Purpose::RelayToPayer(caller, client), chain) => {
                match reply {
                    ReplyBody::Refusal(refusal) => out.refuse(caller, client, refusal),
                    mut reply => {
                        if let (ReplyBody::Account(answer), Some(chain)) = (&mut reply, chain) {
                            answer.rulebook =
                                chain.requirements.rulebook.as_ref().map(|it| it.serial);
                        }
                        out.relayed.note(&reply, self.restored_ms);
                        out.reply(caller, reply);
                    }
                }
            }
            (Purpose::Listen(listener), chain) => {
                (self.listeners).replica_answered(chain.as_ref(), out, listener, reply);
            }
            (Purpose::Job(id), Some(chain)) => {
                self.jobs.replica_answered(chain, out, id, reply);
                self.jobs.advance(chain, out);
            }
            (Purpose::Job(_), None) => {}
            (Purpose::Paths, chain) => {
                self.is_asking_for_paths = false;
                let answer = reply.into_response().map(|response| response.answer);
                if let (Some(chain), Ok(Answer::BlockPath(answer))) = (chain, answer) {
                    chain.start_paths(&answer);
                }
            }
        }
    }

    pub fn handle_grant(&mut self, now: Instant, stream: StreamId, grant: &pb::Grant) {
        if self.offers.granted(now, stream, grant, &self.replicas) {
            self.jobs.admission.distance_to_log = (self.offers.target())
                .map_or(Duration::ZERO, |it| self.replicas.distance_to_log(it));
            self.jobs
                .log_queue
                .stored_all_but(now, self.offers.unstored());
            let others = grant
                .others_delay_ms
                .map(|ms| Duration::from_millis(ms.into()));
            // One that is slow for the load that it carries would only swamp another.
            let carries_its_load =
                self.jobs.admission.keeps_its_rate() && self.feed_lag().is_zero();
            let others = others.filter(|_| !(self.is_full(now) && carries_its_load));
            (self.fitness).hear_of_others(now, others, self.own_delay());
            (self.fitness)
                .hear_of_pool(now, (grant.gateways > 1).then_some(grant.others_reach_pool));
            self.jobs.orders.set_credit(grant.promise_credit);
            if self.fitness.unfit().is_none() && self.fitness.can_finish_jobs(now) {
                self.jobs.adopt(now, grant);
            }
        }
    }

    /// A replica has stored a bundle of jobs, or has not in time.
    pub fn handle_jobs_stored(&mut self, serial: u64, is_stored: bool) {
        self.jobs.orders.answered(serial, is_stored);
    }

    /// `found` is absent if the replica has not answered in time.
    pub fn handle_jobs_found(&mut self, now: Instant, serial: u64, found: Option<pb::FoundJobs>) {
        self.out.now = now;
        if let Some(chain) = &self.chain {
            self.jobs.fetched(chain, &mut self.out, serial, found);
            self.jobs.advance(chain, &mut self.out);
        }
    }

    /// Before any other input, give it the journal that release 0.6.0 has left, oldest segment first.
    pub fn inherit(&mut self, journal: Vec<pb::JournalSegment>) {
        self.jobs.inherited.segments = journal;
    }

    /// Whether another gateway may have promises of release 0.6.0 to keep.
    pub fn handle_older_promises(&mut self, may_have_some: bool) {
        self.jobs.inherited.others_have_some = may_have_some;
    }

    /// Part of a slice has arrived.
    pub fn handle_feed_bytes(&mut self, now: Instant, stream: StreamId) {
        self.feed.bytes_came(now, stream);
    }

    /// A stream of any kind has failed or ended early. `leader` is its refusal's hint.
    pub fn handle_stream_ended(&mut self, now: Instant, stream: StreamId, leader: Option<u32>) {
        self.out.now = now;
        self.feed.stream_ended(stream, &mut self.out);
        self.offers.stream_ended(now, stream, leader);
        self.steer();
    }

    /// Sends new calls elsewhere. Jobs go on, and other gateways adopt the accepted ones.
    pub fn drain(&mut self, now: Instant) {
        self.out.now = now;
        self.fitness.drain();
        self.judge();
    }

    /// When to call [`Self::handle_timeout`], if no other input comes first.
    pub fn poll_timeout(&self) -> Instant {
        let others = [
            self.replicas.next_probe(),
            self.jobs.next_verification(),
            self.offers.next_opening(),
            (self.offers.more_spare_at(self.out.now)).filter(|_| self.jobs.holds_large()),
            self.out.watches.next_interest(),
            (self.jobs.orders)
                .next_bundle(self.out.now, self.out.lost_races.has_untold())
                .filter(|_| self.chain.is_some()),
        ];
        others
            .into_iter()
            .flatten()
            .fold(self.next_tick, Instant::min)
    }

    /// It may be called at any time.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.out.now = now;
        let height = self.chain.as_ref().map_or(0, ChainView::height);
        while let Some(replica) = self.replicas.start_probe(now, height) {
            self.out.outputs.push_back(Output::Probe { replica });
        }
        if self.offers.next_opening().is_some_and(|at| at <= now) {
            self.offers.steer(&self.replicas, &mut self.out);
        }
        if now >= self.next_tick {
            self.tick(now);
        }
    }

    fn tick(&mut self, now: Instant) {
        self.next_tick = now + TICK;
        self.replicas.judge(now);
        let next_block =
            |it: &ChainView| it.tip_came + Duration::from_millis(it.tip().interval_ms.into());
        let is_busy = self.jobs.has_any()
            || self.out.reads.len() > 0
            || self.fitness.unfit().is_some()
            || !self.fitness.reaches_most_dispatchers()
            || (self.chain.as_ref()).is_none_or(|it| now > next_block(it) + TICK / 2);
        self.replicas.set_busy(now, is_busy);
        if let Some(chain) = &mut self.chain {
            chain.compare(now, &self.replicas);
        }
        self.judge();
        if self.fitness.unfit() == Some(Unfit::Slow) {
            let refusal = Unfit::Slow.refusal();
            (self.listeners).refuse_some(&mut self.out, &refusal, LISTENERS_MOVED);
        }
        self.steer();
        self.sort_waiting_calls();
        self.tick_gate(now);
        self.out.tick();
        self.fitness.compare_pools(now);
        self.out.reads.take_back(now);
        self.end_waiting_reads(now);
        if let Some(chain) = &self.chain {
            let blocks = self.blocks(now, chain);
            let reach = self.fitness.pool_reach(now);
            self.jobs.set_pool_reach(chain, &mut self.out, reach);
            self.jobs.tick(chain, &mut self.out, blocks);
            self.jobs.advance(chain, &mut self.out);
        }
        self.listeners.tick(self.chain.as_ref(), &mut self.out);
        self.out.watches.tick(now, self.chain.as_mut());
    }

    /// A caller that is sent away tries every other gateway, so that is done only if one may do better.
    fn blocks(&self, now: Instant, chain: &ChainView) -> Blocks {
        let looks_cut_off = (1..self.keyring.majority()).contains(&self.replicas.reachable())
            || now > chain.tip_came + LONG_OUTAGE;
        if now <= chain.quiet_after(&self.keyring) {
            Blocks::Coming
        } else if self.fitness.reaches_most_dispatchers() {
            Blocks::Outage
        } else if looks_cut_off {
            Blocks::MaybeCutOff
        } else {
            Blocks::Stopped
        }
    }

    fn end_waiting_reads(&mut self, now: Instant) {
        let unfit = (self.fitness.sends_away(now, u8::MAX))
            .filter(|it| it.affects_reads() && *it != Unfit::Draining);
        let may_be_cut_off =
            self.replicas.usable().is_empty() && !self.fitness.reaches_most_dispatchers();
        let too_old = |cause| Refusal::new(cause, "no replica has answered in time");
        let (age, refusal) = match unfit {
            Some(unfit) => (Duration::ZERO, unfit.refusal()),
            None if may_be_cut_off => (LONGEST_READ_WAIT, too_old(Cause::Unavailable)),
            None => (LONGEST_READ_WAIT, too_old(Cause::Overloaded)),
        };
        let old = self.out.reads.end_older(now, age).into_iter();
        let old = old.map(
            |(purpose, needs_store)| match needs_store && unfit.is_none() {
                true => (purpose, too_old(Cause::Unavailable)),
                false => (purpose, refusal.clone()),
            },
        );
        let excess = self.out.reads.end_excess(now).into_iter();
        for (purpose, refusal) in old.chain(excess.map(|it| (it, too_many_reads()))) {
            if purpose.is_wanted() {
                self.deliver(purpose, ReplyBody::Refusal(refusal));
            }
        }
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<Output<C>> {
        self.out.now = now;
        if let Some(output) = self.out.outputs.pop_front() {
            return Some(output);
        }
        if let Some(interest) = self.out.watches.poll(now) {
            return Some(Output::Interest(interest));
        }
        if let Some(chain) = &self.chain {
            self.jobs.fetch(chain, &mut self.out, &self.replicas);
            (self.jobs.orders).send_bundle(chain, &mut self.out, &self.keyring);
        }
        if let (Some(chain), room @ 1..) = (&self.chain, self.offers.room())
            && let room = [room, self.offers.spare_room(now)]
            && let Some(batch) = (self.jobs).next_batch(chain, &mut self.out, room, &self.batcher)
        {
            self.offers.push(now, batch);
        }
        let spacing = self.offers.batch_spacing(now);
        // No other gateway should send its wallets to one that has no room.
        let has_room = self.fitness.unfit().is_none() && !self.is_full(now);
        let delay = has_room.then(|| self.own_delay());
        let has_orders = self.jobs.orders.has_any();
        if let Some(offered) = (self.offers).poll(now, self.fitness.pool_wait(), delay, has_orders)
        {
            return Some(Output::Offer(self.with_orders(now, offered)));
        }
        if !self.out.commands.is_empty() {
            return Some(Output::Pool(std::mem::take(&mut self.out.commands)));
        }
        let tip = self.chain.as_ref().map(ChainView::height);
        (self
            .out
            .reads
            .poll(now, &self.replicas, tip, Purpose::is_wanted)
            .map(Output::Read))
        .or_else(|| {
            self.jobs
                .poll_verification(now, spacing)
                .map(Output::Verify)
        })
        .or_else(|| self.out.outputs.pop_front())
    }

    fn with_orders(&mut self, now: Instant, offered: pb::Offered) -> pb::Offered {
        let orders = Some(self.jobs.orders.take()).filter(|it| !it.is_empty());
        let signed = orders.map(|it| self.batcher.sign_orders(self.run, &it));
        pb::Offered {
            run: self.run,
            cannot_finish: !self.fitness.can_finish_jobs(now),
            orders: signed
                .map(|it| it.expect("they were counted"))
                .unwrap_or_default(),
            ..offered
        }
    }

    /// Whether the intent is under way here.
    pub fn keeps(&self, intent: &Intent) -> bool {
        let intent = Placed::from(intent.clone());
        self.jobs.holding(&intent).is_some()
    }

    /// The account's nonce at the tip, while it is watched.
    pub fn nonce_of(&self, account: &AccountId) -> Option<u64> {
        Some(self.chain.as_ref()?.accounts.get(&key_of(account))?.nonce)
    }

    /// What this gateway adds to a payment.
    fn own_delay(&self) -> Duration {
        self.replicas.own_delay() + self.feed_lag()
    }

    fn feed_lag(&self) -> Duration {
        (self.chain.as_ref()).map_or(Duration::ZERO, |it| it.lag)
    }

    pub fn figures(&self, now: Instant) -> Figures {
        Figures {
            height: self.chain.as_ref().map(ChainView::height),
            unfit: self.fitness.unfit(),
            stuck_for: self.fitness.stuck_for(now, &self.signs()),
            trouble: self.fitness.trouble(now, &self.signs()),
            obstacle: self.jobs.lasting_obstacle(self.chain.as_ref(), now),
            is_upgraded: (self.chain.as_ref())
                .is_some_and(|it| it.requirements.least_release >= RESERVING_RELEASE),
            listeners: self.listeners.len(),
            reads: self.out.reads.len(),
            accounts: self.out.watches.accounts.len(),
            mailboxes: self.out.watches.tags.len(),
            usable_replicas: self.replicas.usable().len(),
            feed_from: self.feed.source(),
            offers_to: self.offers.target(),
            delay: self.own_delay(),
            pool_slots: self.fitness.pool_slots(),
            shared_delay: self.shared_delay(now),
            is_shedding: self.intake.gate.sheds_jobs(now),
            calls: self.intake.gate.totals(),
            ..self.jobs.figures()
        }
    }

    fn shared_delay(&self, now: Instant) -> Duration {
        let ledgers = self.chain.as_ref().map(|it| match self.blocks(now, it) {
            Blocks::Stopped | Blocks::Outage => now - it.tip_came,
            Blocks::Coming | Blocks::MaybeCutOff => it.extra_wait(&self.keyring),
        });
        let pools = Some(self.fitness.pool_wait()).filter(|it| *it != Duration::MAX);
        let queues = self.jobs.admission.backlog();
        [ledgers, pools, Some(queues)].into_iter().flatten().sum()
    }

    fn advance(&mut self) {
        if let Some(chain) = &self.chain {
            self.jobs.advance(chain, &mut self.out);
        }
    }

    fn steer(&mut self) {
        let height = self.chain.as_ref().map(ChainView::height);
        self.feed.steer(height, &self.replicas, &mut self.out);
        self.offers.steer(&self.replicas, &mut self.out);
    }

    fn signs(&self) -> Signs {
        Signs {
            tip: self
                .chain
                .as_ref()
                .map(|chain| (chain.height(), chain.quiet_after(&self.keyring))),
            is_revoked: (self.chain.as_ref()).is_some_and(|it| it.refuses(&self.key)),
            any_replica_serves: self.replicas.highest().is_some(),
            reaches_most_replicas: 2 * self.replicas.reachable() > self.replicas.count(),
            longest_gap: match &self.chain {
                Some(chain) => chain.quiet_after(&self.keyring) - chain.tip_came,
                None => self.keyring.reclaim_block() + SILENCE,
            },
            tip_came: self.chain.as_ref().map(|it| it.tip_came),
            delay: self.own_delay(),
            stuck_since: self.offers.stuck_since(),
            log_answers: self.offers.is_answered(self.out.now),
            fruitless_since: self.jobs.fruitless_since,
        }
    }

    /// Lets callers go at the moment that this gateway becomes unfit for them.
    fn judge(&mut self) {
        let Some(unfit) = self.fitness.judge(self.out.now, &self.signs()) else {
            return;
        };
        // These two still finish their jobs, which another gateway would only prove again.
        if !matches!(unfit, Unfit::Draining | Unfit::Slow) {
            self.jobs.send_away(&mut self.out, &unfit.refusal(), false);
        }
        if unfit.affects_reads() && unfit != Unfit::Slow {
            self.listeners.refuse_all(&mut self.out, &unfit.refusal());
        }
        self.advance();
    }
}
