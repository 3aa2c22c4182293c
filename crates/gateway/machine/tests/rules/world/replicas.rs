//! Three replicas of one ledger, and the links to them.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal, ReplyBody, Response, pb};
use tally_gateway_machine::{FIRST_MIRROR, Probed, Read, StreamId, limits::TICK};
use tally_protocol::{Batch, Entry, Intent, IntentId, Namespace};

use super::{MS, World, link::LONGEST_TURN};

/// A link gives up on a silent replica after this long.
const SILENCE: Duration = Duration::from_millis(400);
/// What an answer to a read takes of the link, with its header and proof.
const ANSWER_BYTES: usize = 1000;
/// A replica waits so long for its store.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// A mirror that is further behind stops serving.
const LEASE_BLOCKS: u64 = 10;
const ORPHANED_AFTER_MS: u64 = 2000;
const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct Replica {
    /// Added to every round trip.
    pub delay: Duration,
    /// Nothing passes between it and the gateway.
    pub is_cut: bool,
    /// It has had no block since this one.
    pub stuck_at: Option<u64>,
    /// One answer in so many comes only after a retransmission.
    pub loses_one_in: Option<u32>,
    /// It runs an earlier release, and the reads are of a later kind.
    pub is_old: bool,
    /// It needs its store for the blocks before this one, and the store is silent.
    pub silent_before: u64,
    /// Added to each read of a history.
    pub disk_time: Duration,
    /// How long its bytes then take to arrive.
    pub page_time: Duration,
    /// It takes no job, and gives none.
    pub has_stuck_store: bool,
    pub reads: usize,
}

pub(super) struct Offers {
    stream: StreamId,
    replica: usize,
    taken: u64,
    stored: u64,
    received: u64,
    credit: u64,
}

impl World {
    pub(super) fn round_trip(&self, replica: usize) -> Duration {
        let (it, draw) = (
            &self.replicas[replica],
            Namespace::AccountId.hash(&self.last_step).0[0],
        );
        let is_lost = (it.loses_one_in).is_some_and(|it| u32::from(draw) % it == 0);
        MS + it.delay + RETRANSMISSION * u32::from(is_lost) + self.link.delay(self.now)
    }

    fn answer_after(&mut self, replica: usize, answer: impl FnOnce(&mut Self, bool) + 'static) {
        let (delay, is_cut) = (self.round_trip(replica), self.replicas[replica].is_cut);
        self.after(if is_cut { SILENCE } else { delay }, move |it| {
            answer(it, !is_cut)
        });
    }

    pub(super) fn height_at(&self, replica: usize) -> u64 {
        self.replicas[replica]
            .stuck_at
            .unwrap_or(self.ledger.height())
    }

    pub(super) fn probe(&mut self, replica: usize) {
        let (height, restored_ms) = (self.height_at(replica), self.ledger.tip().restored_ms);
        let lacks_lease = replica >= FIRST_MIRROR && height + LEASE_BLOCKS < self.ledger.height();
        self.answer_after(replica, move |it, is_up| {
            let probed = if is_up && lacks_lease {
                Probed::Refused
            } else if is_up {
                Probed::Tip {
                    height,
                    restored_ms,
                }
            } else {
                Probed::Unreachable
            };
            it.gateway.handle_probe(it.now, replica, probed);
        });
    }

    pub(super) fn read(&mut self, read: Read) {
        self.replicas[read.replica].reads += 1;
        self.reads_in_flight += 1;
        self.most_reads_in_flight = self.most_reads_in_flight.max(self.reads_in_flight);
        let turn = match read.replica {
            ..FIRST_MIRROR => self.link.pace(self.now, ANSWER_BYTES),
            _ => Some(Duration::ZERO),
        };
        match turn {
            Some(Duration::ZERO) => self.answer_read(read),
            Some(wait) => self.after(wait, |it| it.answer_read(read)),
            None => self.after(LONGEST_TURN, move |it| {
                it.reads_in_flight -= 1;
                it.reads_refused += 1;
                let refusal = Refusal::new(Cause::Overloaded, "no room");
                (it.gateway).handle_read(it.now, read.id, ReplyBody::Refusal(refusal));
            }),
        }
    }

    fn answer_read(
        &mut self,
        Read {
            id,
            replica,
            kind,
            request,
        }: Read,
    ) {
        let silent_before = self.replicas[replica].silent_before;
        let needs_store =
            matches!(request.call, Call::Transactions { block, .. } if block < silent_before);
        let store_time = STORE_TIMEOUT * u32::from(needs_store && !request.skips_store);
        let is_history = u32::from(matches!(request.call, Call::Transactions { .. }));
        let disk_time = self.replicas[replica].disk_time * is_history;
        let page_time = self.replicas[replica].page_time * is_history;
        for part in 0..page_time.div_duration_f32(TICK) as u32 {
            self.after(disk_time + TICK * part, move |it| {
                it.gateway.handle_read_bytes(replica, kind);
            });
        }
        let answer = move |it: &mut Self, is_up: bool| {
            let height = it.height_at(replica);
            let reply = match is_up {
                false => ReplyBody::Refusal(Refusal::new(Cause::Unavailable, "silent")),
                true if it.replicas[replica].is_old => ReplyBody::Refusal(Refusal::unknown_call()),
                true if needs_store => ReplyBody::Refusal(Refusal {
                    needs_store: request.skips_store,
                    ..Refusal::new(Cause::Unavailable, "no store")
                }),
                true if height < request.min_height => {
                    ReplyBody::Refusal(Refusal::new(Cause::Behind, "behind"))
                }
                true => Response::new(height, it.ledger.answer(&request.call)).into(),
            };
            it.reads_in_flight -= 1;
            it.gateway.handle_read(it.now, id, reply);
        };
        self.reads_free = self.reads_free.max(self.now) + self.read_time;
        let bytes = ANSWER_BYTES * usize::from(replica < FIRST_MIRROR);
        let on_link = self.link.carry(self.now, bytes) * u32::from(bytes > 0);
        match self.reads_free - self.now + store_time + disk_time + page_time + on_link {
            Duration::ZERO => self.answer_after(replica, answer),
            wait => self.after(wait, move |it| it.answer_after(replica, answer)),
        }
    }

    pub(super) fn put_jobs(&mut self, serial: u64, replica: usize, bundle: &pb::JobBundle) {
        let it = &self.replicas[replica];
        let (is_stored, run) = (!it.is_cut && !it.has_stuck_store, self.run);
        for job in bundle.jobs.iter().filter(|_| is_stored) {
            let intent = Intent::decode(&self.ledger.tip().network, job.intent.clone());
            self.ledger.jobs[replica].insert(intent.unwrap().id(), job.clone());
            self.jobs_stored += 1;
        }
        if is_stored && replica == 0 {
            self.ledger.lost_races.extend(bundle.lost_races.clone());
        }
        self.answer_after(replica, move |it, _| {
            if it.run == run {
                it.gateway.handle_jobs_stored(serial, is_stored);
            }
        });
    }

    pub(super) fn get_jobs(&mut self, serial: u64, replica: usize, ids: &[u8]) {
        let ids = Vec::from_iter(ids.as_chunks().0.iter().take(700).copied().map(IntentId));
        let jobs = ids
            .iter()
            .filter_map(|it| self.ledger.jobs[replica].get(it));
        let found = pb::FoundJobs {
            jobs: jobs.cloned().collect(),
            answered: ids.len() as u32,
        };
        let run = self.run;
        self.answer_after(replica, move |it, is_up| {
            let found = (is_up && !it.replicas[replica].has_stuck_store).then_some(found);
            if it.run == run {
                it.gateway.handle_jobs_found(it.now, serial, found);
            }
        });
    }

    pub(super) fn open_offers(&mut self, stream: StreamId, replica: usize) {
        self.offers = Some(Offers {
            stream,
            replica,
            taken: 0,
            stored: 0,
            received: 0,
            credit: self.credit_per_block,
        });
        self.offer_streams += 1;
        self.grant();
    }

    fn offers_pass(&self) -> bool {
        let is_up = |offers: &Offers| !self.replicas[offers.replica].is_cut;
        self.offers.as_ref().is_some_and(is_up) && !self.stores_nothing
    }

    pub(super) fn offer(&mut self, offered: pb::Offered) {
        if !self.offers_pass() {
            return;
        }
        let (now_ms, ledger) = (self.clock_ms(), &mut self.ledger);
        (ledger.able_at_ms).extend((!offered.cannot_finish).then_some((offered.run, now_ms)));
        (ledger.pool_at_ms)
            .extend((offered.pool_wait_ms < u32::MAX).then_some((offered.run, now_ms)));
        if let Ok(Entry::Orders(orders)) = Entry::decode(&ledger.tip().network, offered.orders) {
            assert!(orders.promises() <= self.promise_credit as usize || self.promise_credit == 0);
            ledger.orders.extend((!self.loses_orders).then_some(orders));
        }
        for entry in offered.entries {
            let offers = self.offers.as_mut().unwrap();
            assert!(
                offers.received < offers.credit,
                "a batch was sent without credit"
            );
            offers.received += entry.len() as u64;
            offers.taken += 1;
            let stream = offers.stream;
            self.log_free = self.log_free.max(self.now) + self.log_time * entry.len() as u32;
            let to_followers = self.link.carry(self.now, 2 * entry.len());
            match self.log_free - self.now + to_followers + self.quorum_time {
                Duration::ZERO => self.store(stream, entry),
                wait => self.after(wait, move |it| {
                    it.store(stream, entry);
                    it.grant();
                }),
            }
        }
        self.grant();
    }

    fn store(&mut self, stream: StreamId, entry: bytes::Bytes) {
        if let Some(offers) = self.offers.as_mut().filter(|it| it.stream == stream) {
            offers.stored += 1;
        }
        self.batches += 1;
        let network = self.ledger.network.genesis.network();
        self.ledger.store(&Batch::decode(&network, entry).unwrap());
    }

    pub(super) fn renew_credit(&mut self) {
        if let Some(offers) = &mut self.offers {
            offers.credit = offers.credit.max(offers.received + self.credit_per_block);
        }
        self.grant();
    }

    fn grant(&mut self) {
        let Some(offers) = self.offers.as_ref().filter(|_| self.offers_pass()) else {
            return;
        };
        let (now_ms, ledger) = (self.clock_ms(), &self.ledger);
        let is_orphan = |run: &u64| ledger.able_at_ms[run] + ORPHANED_AFTER_MS <= now_ms;
        let mut reach_pool = ledger.pool_at_ms.iter().filter(|it| now_ms < it.1 + 1000);
        let grant = pb::Grant {
            promise_credit: self.promise_credit,
            orphan: ledger.reservations.keepers().find(is_orphan).unwrap_or(0),
            others_reach_pool: reach_pool.any(|it| *it.0 != self.run),
            gateways: self.gateways,
            taken: offers.taken,
            stored: offers.stored,
            credit_bytes: offers.credit,
            leader: self.leader as u32,
            others_delay_ms: self.others_delay_ms,
            open_for_us: self.closes.duration_since(self.now).as_micros() as u32,
            ..pb::Grant::default()
        };
        let stream = offers.stream;
        self.answer_after(offers.replica, move |it, _| {
            it.gateway.handle_grant(it.now, stream, &grant)
        });
    }

    /// Whatever the old leader had not stored is lost.
    pub fn change_leader(&mut self, leader: usize) {
        (self.leader, self.stores_nothing) = (leader, false);
        if let Some(Offers { stream, .. }) = self.offers.take() {
            self.after(MS, move |it| {
                it.gateway
                    .handle_stream_ended(it.now, stream, Some(leader as u32))
            });
        }
    }
}
