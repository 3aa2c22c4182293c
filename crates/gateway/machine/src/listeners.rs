//! Mailboxes that wallets are waiting on, matched against each block of the feed.

use std::{ops::Range, time::Instant};

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use smart_default::SmartDefault;
use tally_api::{Call, Cause, Refusal, ReplyBody, pb};
use tally_protocol::Tag;

use crate::{
    Caller, Client,
    budget::Budget,
    chain::Chain,
    limits::{
        BLOCKS_AHEAD, FEWEST_ASKED, LISTENERS, LISTENERS_SWEPT, NOTE_BURST, NOTE_COST,
        NOTES_LINGER, TICKS_TO_ASK_ALL,
    },
    outbox::{Asker, Outbox, Purpose},
    shares::Shares,
};

/// Any read of a mailbox. One that does not wait has `until` in the past.
pub(crate) struct Listener<C> {
    pub asker: Asker<C>,
    pub tag: Tag,
    /// The mailbox has nothing for the caller before this position.
    pub from: u64,
    pub limit: u32,
    pub until: Instant,
}

/// A note wakes so many of its mailbox's listeners with its block. Anyone can listen to any mailbox,
/// so the rest are left to the sweep.
const WOKEN_AT_ONCE: usize = 1024;

struct Parked<C> {
    listener: Listener<C>,
    /// In its tag's list.
    place: u32,
    /// A block has had a note for it, which is at or after its `from`.
    is_owed: bool,
}

#[derive(SmartDefault)]
pub(crate) struct Listeners<C> {
    parked: Slab<Parked<C>>,
    by_tag: HashMap<Tag, SmallVec<[u32; 4]>>,
    #[default(Shares::new(LISTENERS))]
    shares: Shares<Client>,
    #[default(Budget::new(NOTE_BURST))]
    work: Budget,
    swept_to: usize,
    asked_to: usize,
    last_waited: Option<Instant>,
}

impl<C: Caller> Listeners<C> {
    pub fn len(&self) -> usize {
        self.parked.len()
    }

    /// Notes are most of a feed's bytes, so it carries them only while somebody listens.
    pub fn need_notes(&self, now: Instant) -> bool {
        self.last_waited.is_some_and(|at| now < at + NOTES_LINGER)
    }

    /// Answers from the blocks at hand, or waits for the next, or else asks a replica.
    pub fn serve(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>, listener: Listener<C>) {
        let (now, asker) = (out.now, &listener.asker);
        let may_wait = now < listener.until;
        if may_wait {
            self.last_waited = Some(now);
        }
        if let Some(chain) = chain.filter(|it| asker.min_height <= it.height() + BLOCKS_AHEAD) {
            let can_answer = chain.can_answer(now, asker.min_height);
            let holder = asker.client.holder();
            let is_cheap = !can_answer || self.work.is_spent(now, holder);
            // With a limit of 0 it only says whether there is a note.
            let limit = if is_cheap { 0 } else { listener.limit };
            match chain.page(listener.tag, listener.from, limit) {
                Some(page) if is_empty(&page) && may_wait => {
                    let from = page.next_position;
                    return self.park(out, Listener { from, ..listener });
                }
                Some(page) if can_answer && (limit > 0 || !page.more) => {
                    if !page.notes.is_empty() {
                        (self.work).spend(now, holder, NOTE_COST * page.notes.len() as u32);
                    }
                    return out.reply(listener.asker.caller, ReplyBody::Notes(page));
                }
                _ => {}
            }
        }
        let call = Call::Notes {
            tag: listener.tag,
            from_position: listener.from,
            limit: listener.limit,
            wait_ms: 0,
        };
        // Each answer then gets it further, so it cannot go round for ever.
        let min_height = asker.min_height.max(chain.map_or(0, Chain::height));
        out.ask(
            asker.client,
            call.at_least(min_height),
            Purpose::Listen(listener),
        );
    }

    pub fn replica_answered(
        &mut self,
        chain: Option<&Chain>,
        out: &mut Outbox<C>,
        mut listener: Listener<C>,
        reply: ReplyBody,
    ) {
        match reply {
            ReplyBody::Notes(page) if is_empty(&page) && out.now < listener.until => {
                // The replica may be ahead of the feed, whose older tip could not vouch for that position.
                listener.asker.min_height = listener.asker.min_height.max(page.height);
                listener.from = page.next_position;
                // A first block comes without its notes, and so wakes everyone.
                match chain.is_none_or(|it| listener.from >= it.tip().next_position()) {
                    true => self.park(out, listener),
                    false => self.serve(chain, out, listener),
                }
            }
            reply => out.reply(listener.asker.caller, reply),
        }
    }

    /// Wakes those whom the tip may concern. Without its notes, that is everyone.
    pub fn match_tip(&mut self, chain: &Chain, out: &mut Outbox<C>) {
        if self.parked.is_empty() {
            return;
        }
        let woken: Vec<u32> = match chain.tip_notes() {
            Some(notes) => {
                let mut woken = Vec::new();
                for list in notes.tags().filter_map(|tag| self.by_tag.get(&tag)) {
                    woken.extend(list.iter().take(WOKEN_AT_ONCE));
                    for key in list {
                        let it = &mut self.parked[*key as usize];
                        if !std::mem::replace(&mut it.is_owed, true) {
                            it.listener.from = it.listener.from.max(chain.tip().first_position);
                        }
                    }
                }
                woken
            }
            None => self.parked.iter().map(|(key, _)| key as u32).collect(),
        };
        // All leave first, since one that parks again may take another's key.
        let woken: Vec<_> = woken.iter().map(|key| self.take(*key as usize)).collect();
        for listener in woken {
            if !listener.asker.caller.is_gone() {
                self.serve(Some(chain), out, listener);
            }
        }
    }

    pub fn tick(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>) {
        self.work.forget_paid(out.now);
        if self.parked.is_empty() {
            return;
        }
        self.last_waited = Some(out.now);
        let keys = self.parked.capacity();
        let asked = (keys / TICKS_TO_ASK_ALL).clamp(FEWEST_ASKED, LISTENERS_SWEPT);
        for key in advance(&mut self.asked_to, asked, keys) {
            if (self.parked.get(key)).is_some_and(|it| it.listener.asker.caller.is_gone()) {
                self.take(key);
            }
        }
        for key in advance(&mut self.swept_to, LISTENERS_SWEPT, keys) {
            let Some(Parked {
                listener, is_owed, ..
            }) = self.parked.get(key)
            else {
                continue;
            };
            if self.shares.is_over(&listener.asker.client.holder()) {
                let Asker { caller, client, .. } = self.take(key).asker;
                out.refuse(caller, client, too_many());
            } else if *is_owed {
                let listener = self.take(key);
                self.serve(chain, out, listener);
            } else if listener.until <= out.now {
                let mut listener = self.take(key);
                listener.from = listener
                    .from
                    .max(chain.map_or(0, |it| it.tip().next_position()));
                self.serve(chain, out, listener);
            }
        }
    }

    pub fn refuse_all(&mut self, out: &mut Outbox<C>, refusal: &Refusal) {
        for (_, Parked { listener, .. }) in std::mem::take(self).parked {
            out.refuse_now(listener.asker.caller, refusal.clone());
        }
    }

    pub fn refuse_some(&mut self, out: &mut Outbox<C>, refusal: &Refusal, count: usize) {
        let keys: Vec<_> = self.parked.iter().take(count).map(|(key, _)| key).collect();
        for key in keys {
            out.refuse_now(self.take(key).asker.caller, refusal.clone());
        }
    }

    fn park(&mut self, out: &mut Outbox<C>, listener: Listener<C>) {
        let client = listener.asker.client;
        if !self.shares.try_take(client.holder(), 1) {
            return out.refuse(listener.asker.caller, client, too_many());
        }
        let list = self.by_tag.entry(listener.tag).or_default();
        list.push(self.parked.insert(Parked {
            listener,
            place: list.len() as u32,
            is_owed: false,
        }) as u32);
    }

    fn take(&mut self, key: usize) -> Listener<C> {
        let Parked {
            listener, place, ..
        } = self.parked.remove(key);
        let list = (self.by_tag.get_mut(&listener.tag)).expect("a parked listener is listed");
        list.swap_remove(place as usize);
        if let Some(moved) = list.get(place as usize) {
            self.parked[*moved as usize].place = place;
        } else if list.is_empty() {
            self.by_tag.remove(&listener.tag);
        }
        self.shares.give_back(listener.asker.client.holder(), 1);
        listener
    }
}

/// The next `count` of so many `keys`, in a walk that goes round them.
fn advance(cursor: &mut usize, count: usize, keys: usize) -> Range<usize> {
    let end = keys.min(*cursor + count);
    std::mem::replace(cursor, end % keys)..end
}

fn too_many() -> Refusal {
    Refusal::new(Cause::Overloaded, "too many mailboxes are being watched")
}

fn is_empty(page: &pb::NotesResponse) -> bool {
    page.notes.is_empty() && !page.more
}
