//! Slices against whole blocks, with random adds, drops, gaps and changes of replica.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use prost::Message;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_api::{
    AccountRow, Cause,
    pb::{AccountsLostRace, Cut, Interest, Opening, Slice},
};
use tally_protocol::{
    AccountId, AccountReservations, Hash, IntentId, ListTree, PartialTree, Rejection, Reservation,
    Run, decode,
};
use tally_watch::{
    AccountKey, Block, Contents, KEPT_BLOCKS, MAX_NOTES_OF_TAG, MAX_STREAMS, MAX_WATCHES, Output,
    RegisterNews, State, StreamId, Subscriptions,
};

type Tag = [u8; 8];
const NOTE_BYTES: usize = 120;

#[derive(Clone, Default)]
struct Ledger {
    height: u64,
    rows: Arc<BTreeMap<AccountKey, AccountRow>>,
    reserved: Reserved,
}

type Reserved = BTreeMap<AccountKey, Arc<AccountReservations>>;

fn unpack_reserved(bytes: &[u8]) -> Reserved {
    let all: Vec<Arc<AccountReservations>> = match bytes {
        [] => Vec::new(),
        _ => decode("reservations", bytes).unwrap(),
    };
    let keyed = |it: Arc<AccountReservations>| (*it.account.0.first_chunk().unwrap(), it);
    all.into_iter().map(keyed).collect()
}

impl State for Ledger {
    fn rows(&self, keys: &[AccountKey]) -> Vec<AccountRow> {
        let row = |key| *self.rows.get(key).unwrap_or(&AccountRow::unopened(*key));
        keys.iter().map(row).collect()
    }

    fn register(&self) -> RegisterNews {
        RegisterNews {
            revoked: Bytes::from_static(b"all"),
            ..RegisterNews::default()
        }
    }

    fn reservations(&self, keys: &[AccountKey]) -> Vec<Arc<AccountReservations>> {
        (keys
            .iter()
            .filter_map(|key| self.reserved.get(key))
            .cloned())
        .collect()
    }

    fn kept_by(&self, run: Run) -> Vec<AccountKey> {
        let kept = self
            .reserved
            .iter()
            .filter(|it| it.1.chain[0].keeper == run);
        kept.map(|(key, _)| *key).collect()
    }
}

impl Ledger {
    /// Gives the account one reservation, or with keeper 0 none.
    fn reserve(&mut self, block: &mut Contents, key: AccountKey, keeper: Run) {
        let one = Reservation {
            nonce: 1,
            intent: IntentId([0; 32]),
            old: [0; 16],
            new: [0; 16],
            until: 0,
            asked_at: 0,
            keys: tally_protocol::OrderKeys::UNTOLD,
            granted_at: self.height,
            keeper,
        };
        let held = Arc::new(AccountReservations {
            account: AccountId([key, [0; 16]].concat().try_into().unwrap()),
            chain: Vec::from_iter(Some(one).filter(|_| keeper != 0)),
            contested_until: 0,
        });
        self.reserved.insert(key, held.clone());
        self.reserved.retain(|_, it| !it.chain.is_empty());
        block.reservations.push(held);
        block.kept.extend((keeper != 0).then_some((keeper, key)));
    }

    /// Its header is its height.
    fn next_block(
        &mut self,
        rng: &mut ChaCha8Rng,
        [accepted, rejected]: [&[AccountKey]; 2],
        tags: &[Tag],
    ) -> Arc<Block> {
        self.height += 1;
        let changes = Vec::from_iter(accepted.iter().map(|key| {
            let id = AccountId([*key, [0; 16]].concat().try_into().unwrap());
            let row = AccountRow::new(&id, self.rows(&[*key])[0].nonce() + 1, &Hash(rng.random()));
            Arc::make_mut(&mut self.rows).insert(*key, row);
            row
        }));
        let mut tree = |count| ListTree::new((0..count).map(|_| Hash(rng.random())).collect());
        let (transactions, note_tree) = (tree(accepted.len()), tree(tags.len()));
        let note = |(commitment, tag): (&Hash, &Tag)| {
            let sealed = [7; NOTE_BYTES - 42];
            let length = (sealed.len() as u16).to_le_bytes();
            [&commitment.0[..], tag, &length, &sealed].concat()
        };
        let notes = note_tree.leaves().iter().zip(tags).flat_map(note).collect();
        let reject = |key: &AccountKey| (*key, IntentId(rng.random()), Rejection::Expired);
        Arc::new(Block {
            height: self.height,
            header: self.height.to_le_bytes().to_vec().into(),
            leader: None,
            contents: Contents::new(
                (transactions, changes),
                (note_tree, notes),
                rejected.iter().map(reject).collect(),
                RegisterNews::default(),
            ),
        })
    }
}

fn height_of(cut: &Cut) -> u64 {
    u64::from_le_bytes(cut.header[..].try_into().unwrap())
}

fn hashes(bytes: &[u8]) -> Vec<Hash> {
    bytes.as_chunks().0.iter().copied().map(Hash).collect()
}

fn assert_proves(tree: &ListTree, indexes: &[u32], leaves: &[Hash], proof: &[u8]) {
    let count = tree.leaves().len() as u32;
    assert!(PartialTree::check(&tree.root(), count, indexes, leaves, &hashes(proof)).is_some());
}

/// The serial that added each key, or 0 for one of the opening.
type Added<Key> = BTreeMap<Key, u64>;

#[derive(Default)]
struct Gateway {
    /// Its replica and stream.
    open: Option<(usize, StreamId)>,
    to_replica: VecDeque<Interest>,
    from_replica: VecDeque<Slice>,
    serial: u64,
    in_force: u64,
    has_block: bool,
    tip: Option<u64>,
    accounts: Added<AccountKey>,
    tags: Added<Tag>,
    /// Each with the serial that asked for it.
    rows_awaited: VecDeque<(u64, AccountKey)>,
    rows: BTreeMap<AccountKey, AccountRow>,
    /// Only what it says of `rows` counts.
    reserved: Reserved,
    /// The accounts that this stream has named to its run.
    kept: BTreeSet<AccountKey>,
}

fn run_of(stream: StreamId) -> Run {
    1 + stream % 3
}

impl Gateway {
    fn send(&mut self, interest: Interest) {
        self.serial += 1;
        let added = interest.add_accounts.as_chunks().0.iter();
        (self.rows_awaited).extend(added.map(|key| (self.serial, *key)));
        let serial = self.serial;
        self.to_replica.push_back(Interest { serial, ..interest });
    }

    fn open(&mut self, replica: usize, stream: StreamId) {
        *self = Self {
            open: Some((replica, stream)),
            tip: self.tip,
            accounts: self.accounts.keys().map(|key| (*key, 0)).collect(),
            tags: self.tags.keys().map(|key| (*key, 0)).collect(),
            rows: self.rows.clone(),
            reserved: self.reserved.clone(),
            ..Self::default()
        };
        self.send(Interest {
            opening: Some(Opening {
                from_height: self.tip.map(|it| it + 1),
                run: run_of(stream),
                ..Opening::default()
            }),
            add_accounts: self.accounts.keys().flatten().copied().collect(),
            ..Interest::default()
        });
        self.send(Interest {
            add_tags: self.tags.keys().flatten().copied().collect(),
            ends_opening: true,
            ..Interest::default()
        });
    }

    /// Drops the keys, or adds them, or both.
    fn change(&mut self, account: AccountKey, tag: Tag, [drops, adds]: [bool; 2]) {
        let bytes = |key: &[u8], does| Bytes::copy_from_slice(if does { key } else { &[] });
        self.send(Interest {
            drop_accounts: bytes(&account, drops),
            drop_tags: bytes(&tag, drops),
            add_accounts: bytes(&account, adds),
            add_tags: bytes(&tag, adds),
            ..Interest::default()
        });
        if drops {
            self.accounts.remove(&account);
            self.rows.remove(&account);
            self.tags.remove(&tag);
        }
        if adds {
            self.accounts.entry(account).or_insert(self.serial);
            self.tags.entry(tag).or_insert(self.serial);
        }
    }

    fn take(&mut self, slice: Slice, chain: &[(Arc<Block>, Ledger)]) {
        assert!(self.has_block || slice.block.is_some());
        if let Some(cut) = &slice.block {
            let height = height_of(cut);
            assert!(Some(height) >= self.tip);
            assert!(!self.has_block || self.tip == Some(height - 1));
            assert_eq!(cut.revoked.is_empty(), self.has_block);
            if self.tip < Some(height - 1) {
                self.rows.clear();
            }
            self.check(cut, &chain[height as usize - 1].0.contents);
            for row in AccountRow::unpack(&cut.changes).unwrap() {
                self.rows.entry(row.account).and_modify(|it| *it = *row);
            }
            self.reserved.extend(unpack_reserved(&cut.reservations));
            (self.tip, self.has_block) = (Some(height), true);
        }
        assert!((self.in_force..=self.serial).contains(&slice.serial));
        assert_eq!(Some(slice.height), self.tip);
        self.in_force = slice.serial;
        self.kept.extend(slice.kept.as_chunks::<16>().0);
        let first = unpack_reserved(&slice.first_reservations);
        for row in AccountRow::unpack(&slice.first_rows).unwrap() {
            let (serial, key) = self.rows_awaited.pop_front().unwrap();
            assert!(serial <= slice.serial && key == row.account);
            if self.accounts.get(&key).is_some_and(|it| *it <= serial) {
                self.rows.insert(key, *row);
                self.reserved.remove(&key);
                self.reserved
                    .extend(first.get(&key).map(|it| (key, it.clone())));
            }
        }
        assert!((self.rows_awaited.front()).is_none_or(|(serial, _)| *serial > slice.serial));
        let state = &chain[self.tip.unwrap() as usize - 1].1;
        for (key, row) in &self.rows {
            assert_eq!(state.rows(&[*key]), [*row]);
            let known = self.reserved.get(key).filter(|it| !it.chain.is_empty());
            assert_eq!(state.reserved.get(key), known);
        }
        if let Some((_, stream)) = self.open.filter(|_| slice.serial > 0) {
            let kept = state.kept_by(run_of(stream));
            assert!(kept.iter().all(|it| self.kept.contains(it)));
        }
    }

    fn check(&self, cut: &Cut, whole: &Contents) {
        let is_live = |added: Option<&u64>| added.is_some_and(|it| *it <= self.in_force);
        let ids = hashes(&cut.accepted);
        assert_proves(&whole.transactions, &cut.indexes, &ids, &cut.proof);
        let rows = Vec::from_iter(cut.indexes.iter().map(|it| whole.changes[*it as usize]));
        assert_eq!(AccountRow::unpack(&cut.changes).unwrap(), rows);
        for (row, index) in whole.changes.iter().zip(0..) {
            assert!(!is_live(self.accounts.get(&row.account)) || cut.indexes.contains(&index));
        }
        let rejected: Vec<(IntentId, Rejection)> = decode("rejections", &cut.rejected).unwrap();
        for (account, id, why) in &whole.rejected {
            assert!(!is_live(self.accounts.get(account)) || rejected.contains(&(*id, *why)));
        }

        let all = whole.notes.as_chunks::<NOTE_BYTES>().0;
        let notes = Vec::from_iter(cut.note_indexes.iter().map(|it| all[*it as usize]));
        assert_eq!(cut.notes, notes.concat());
        let leaves = Vec::from_iter(notes.iter().map(|it| Hash(*it.first_chunk().unwrap())));
        assert_proves(
            &whole.note_tree,
            &cut.note_indexes,
            &leaves,
            &cut.note_proof,
        );
        for tag in self.tags.keys().filter(|it| is_live(self.tags.get(*it))) {
            let its = Vec::from_iter((0..all.len()).filter(|at| all[*at][32..40] == *tag));
            let overflows = its.len() > MAX_NOTES_OF_TAG;
            assert_eq!(cut.overflowed_tags.as_chunks().0.contains(tag), overflows);
            let has = |at: &usize| cut.note_indexes.contains(&(*at as u32));
            assert!(its.iter().all(|at| has(at) != overflows));
        }
    }
}

struct World {
    rng: ChaCha8Rng,
    accounts: Vec<AccountKey>,
    tags: Vec<Tag>,
    chain: Vec<(Arc<Block>, Ledger)>,
    /// Each with the number of blocks that it has passed.
    replicas: [(Subscriptions<Ledger>, usize); 2],
    gateways: Vec<Gateway>,
    streams_opened: StreamId,
}

impl World {
    fn make_block(&mut self) {
        let rng = &mut self.rng;
        let mut some = |most| {
            let count = rng.random_range(0..most);
            Vec::from_iter((0..count).map(|_| *self.accounts.choose(rng).unwrap()))
        };
        let (accepted, rejected) = (some(30), some(4));
        let mut tags = Vec::from_iter(accepted.iter().map(|_| *self.tags.choose(rng).unwrap()));
        if rng.random_bool(0.03) {
            tags.extend([self.tags[0]; MAX_NOTES_OF_TAG]);
        }
        let mut ledger = (self.chain.last()).map_or_else(Ledger::default, |it| it.1.clone());
        let mut block = ledger.next_block(rng, [&accepted, &rejected], &tags);
        let contents = &mut Arc::get_mut(&mut block).unwrap().contents;
        for key in Vec::from_iter(self.accounts.sample(rng, 4)) {
            ledger.reserve(contents, *key, rng.random_range(0..4));
        }
        self.chain.push((block, ledger));
    }

    fn give_block(&mut self, replica: usize) {
        let (machine, passed) = &mut self.replicas[replica];
        if let Some((block, ledger)) = self.chain.get(*passed) {
            machine.handle_block(block.clone(), ledger.clone());
            *passed += 1;
        }
    }

    fn poll(&mut self, replica: usize) -> Option<()> {
        let output = self.replicas[replica].0.poll_output()?;
        let (Output::Slice(id, _) | Output::End(id, _)) = &output;
        let open = Some((replica, *id));
        match (self.gateways.iter_mut().find(|it| it.open == open), output) {
            (Some(it), Output::Slice(_, slice)) => it.from_replica.push_back(*slice),
            (Some(it), Output::End(_, why)) => {
                assert_ne!(why.cause(), Cause::Malformed);
                it.open = None;
            }
            (None, _) => {}
        }
        Some(())
    }

    fn leave(&mut self, gateway: usize) {
        if let Some((replica, stream)) = self.gateways[gateway].open.take() {
            self.replicas[replica].0.handle_closed(stream);
        }
    }

    /// Opens a stream if it has none, or else moves one message each way.
    fn carry(&mut self, gateway: usize, [up, down]: [bool; 2]) {
        let it = &mut self.gateways[gateway];
        let Some((replica, stream)) = it.open else {
            self.streams_opened += 1;
            return it.open(self.rng.random_range(0..2), self.streams_opened);
        };
        if let Some(interest) = it.to_replica.pop_front_if(|_| up) {
            self.replicas[replica].0.handle_interest(stream, &interest);
        }
        if let Some(slice) = it.from_replica.pop_front_if(|_| down) {
            it.take(slice, &self.chain);
        }
    }

    fn step(&mut self) {
        let (rng, gateways) = (&mut self.rng, self.gateways.len());
        let (replica, gateway) = (rng.random_range(0..2), rng.random_range(0..gateways));
        let coins = rng.random();
        match rng.random_range(0..2000) {
            0 => self.replicas[replica].0.end_streams(),
            1 if self.replicas[replica].1 < self.chain.len() => self.replicas[replica].1 += 1,
            2 if coins == [true; 2] => (0..KEPT_BLOCKS).for_each(|_| self.make_block()),
            3..20 => self.leave(gateway),
            20..50 => self.make_block(),
            50..200 => self.give_block(replica),
            200..400 => {
                let (account, tag) = (self.accounts.choose(rng), self.tags.choose(rng));
                self.gateways[gateway].change(*account.unwrap(), *tag.unwrap(), coins);
            }
            400..900 => _ = self.poll(replica),
            _ => self.carry(gateway, coins),
        }
    }

    /// With no more faults, every gateway reaches the tip and has a row for each account.
    fn heal(&mut self) {
        self.make_block();
        for _ in 0..2 * self.chain.len() + 100 {
            for replica in 0..2 {
                self.give_block(replica);
                while self.poll(replica).is_some() {}
            }
            (0..self.gateways.len()).for_each(|it| self.carry(it, [true; 2]));
        }
        for it in &self.gateways {
            assert_eq!(it.tip, Some(self.chain.len() as u64));
            assert!(it.rows_awaited.is_empty() && it.rows.keys().eq(it.accounts.keys()));
            assert!(it.tags.values().all(|added| *added <= it.in_force));
        }
        // A block then holds nothing else, whoever had the slot before.
        self.make_block();
        for replica in 0..2 {
            self.give_block(replica);
            while self.poll(replica).is_some() {}
        }
        for it in &self.gateways {
            let cut = it.from_replica.back().unwrap().block.as_ref().unwrap();
            let mut rows = AccountRow::unpack(&cut.changes).unwrap().iter();
            assert!(rows.all(|row| it.accounts.contains_key(&row.account)));
            let mut notes = cut.notes.chunks(NOTE_BYTES);
            assert!(notes.all(|note| it.tags.contains_key(&note[32..40])));
        }
    }
}

#[test]
fn slices_show_a_gateway_what_whole_blocks_would() {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Over 64 on a replica need a second page of slots.
        let gateways = if seed % 10 == 0 { 150 } else { 3 };
        let mut world = World {
            accounts: (0..40).map(|_| rng.random()).collect(),
            tags: (0..20).map(|_| rng.random()).collect(),
            rng,
            chain: Vec::new(),
            replicas: Default::default(),
            gateways: (0..gateways).map(|_| Gateway::default()).collect(),
            streams_opened: 0,
        };
        (0..20_000).for_each(|_| world.step());
        world.heal();
    }
}

struct Replica {
    machine: Subscriptions<Ledger>,
    ledger: Ledger,
    rng: ChaCha8Rng,
}

impl Replica {
    fn with_blocks(count: usize) -> Self {
        let mut it = Self {
            machine: Subscriptions::default(),
            ledger: Ledger::default(),
            rng: ChaCha8Rng::seed_from_u64(0),
        };
        (0..count).for_each(|_| it.add_block());
        it
    }

    fn add_block(&mut self) {
        let block = self.ledger.next_block(&mut self.rng, [&[], &[]], &[]);
        self.machine.handle_block(block, self.ledger.clone());
    }

    /// The stream, and the height of its block or why it ended.
    fn poll(&mut self) -> Option<(StreamId, Result<Option<u64>, Cause>)> {
        Some(match self.machine.poll_output()? {
            Output::Slice(id, slice) => (id, Ok(slice.block.as_ref().map(height_of))),
            Output::End(id, why) => (id, Err(why.cause())),
        })
    }
}

fn opening(from_height: Option<u64>) -> Interest {
    Interest {
        opening: Some(Opening {
            from_height,
            ..Opening::default()
        }),
        serial: 1,
        ends_opening: true,
        ..Interest::default()
    }
}

fn adding(serial: u64, add_accounts: Vec<u8>) -> Interest {
    Interest {
        serial,
        add_accounts: add_accounts.into(),
        ..Interest::default()
    }
}

#[test]
fn a_replay_holds_up_neither_a_new_block_nor_a_first_row() {
    let mut it = Replica::with_blocks(10);
    it.machine.handle_interest(1, &opening(None));
    assert_eq!(it.poll(), Some((1, Ok(Some(10)))));
    it.machine.handle_interest(2, &opening(Some(3)));
    assert_eq!(it.poll(), Some((2, Ok(Some(3)))));
    it.add_block();
    assert_eq!(it.poll(), Some((1, Ok(Some(11)))));
    it.machine.handle_interest(1, &adding(2, vec![0; 16]));
    assert_eq!(it.poll(), Some((1, Ok(None))));
    assert_eq!(it.poll(), Some((2, Ok(Some(4)))));
}

#[test]
fn many_first_rows_come_in_parts_between_which_a_block_may_pass() {
    let mut it = Replica::with_blocks(1);
    it.machine.handle_interest(1, &opening(None));
    (2..5).for_each(|serial| (it.machine).handle_interest(1, &adding(serial, vec![0; 160_000])));
    for serial in 2..5 {
        let Some(Output::Slice(_, slice)) = it.machine.poll_output() else {
            panic!("rows are owed");
        };
        let rows = AccountRow::unpack(&slice.first_rows).unwrap();
        assert_eq!((slice.serial, rows.len()), (serial, 10_000));
    }
}

#[test]
fn a_stream_that_breaks_a_rule_or_a_bound_is_ended_alone() {
    let mut it = Replica::with_blocks(5);
    let too_many = Interest {
        add_tags: (0..=MAX_WATCHES as u64)
            .flat_map(u64::to_le_bytes)
            .collect(),
        ..adding(2, Vec::new())
    };
    let cases = [
        (adding(3, Vec::new()), Cause::Malformed),
        (adding(2, vec![0; 17]), Cause::Malformed),
        (too_many, Cause::Overloaded),
    ];
    it.machine.handle_interest(0, &opening(Some(6)));
    assert_eq!(it.poll(), Some((0, Ok(Some(5)))));
    for ((interest, cause), id) in cases.into_iter().zip(1..) {
        it.machine.handle_interest(id, &opening(None));
        it.machine.handle_interest(id, &interest);
        assert_eq!([it.poll(), it.poll()], [Some((id, Err(cause))), None]);
    }
    it.machine.handle_interest(4, &opening(Some(7)));
    assert_eq!(it.poll(), Some((4, Err(Cause::Behind))));
    assert_eq!(it.machine.counts(), (1, 0));
}

#[test]
fn streams_are_bounded_and_those_that_have_ended_make_room() {
    let mut it = Replica::with_blocks(1);
    let most = MAX_STREAMS as u64;
    (0..=most).for_each(|id| it.machine.handle_interest(id, &opening(None)));
    assert_eq!(it.poll(), Some((most, Err(Cause::Overloaded))));
    (0..most).for_each(|id| it.machine.handle_closed(id));
    for _ in 0..16 {
        it.add_block();
        assert_eq!(it.poll(), None);
    }
    it.machine.handle_interest(most + 1, &opening(None));
    assert_eq!(it.poll(), Some((most + 1, Ok(Some(17)))));
}

/// One replica cuts a block of the spike for every gateway. Half of its notes have a listener.
#[test]
#[ignore = "a measurement, for a release build"]
fn the_cost_of_a_block_of_21_000_transactions() {
    const TRANSACTIONS: usize = 21_000;
    for (gateways, listeners) in [(18, 2_000_000), (18, 10_000_000), (54, 10_000_000)] {
        let Replica {
            mut machine,
            mut ledger,
            mut rng,
        } = Replica::with_blocks(1);
        let accounts: Vec<AccountKey> = (0..80 * TRANSACTIONS).map(|_| rng.random()).collect();
        let tags: Vec<Tag> = (0..listeners).map(|_| rng.random()).collect();
        // A gateway sends twelve batches a block.
        let batch = TRANSACTIONS.div_ceil(12 * gateways);
        for id in 0..gateways {
            let batches = accounts.chunks(batch).skip(id).step_by(gateways);
            let interest = Interest {
                add_accounts: batches.flatten().flatten().copied().collect(),
                add_tags: (tags.iter().skip(id).step_by(gateways).flatten().copied()).collect(),
                ..opening(None)
            };
            machine.handle_interest(id as u64, &interest);
        }
        while machine.poll_output().is_some() {}
        let (mut times, mut bytes, mut streams) = (Vec::new(), 0, BTreeSet::new());
        for accepted in accounts.chunks(TRANSACTIONS).take(21) {
            let notes = Vec::from_iter((0..TRANSACTIONS * 10 / 17).map(|_| match rng.random() {
                true => *tags.choose(&mut rng).unwrap(),
                false => rng.random(),
            }));
            let block = ledger.next_block(&mut rng, [accepted, &[]], &notes);
            let start = Instant::now();
            machine.handle_block(block, Ledger::default());
            bytes = 0;
            while let Some(Output::Slice(id, slice)) = machine.poll_output() {
                bytes += slice.encoded_len();
                streams.insert(id);
            }
            times.push(start.elapsed());
        }
        times.sort();
        assert_eq!(streams.len(), gateways);
        let (median, longest) = (times[10], times[20]);
        println!(
            "{gateways} gateways, {listeners} tags: {bytes} bytes in {median:?} ({longest:?})"
        );
    }
}

#[test]
fn a_lost_race_goes_once_to_those_who_watch_its_account() {
    let mut replica = Replica::with_blocks(1);
    for (stream, watched) in [(1, 1), (2, 2)] {
        replica.machine.handle_interest(stream, &opening(None));
        (replica.machine).handle_interest(stream, &adding(2, vec![watched; 16]));
    }
    while replica.poll().is_some() {}
    let race = |account: &[u8], bytes: usize| AccountsLostRace {
        account: account.to_vec().into(),
        race: vec![7; bytes].into(),
    };
    let races = [race(&[1; 16], 40), race(&[2; 15], 40), race(&[2; 16], 4000)];
    replica.machine.handle_lost_races(races.to_vec());
    for expected in [&races[..1], &[]] {
        replica.add_block();
        for expected in [expected, &[]] {
            let Some(Output::Slice(_, slice)) = replica.machine.poll_output() else {
                panic!("each stream gets the block");
            };
            assert_eq!(slice.block.unwrap().lost_races, expected);
        }
    }
}

#[test]
fn a_replica_that_feeds_nobody_keeps_no_lost_race_past_a_block() {
    let (mut replica, race) = (Replica::with_blocks(1), Bytes::from(vec![7; 40]));
    replica.machine.handle_lost_races(vec![AccountsLostRace {
        account: vec![1; 16].into(),
        race: race.clone(),
    }]);
    replica.add_block();
    assert!(replica.poll().is_none() && race.is_unique());
}
