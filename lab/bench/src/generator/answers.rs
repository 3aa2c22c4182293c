//! Checks every answer, keeps what the audit needs of it, and hands it to its asker.

use tally_api::{AccountAnswer, Answer, NotesPage, NullifiersAnswer, Refusal, ReplyBody, Response};
use tally_protocol::{NeverReason, Outcome, SignedHeader};

use super::{
    device::Device,
    network::{Asker, Line, Purpose},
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
        | Answer::Notes(NotesPage { tip, .. }) => Some(tip),
        Answer::Outcome(Outcome::Committed(receipt)) => Some(&receipt.block),
        _ => None,
    }
}

impl Shard<'_> {
    pub fn deliver(&mut self, asker: Asker, body: ReplyBody) {
        let reply = body.into_response();
        let sound = reply
            .as_ref()
            .is_ok_and(|response| self.check(&asker, response));
        if let (Ok(response), false) = (&reply, sound) {
            self.count_bad_answer(&format_args!("{asker:?} got {response:?}"));
        }
        match (asker.purpose, reply) {
            (
                Purpose::Status(_),
                Err(_)
                | Ok(Response {
                    answer: Answer::Outcome(Outcome::Pending { .. }),
                    ..
                }),
            ) => {}
            (Purpose::Wallet(line) | Purpose::Status(line), reply) => {
                self.with_device(line.device, |shard, device| {
                    shard.tell_wallet(device, line, &asker, reply, sound)
                });
            }
            (Purpose::Read(phone), Ok(response)) if sound => {
                self.evidence.second(self.now).reads_served += 1;
                self.remember_read(phone, &response);
            }
            (Purpose::Read(_), _) => self.evidence.second(self.now).reads_failed += 1,
            (Purpose::Stale(spare), reply) => self.build_stale(spare, reply.ok()),
            (Purpose::Dial(phone), reply) => self.dialled(phone, reply.is_ok()),
            (Purpose::Unheeded, _) => {}
        }
    }

    fn count_bad_answer(&mut self, what: &dyn std::fmt::Display) {
        self.evidence.bad_answers += 1;
        if self.evidence.bad_answers == 1 {
            eprintln!("a wrong answer at {} ms: {what}", self.now);
        }
    }

    /// Whether the answer is from no older block than its asker had seen, and its proofs hold.
    fn check(&mut self, asker: &Asker, response: &Response) -> bool {
        let header = header_of(&response.answer);
        let attested = header.is_none_or(|header| {
            let is_news = asker.alone && header.header.height > asker.seen_height;
            (!is_news || header.clone().check(self.headers.genesis()).is_ok())
                && self.check_header(header)
        });
        let holds = match (&response.answer, asker.about, asker.purpose) {
            (Answer::Outcome(Outcome::Committed(receipt)), Some(id), purpose) => {
                // A wallet's own receipts are kept when it takes them.
                if matches!(purpose, Purpose::Unheeded) {
                    self.evidence.receipts.push((id.into(), receipt.height()));
                }
                receipt.clone().check(&self.headers, id).is_ok()
            }
            (Answer::Outcome(Outcome::Never(_)), Some(id), _) => {
                self.evidence.nevers.push(id.into());
                true
            }
            (Answer::Outcome(_), ..) => true,
            (answer, _, Purpose::Read(phone)) => {
                matches!(answer, Answer::Account(AccountAnswer { tip, proof })
                if tip.header.height >= asker.seen_height
                    && matches!(proof.check(&tip.header, &self.world.readers[phone as usize]), Ok(Some(_))))
            }
            _ => header.is_none_or(|tip| tip.header.height >= asker.seen_height),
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
        self.release_stale(height);
        true
    }

    fn remember_read(&mut self, phone: WalletId, response: &Response) {
        let seen = &mut self.read_heights[self.world.placement.of(phone).1];
        *seen = header_of(&response.answer)
            .map_or(0, |tip| tip.header.height as u32)
            .max(*seen);
    }

    fn tell_wallet(
        &mut self,
        device: &mut Device,
        line: Line,
        asker: &Asker,
        reply: Reply,
        sound: bool,
    ) {
        if line.connection != device.connection {
            return;
        }
        device.used_at = device.used_at.map(|_| self.now);
        self.evidence.second(self.now).refusals += u32::from(reply.is_err());
        if !device.wallet.awaits(line.call) {
            return;
        }
        let mut should_satisfy = sound;
        match &reply {
            Err(refusal) if asker.about.is_some() => {
                for &payment in &self.evidence.built[device.built].pays {
                    self.world.row(payment).told_to_wait = refusal.retry_after_ms > 0;
                }
                if device.ignores(line.call, refusal) {
                    return;
                }
            }
            Err(_) => {}
            Ok(response) => match &response.answer {
                Answer::Outcome(Outcome::Pending { .. }) => should_satisfy = false,
                Answer::Outcome(Outcome::Never(never)) => {
                    self.evidence.second(self.now).expiries +=
                        u32::from(never.reason == NeverReason::Expired);
                }
                answer => {
                    let height = header_of(answer)
                        .filter(|_| sound)
                        .map_or(0, |tip| tip.header.height);
                    device.seen_height = device.seen_height.max(height);
                }
            },
        }
        device
            .wallet
            .handle_reply(device.time(self.now), &self.headers, line.call, reply);
        // The wallet checks the paths of notes, nullifiers and records, and says when one fails.
        if let Some(setback) = self.drive(device).filter(|_| should_satisfy) {
            self.count_bad_answer(&setback);
        }
    }
}
