//! Checks every answer, keeps what the audit needs of it, and hands it to its asker.

use tally_api::{
    AccountAnswer, Answer, BlockPathAnswer, Cause, NotesPage, NullifiersAnswer, Refusal, ReplyBody,
    Response,
};
use tally_protocol::{NeverReason, Outcome, SignedHeader};

use super::{
    device::Device,
    impatience::is_final,
    network::{Asked, Asker, CallPurpose},
    shard::Shard,
};
use crate::workload::WalletId;

type Reply = Result<Response, Refusal>;

/// The header that an answer rests on.
fn header_of(answer: &Answer) -> Option<&SignedHeader> {
    match answer {
        Answer::Header(tip)
        | Answer::Account(AccountAnswer { tip, .. })
        | Answer::Nullifiers(NullifiersAnswer { tip, .. })
        | Answer::BlockPath(BlockPathAnswer { tip, .. })
        | Answer::Notes(NotesPage { tip, .. }) => Some(tip),
        Answer::Outcome(Outcome::Committed(receipt)) => Some(&receipt.block),
        Answer::Outcome(outcome) => outcome.tip(),
        _ => None,
    }
}

/// A client refuses a call itself, with this text, if its link has too many.
const LINK_IS_FULL: &str = "too many calls are in flight on this link";

fn is_a_gateways_pause(refusal: &Refusal) -> bool {
    matches!(refusal.cause(), Cause::PoolFull | Cause::Overloaded)
        && !refusal.is_queued
        && refusal.message != LINK_IS_FULL
}

fn is_a_promise(reply: &Reply) -> bool {
    match reply {
        Ok(response) => matches!(response.answer, Answer::Outcome(Outcome::Accepted { .. })),
        Err(refusal) => refusal.is_queued,
    }
}

impl Shard<'_> {
    pub fn deliver(&mut self, asker: Asker, body: ReplyBody) {
        let reply = body.into_response();
        self.evidence.promises += u64::from(is_a_promise(&reply));
        let sound = reply
            .as_ref()
            .is_ok_and(|response| self.check(&asker, response));
        if let (Ok(response), false) = (&reply, sound) {
            self.count_bad_answer(&format_args!("{asker:?} got {response:?}"));
        }
        match (asker.purpose, reply) {
            (CallPurpose::Extra(_), reply) if !is_final(&reply) => {
                self.evidence.second(self.now).refusals += u32::from(reply.is_err());
            }
            (CallPurpose::Wallet(asked) | CallPurpose::Extra(asked), reply) => {
                self.with_device(asked.device, |shard, device| {
                    shard.tell_wallet(device, asked, &asker, reply, sound)
                });
            }
            (CallPurpose::Read(phone), Ok(response)) if sound => {
                self.evidence.second(self.now).reads_served += 1;
                self.remember_read(phone, &response);
            }
            (CallPurpose::Read(_), _) => self.evidence.second(self.now).reads_failed += 1,
            (CallPurpose::Dial(phone), reply) => self.dialled(phone, reply.is_ok()),
            (CallPurpose::Unheeded, _) => {}
        }
    }

    fn count_bad_answer(&mut self, what: &dyn std::fmt::Display) {
        self.evidence.bad_answers += 1;
        if self.evidence.bad_answers.is_power_of_two() {
            eprintln!(
                "a wrong answer at {} ms: {:.900}",
                self.now,
                what.to_string()
            );
        }
    }

    /// Whether the answer is from no older block than its asker had seen, and its proofs hold.
    fn check(&mut self, asker: &Asker, response: &Response) -> bool {
        let header = header_of(&response.answer);
        let attested = header.is_none_or(|header| {
            let is_news =
                asker.alone && !self.is_in_bulk && header.header.height > asker.seen_height;
            (!is_news || header.clone().check(self.headers.keyring()).is_ok())
                && self.check_header(header)
        });
        let holds = match (&response.answer, asker.about, asker.purpose) {
            (Answer::Outcome(Outcome::Committed(receipt)), Some(id), purpose) => {
                // A wallet's own receipts are kept when it takes them.
                if matches!(purpose, CallPurpose::Unheeded) {
                    self.evidence.receipts.push((id.into(), receipt.height()));
                }
                receipt.clone().check(&self.headers, id).is_ok()
            }
            (Answer::Outcome(Outcome::Never { .. }), Some(id), _) => {
                self.evidence.nevers.push(id.into());
                true
            }
            (Answer::Outcome(Outcome::Committed(_)), ..) => true,
            (answer, _, CallPurpose::Read(phone)) => {
                matches!(answer, Answer::Account(AccountAnswer { tip, proof, .. })
                if tip.header.height >= asker.seen_height
                    && matches!(proof.check(&tip.header, &self.world.readers[phone as usize]), Ok(Some(_))))
            }
            _ => header.is_none_or(|signed| match asker.block {
                Some(block) => signed.header.height == block,
                None => signed.header.height >= asker.seen_height,
            }),
        };
        attested && holds && response.height >= asker.seen_height
    }

    fn check_header(&mut self, signed: &SignedHeader) -> bool {
        let height = signed.header.height;
        if self.known_headers.get(&height) == Some(&signed.header) {
            return true;
        }
        let Ok(checked) = self.headers.check(signed.clone()) else {
            return false;
        };
        self.evidence.headers.insert((height, checked.hash()));
        self.known_headers.insert(height, signed.header.clone());
        if height > self.tip.height {
            self.tip = signed.header.clone();
            self.release_stale();
        }
        true
    }

    fn remember_read(&mut self, phone: WalletId, response: &Response) {
        let seen = &mut self.read_heights[self.world.placement.of(phone).1];
        *seen = header_of(&response.answer)
            .map_or(0, |tip| tip.header.height as u32)
            .max(*seen);
    }

    /// A call about `attempt` was refused, which excuses only that attempt's payments.
    fn note_pause(&self, attempt: usize, refusal: &Refusal) {
        for &payment in &self.evidence.built[attempt].pays {
            let mut row = self.world.row(payment);
            if row.expired.or(row.receipt).or(row.failed).is_none() {
                row.pause = Some((self.now, self.now.saturating_add(refusal.retry_after_ms)));
            }
        }
    }

    fn tell_wallet(
        &mut self,
        device: &mut Device,
        asked: Asked,
        asker: &Asker,
        reply: Reply,
        sound: bool,
    ) {
        device.under_way.retain(|it| it.1 != asker.ticket);
        if asked.connection != device.connection {
            return;
        }
        device.used_at = device.used_at.map(|_| self.now);
        self.evidence.second(self.now).refusals += u32::from(reply.is_err());
        if !device.wallet.awaits(asked.call) {
            return;
        }
        match &reply {
            Err(refusal) => {
                let attempt = asker.about.and_then(|id| device.attempt_mut(id));
                let attempt = attempt.map(|attempt| attempt.built);
                if attempt.is_some_and(|attempt| device.ignores(asked.call, attempt, refusal)) {
                    return;
                }
                if let Some(attempt) = attempt.filter(|_| is_a_gateways_pause(refusal)) {
                    self.note_pause(attempt, refusal);
                }
            }
            Ok(Response { answer, .. }) => {
                let expired = matches!(
                    answer,
                    Answer::Outcome(Outcome::Never {
                        reason: NeverReason::Expired,
                        ..
                    })
                );
                self.evidence.second(self.now).expiries += u32::from(expired);
                let tip = header_of(answer).filter(|_| sound);
                device.seen_height = tip
                    .map_or(0, |tip| tip.header.height)
                    .max(device.seen_height);
            }
        }
        let should_satisfy = sound
            && !matches!(
                &reply,
                Ok(Response {
                    answer: Answer::Outcome(Outcome::Pending { .. }),
                    ..
                })
            );
        device
            .wallet
            .handle_reply(self.time(device), &self.headers, asked.call, reply);
        // The wallet checks the paths of notes, nullifiers and records, and says when one fails.
        if let Some(setback) = self.drive(device).filter(|_| should_satisfy) {
            self.count_bad_answer(&setback);
        }
    }
}

#[test]
fn a_clients_own_refusal_is_no_pause() {
    use std::time::Duration;

    use tally_client::{Patience, machine::Machine};

    let (now, tip) = (Duration::from_secs(1), tally_api::Call::TIP.at_least(0));
    let mut client = Machine::back_end(now, 1, Patience::BACK_END, false, rand::make_rng());
    let mut sends = std::iter::repeat_with(|| client.send_to(now, 0, tip.clone().into()));
    let own = sends.find_map(Result::err).unwrap();
    assert_eq!(own.cause(), Cause::Overloaded);
    assert!(!is_a_gateways_pause(&own));
    assert!(is_a_gateways_pause(&Refusal::new(own.cause(), "busy")));
}
