//! Each stream's watches, and its place in the chain.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tally_api::{
    AccountRow, Cause, Refusal,
    pb::{AccountsLostRace, Cut, Interest, Opening, Slice},
};
use tally_protocol::{AccountReservations, Run};

use crate::{
    AccountKey, Block, RegisterNews,
    block::{Selection, list, pack},
    watchers::{PAGE, Slot, Slots, TABLES, Watchers, page_and_bit},
};

/// A gateway that comes from another replica is sent the blocks that it has missed, up to this many.
pub const KEPT_BLOCKS: usize = 64;
/// Fewer are kept at over 150,000 transactions a second.
const KEPT_BYTES: usize = 256 << 20;
/// Those that have ended count until they are swept out, which takes two seconds' blocks.
pub const MAX_STREAMS: usize = 1024;
/// The accounts and tags of one stream. A stream that asks for more is ended.
pub const MAX_WATCHES: usize = 1 << 23;
/// Of all streams, which is about a gigabyte.
const MAX_WATCHES_IN_ALL: usize = 1 << 25;
/// A slice answers no further interest once it has this many rows, which take a few milliseconds.
const ROWS_PER_SLICE: usize = 8192;
/// A megabyte of a run's accounts.
const KEPT_PER_SLICE: usize = 1 << 16;
/// They are only hints, so more than this between two blocks are dropped, and so is a long one.
const MAX_LOST_RACES: usize = 4096;
const MAX_LOST_RACE_BYTES: usize = 256;
const TABLES_SWEPT_PER_BLOCK: usize = TABLES / 16;

pub type StreamId = u64;

/// The ledger after a block.
pub trait State {
    /// For each key, the row of the open account whose id starts with it, or else
    /// [`AccountRow::unopened`].
    fn rows(&self, keys: &[AccountKey]) -> Vec<AccountRow>;

    /// Every revoked key, and the requirements.
    fn register(&self) -> RegisterNews;

    /// Of those among these accounts that have any.
    fn reservations(&self, keys: &[AccountKey]) -> Vec<Arc<AccountReservations>>;

    /// The accounts of which `run` keeps a reservation.
    fn kept_by(&self, run: Run) -> Vec<AccountKey>;
}

#[derive(Debug)]
pub enum Output {
    Slice(StreamId, Box<Slice>),
    /// Nothing follows for that stream, and whatever else it says is ignored.
    End(StreamId, Refusal),
}

/// Its owner calls `handle_*` methods, and then [`Self::poll_output`] until it is empty. Each poll cuts
/// at most one block, so inputs may come between them.
pub struct Subscriptions<S> {
    /// Consecutive, oldest first.
    recent: VecDeque<Arc<Block>>,
    recent_bytes: usize,
    /// After the newest of those.
    state: Option<S>,
    streams: BTreeMap<StreamId, Stream>,
    accounts: Watchers<16>,
    tags: Watchers<8>,
    /// The slots of streams that have ended, each with the number of tables that may still name it.
    ended: BTreeMap<Slot, usize>,
    next_swept: usize,
    /// The newest block when some tables were last swept.
    swept_at: Option<u64>,
    /// For the next new block.
    lost_races: Vec<(AccountKey, AccountsLostRace)>,
    outputs: VecDeque<Output>,
}

#[derive(Default)]
struct Stream {
    slot: Slot,
    watches: usize,
    from_height: Option<u64>,
    run: Run,
    /// The accounts of its run that it has yet to be told of.
    kept: VecDeque<AccountKey>,
    /// The next block to send, once the opening has ended.
    next: Option<u64>,
    has_block: bool,
    /// It has been level with the newest block, so no other stream's replay holds it up.
    is_live: bool,
    /// The serials of the last interest that came, and of the last that a slice has put in force.
    heard: u64,
    in_force: u64,
    /// The interests between them that add accounts, and how many they add.
    unanswered: VecDeque<(u64, Vec<AccountKey>)>,
    rows_owed: usize,
    /// The gateway waits for an answer, which so cannot wait for a block.
    is_awaited: bool,
}

impl<S> Default for Subscriptions<S> {
    fn default() -> Self {
        Self {
            recent: VecDeque::new(),
            recent_bytes: 0,
            state: None,
            streams: BTreeMap::new(),
            accounts: Watchers::default(),
            tags: Watchers::default(),
            ended: BTreeMap::new(),
            next_swept: 0,
            swept_at: None,
            lost_races: Vec::new(),
            outputs: VecDeque::new(),
        }
    }
}

impl<S: State> Subscriptions<S> {
    /// `state` is the one after `block`. A block that is not the next by height ends every stream.
    pub fn handle_block(&mut self, block: Arc<Block>, state: S) {
        if self.newest().is_some_and(|it| it + 1 != block.height) {
            self.handle_gap();
        }
        while self.recent.len() >= KEPT_BLOCKS || self.recent_bytes > KEPT_BYTES {
            self.recent_bytes -= (self.recent.pop_front()).map_or(0, |it| it.contents.memory());
        }
        self.recent_bytes += block.contents.memory();
        self.recent.push_back(block);
        self.state = Some(state);
        // No cut would take them, and each keeps the whole message that it came in.
        if self.streams.is_empty() {
            self.lost_races.clear();
        }
        let oldest = self.recent[0].height;
        let why = Refusal::new(Cause::Overloaded, "the stream fell behind");
        self.end_where(|it| it.next.is_some_and(|next| next < oldest), &why);
    }

    /// The next block will not follow the last. It lets go of the state.
    pub fn handle_gap(&mut self) {
        (self.recent, self.recent_bytes, self.state) = Default::default();
        self.end_streams();
    }

    /// Sends every gateway to another replica.
    pub fn end_streams(&mut self) {
        let why = Refusal::new(Cause::Unavailable, "this replica has stopped serving");
        self.end_where(|_| true, &why);
    }

    /// A stream begins with the interest that has an `opening`, of which only `from_height` and `run` are read.
    pub fn handle_interest(&mut self, id: StreamId, interest: &Interest) {
        if let Err(why) = self.take(id, interest) {
            self.end(id, why);
        }
    }

    /// Passes them to the streams that watch their accounts.
    pub fn handle_lost_races(&mut self, races: Vec<AccountsLostRace>) {
        let room = MAX_LOST_RACES - self.lost_races.len();
        let races = races
            .into_iter()
            .filter(|it| it.race.len() <= MAX_LOST_RACE_BYTES);
        let keyed = races.filter_map(|it| Some((it.account[..].try_into().ok()?, it)));
        self.lost_races.extend(keyed.take(room));
    }

    /// The gateway has gone, or does not take its slices.
    pub fn handle_closed(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.remove(&id) {
            self.ended.insert(stream.slot, TABLES);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            self.make_slices();
        }
        self.outputs.pop_front()
    }

    /// The open streams, and their watches.
    pub fn counts(&self) -> (usize, usize) {
        let watches = self.streams.values().map(|it| it.watches);
        (self.streams.len(), watches.sum())
    }

    fn newest(&self) -> Option<u64> {
        self.recent.back().map(|it| it.height)
    }

    fn open(&mut self, id: StreamId, opening: &Opening) -> Result<(), Refusal> {
        let mut is_taken = [false; MAX_STREAMS];
        let slots = self.streams.values().map(|it| &it.slot);
        (slots.chain(self.ended.keys())).for_each(|slot| is_taken[*slot] = true);
        let full = || Refusal::new(Cause::Overloaded, "this replica has too many streams");
        let stream = Stream {
            slot: is_taken.iter().position(|it| !it).ok_or_else(full)?,
            from_height: opening.from_height,
            run: opening.run,
            ..Stream::default()
        };
        self.streams.insert(id, stream);
        Ok(())
    }

    fn take(&mut self, id: StreamId, interest: &Interest) -> Result<(), Refusal> {
        if let Some(opening) = &interest.opening
            && !self.streams.contains_key(&id)
        {
            self.open(id, opening)?;
        }
        let (_, in_all) = self.counts();
        let Some(stream) = self.streams.get_mut(&id) else {
            return Ok(());
        };
        if interest.serial != stream.heard + 1 {
            let why = "interests must be numbered in order";
            return Err(Refusal::new(Cause::Malformed, why));
        }
        stream.heard = interest.serial;

        let (slot, others) = (stream.slot, in_all - stream.watches);
        let (accounts, tags) = (keys(&interest.add_accounts)?, keys(&interest.add_tags)?);
        for key in keys(&interest.drop_accounts)? {
            stream.watches -= usize::from(self.accounts.remove(slot, key));
        }
        for key in keys(&interest.drop_tags)? {
            stream.watches -= usize::from(self.tags.remove(slot, key));
        }
        (accounts.iter())
            .for_each(|key| stream.watches += usize::from(self.accounts.add(slot, key)));
        (tags.iter()).for_each(|key| stream.watches += usize::from(self.tags.add(slot, key)));
        if !accounts.is_empty() {
            (stream.unanswered).push_back((interest.serial, accounts.to_vec()));
            stream.rows_owed += accounts.len();
        }
        if stream.watches.max(stream.rows_owed) > MAX_WATCHES
            || stream.watches + others > MAX_WATCHES_IN_ALL
        {
            return Err(Refusal::new(
                Cause::Overloaded,
                "there are too many watches",
            ));
        }
        let has_drops = !interest.drop_accounts.is_empty() || !interest.drop_tags.is_empty();
        stream.is_awaited |= !accounts.is_empty() || !tags.is_empty() || !has_drops;

        if interest.ends_opening && stream.next.is_none() {
            let at_hand = self.recent.front().zip(self.recent.back());
            let (oldest, newest) = at_hand
                .map(|(oldest, newest)| (oldest.height, newest.height))
                .filter(|(_, newest)| stream.from_height <= Some(newest + 1))
                .ok_or_else(|| Refusal::new(Cause::Behind, "this replica is behind the caller"))?;
            let wanted = (stream.from_height).filter(|it| (oldest..=newest).contains(it));
            stream.next = wanted.or(Some(newest));
        }
        Ok(())
    }

    fn end(&mut self, id: StreamId, why: Refusal) {
        self.handle_closed(id);
        self.outputs.push_back(Output::End(id, why));
    }

    fn end_where(&mut self, ends: impl Fn(&Stream) -> bool, why: &Refusal) {
        let ending = self.streams.iter().filter(|(_, it)| ends(it));
        for id in Vec::from_iter(ending.map(|(id, _)| *id)) {
            self.end(id, why.clone());
        }
    }

    /// New blocks go first, then first rows, and then replays. The replay that is furthest behind
    /// goes before the others, so that they share their look-ups once it has reached them.
    fn make_slices(&mut self) {
        let (Some(newest), Some(state)) = (self.newest(), &self.state) else {
            return;
        };
        let due = |it: &Stream| Some((!it.is_live, it.next.filter(|next| *next <= newest)?));
        let due = self.streams.values().filter_map(due).min();
        if due.is_none_or(|(is_replay, _)| is_replay) {
            for (id, stream) in &mut self.streams {
                if stream.is_awaited && stream.next > Some(newest) {
                    let slice = stream.slice(None, Some(state));
                    self.outputs.push_back(Output::Slice(*id, slice));
                }
            }
        }
        match due {
            _ if !self.outputs.is_empty() => {}
            Some((_, height)) => self.cut(height),
            None => self.sweep(),
        }
    }

    /// For every stream whose next block it is.
    fn cut(&mut self, height: u64) {
        let at = (height - self.recent[0].height) as usize;
        let (block, state) = (&self.recent[at], self.state.as_ref());
        let (whole, is_newest) = (&block.contents, at + 1 == self.recent.len());
        let streams = self.streams.iter_mut();
        let streams = Vec::from_iter(streams.filter(|(_, it)| it.next == Some(height)));
        let among = mask(streams.iter().map(|(_, it)| it.slot));

        let highest = streams.iter().map(|(_, it)| it.slot).max();
        let mut parts = vec![Selection::default(); highest.map_or(0, |it| it + 1)];
        let accepted = whole.changes.iter().map(|row| &row.account);
        (self.accounts).find(accepted, &among, |slot, at| parts[slot].accepted.push(at));
        let rejected = whole.rejected.iter().map(|(account, ..)| account);
        (self.accounts).find(rejected, &among, |slot, at| parts[slot].rejected.push(at));
        (self.tags).find(whole.tags.iter(), &among, |slot, at| {
            parts[slot].notes.push(at);
        });
        let reserved = (whole.reservations.iter())
            .map(|it| it.account.0.first_chunk().expect("16 is below 32"));
        (self.accounts).find(reserved, &among, |slot, at| {
            parts[slot].reservations.push(at)
        });
        if is_newest {
            let races = std::mem::take(&mut self.lost_races);
            (self.accounts).find(races.iter().map(|it| &it.0), &among, |slot, at| {
                parts[slot].lost_races.push(races[at as usize].1.clone());
            });
        }
        let mut kept = BTreeMap::<_, Vec<_>>::new();
        (whole.kept.iter()).for_each(|(run, key)| kept.entry(run).or_default().push(*key));

        for (id, stream) in streams {
            if stream.is_live {
                (stream.kept).extend(kept.get(&stream.run).into_iter().flatten());
            } else if let Some(state) = state.filter(|_| is_newest) {
                stream.kept = state.kept_by(stream.run).into();
            }
            let register = match state.filter(|_| !stream.has_block) {
                Some(state) => state.register(),
                None => whole.register.clone(),
            };
            let cut = block.cut(std::mem::take(&mut parts[stream.slot]), register);
            (stream.next, stream.has_block) = (Some(height + 1), true);
            stream.is_live |= is_newest;
            let slice = stream.slice(Some(cut), state.filter(|_| is_newest));
            self.outputs.push_back(Output::Slice(*id, slice));
        }
    }

    /// Forgets some of the watches of streams that have ended. All at once would hold up a block.
    fn sweep(&mut self) {
        if self.swept_at == self.newest() || self.ended.is_empty() {
            return;
        }
        self.swept_at = self.newest();
        let gone = mask(self.ended.keys().copied());
        for _ in 0..TABLES_SWEPT_PER_BLOCK {
            self.accounts.sweep(self.next_swept, &gone);
            self.tags.sweep(self.next_swept, &gone);
            self.next_swept = (self.next_swept + 1) % TABLES;
        }
        self.ended.retain(|_, tables| {
            *tables -= TABLES_SWEPT_PER_BLOCK;
            *tables > 0
        });
    }
}

impl Stream {
    /// Interests come into force only with a `state`, which is the one after the stream's newest block.
    fn slice(&mut self, block: Option<Cut>, state: Option<&impl State>) -> Box<Slice> {
        let (mut rows, mut reservations) = (Vec::new(), Vec::new());
        if let Some(state) = state {
            let mut keys = Vec::new();
            while let Some((_, added)) =
                (self.unanswered).pop_front_if(|_| keys.len() < ROWS_PER_SLICE)
            {
                keys.extend(added);
            }
            (rows, reservations) = (state.rows(&keys), state.reservations(&keys));
            self.rows_owed -= keys.len();
            self.in_force = (self.unanswered.front()).map_or(self.heard, |(serial, _)| serial - 1);
            self.is_awaited = !self.unanswered.is_empty();
        }
        let kept = Vec::from_iter(self.kept.drain(..self.kept.len().min(KEPT_PER_SLICE)));
        Box::new(Slice {
            block,
            serial: self.in_force,
            first_rows: pack(&rows),
            height: self.next.map_or(0, |next| next - 1),
            first_reservations: list(&reservations),
            kept: pack(&kept),
        })
    }
}

fn keys<const N: usize>(bytes: &[u8]) -> Result<&[[u8; N]], Refusal> {
    match bytes.as_chunks() {
        (keys, []) => Ok(keys),
        _ => Err(Refusal::new(Cause::Malformed, "a key is cut short")),
    }
}

fn mask(slots: impl Iterator<Item = Slot>) -> [Slots; MAX_STREAMS / PAGE] {
    let mut mask = [0; _];
    (slots.map(page_and_bit)).for_each(|(page, bit)| mask[page] |= bit);
    mask
}
