//! Mailboxes that wallets are waiting on, matched against each block of the feed.
//!
//! A parked listener has its tag watched. While that is live, the mailbox has no note from the
//! listener's `from` to the tip, unless it `is_owed` one. Until then, it has none before `from`.

use std::{ops::Range, time::Instant};

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use smart_default::SmartDefault;
use tally_api::{Call, Cause, Refusal, ReplyBody, pb};
use tally_protocol::Tag;

use crate::{
    Caller, Client,
    block::Notes,
    chain::ChainView,
    limits::{
        BLOCKS_AHEAD, FEWEST_ASKED, LISTENERS, LISTENERS_SWEPT, NOTE_BURST, NOTE_COST,
        TICKS_TO_ASK_ALL, WATCH_LINGER,
    },
    outbox::{Asker, Outbox, Purpose},
    rate_limit::RateLimit,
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
    /// The mailbox may have a note at or after its `from`.
    is_owed: bool,
}

#[derive(SmartDefault)]
pub(crate) struct Listeners<C> {
    parked: Slab<Parked<C>>,
    by_tag: HashMap<Tag, SmallVec<[u32; 4]>>,
    #[default(Shares::new(LISTENERS))]
    shares: Shares<Client>,
    #[default(RateLimit::new(NOTE_BURST))]
    work: RateLimit,
    swept_to: usize,
    asked_to: usize,
}

impl<C: Caller> Listeners<C> {
    pub fn len(&self) -> usize {
        self.parked.len()
    }

    /// Answers from the blocks at hand, or waits for the next, or else asks a replica.
    pub fn serve(&mut self, chain: Option<&ChainView>, out: &mut Outbox<C>, listener: Listener<C>) {
        let (now, asker) = (out.now, &listener.asker);
        let may_wait = now < listener.until;
        if may_wait {
            out.watches.tags.try_keep(now, listener.tag, WATCH_LINGER);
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
        let min_height = asker.min_height.max(chain.map_or(0, ChainView::height));
        out.ask(
            asker.client,
            call.at_least(min_height),
            Purpose::Listen(listener),
        );
    }

    pub fn replica_answered(
        &mut self,
        chain: Option<&ChainView>,
        out: &mut Outbox<C>,
        mut listener: Listener<C>,
        reply: ReplyBody,
    ) {
        match reply {
            ReplyBody::Notes(page) if is_empty(&page) && out.now < listener.until => {
                // The replica may be ahead of the feed, whose older tip could not vouch for that position.
                listener.asker.min_height = listener.asker.min_height.max(page.height);
                listener.from = page.next_position;
                match chain.is_none_or(|it| listener.from >= it.tip().next_position()) {
                    true => self.park(out, listener),
                    false => self.serve(chain, out, listener),
                }
            }
            reply => out.reply(listener.asker.caller, reply),
        }
    }

    /// Wakes those for whom the tip has notes, whether it brought them or left them out.
    pub fn match_tip(&mut self, chain: &ChainView, out: &mut Outbox<C>, overflowed: &[Tag]) {
        let brought = chain.tip_notes().into_iter().flat_map(Notes::tags);
        let tags = brought.chain(overflowed.iter().copied());
        self.wake(chain, out, tags, |it| {
            if chain.complete_from(&it.tag).is_some() {
                it.from = it.from.max(chain.tip().first_position);
            }
            true
        });
    }

    /// These tags have just become live. Wakes those who may have missed a note before that.
    pub fn tags_started(&mut self, chain: &ChainView, out: &mut Outbox<C>, tags: Vec<Tag>) {
        let start = chain.tip().next_position();
        self.wake(chain, out, tags.into_iter(), |it| it.from < start);
    }

    /// Of these tags' listeners who are owed nothing yet, `is_due` says which now are.
    fn wake(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        tags: impl Iterator<Item = Tag>,
        is_due: impl Fn(&mut Listener<C>) -> bool,
    ) {
        let mut woken = Vec::new();
        for list in tags.filter_map(|tag| self.by_tag.get(&tag)) {
            let most = woken.len() + WOKEN_AT_ONCE;
            for key in list {
                let it = &mut self.parked[*key as usize];
                it.is_owed = it.is_owed || is_due(&mut it.listener);
                woken.extend((it.is_owed && woken.len() < most).then_some(*key as usize));
            }
        }
        woken.sort_unstable();
        woken.dedup();
        // All leave first, since one that parks again may take another's key.
        let woken: Vec<_> = woken.iter().map(|key| self.take(out, *key)).collect();
        for listener in woken {
            if !listener.asker.caller.is_gone() {
                self.serve(Some(chain), out, listener);
            }
        }
    }

    pub fn tick(&mut self, chain: Option<&ChainView>, out: &mut Outbox<C>) {
        self.work.forget_paid(out.now);
        if self.parked.is_empty() {
            return;
        }
        let keys = self.parked.capacity();
        let asked = (keys / TICKS_TO_ASK_ALL).clamp(FEWEST_ASKED, LISTENERS_SWEPT);
        for key in advance(&mut self.asked_to, asked, keys) {
            if (self.parked.get(key)).is_some_and(|it| it.listener.asker.caller.is_gone()) {
                self.take(out, key);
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
                let Asker { caller, client, .. } = self.take(out, key).asker;
                out.refuse(caller, client, too_many());
            } else if *is_owed {
                let listener = self.take(out, key);
                self.serve(chain, out, listener);
            } else if listener.until <= out.now {
                let mut listener = self.take(out, key);
                if let Some(chain) = chain.filter(|it| it.complete_from(&listener.tag).is_some()) {
                    listener.from = listener.from.max(chain.tip().next_position());
                }
                self.serve(chain, out, listener);
            }
        }
    }

    pub fn refuse_all(&mut self, out: &mut Outbox<C>, refusal: &Refusal) {
        for (_, Parked { listener, .. }) in std::mem::take(self).parked {
            out.watches.tags.release(out.now, listener.tag);
            out.refuse_now(listener.asker.caller, refusal.clone());
        }
    }

    pub fn refuse_some(&mut self, out: &mut Outbox<C>, refusal: &Refusal, count: usize) {
        let keys: Vec<_> = self.parked.iter().take(count).map(|(key, _)| key).collect();
        for key in keys {
            let caller = self.take(out, key).asker.caller;
            out.refuse_now(caller, refusal.clone());
        }
    }

    fn park(&mut self, out: &mut Outbox<C>, listener: Listener<C>) {
        let client = listener.asker.client;
        if !self.shares.try_take(client.holder(), 1) {
            return out.refuse(listener.asker.caller, client, too_many());
        }
        out.watches.tags.retain(out.now, listener.tag);
        let list = self.by_tag.entry(listener.tag).or_default();
        list.push(self.parked.insert(Parked {
            listener,
            place: list.len() as u32,
            is_owed: false,
        }) as u32);
    }

    fn take(&mut self, out: &mut Outbox<C>, key: usize) -> Listener<C> {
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
        out.watches.tags.release(out.now, listener.tag);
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
