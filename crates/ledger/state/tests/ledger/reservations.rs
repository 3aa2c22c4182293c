//! Reservations under random orders and transactions, and each of their limits.

use std::collections::BTreeMap;
use std::time::Instant;

use rand::prelude::*;
use tally_ledger::{Applied, Checkpoints, Ledger, Outlook, Source, Verdict};
use tally_protocol::testing::{key, transaction};
use tally_protocol::{
    AccountId, Amendment, CONTEST_MS, Change, Close, Control, Directive, Entry, Grant,
    IntentFields, JudgedEntry, MAX_ORDERS, MAX_RESERVATION_MS, MAX_RESERVATIONS_OF_ACCOUNT,
    Nullifier, Order, Orders, Pace, Rejection, Reservation, Reserve, Rulebook, Run,
};

use crate::support::{Chain, account, gateway, notes, prover, scatter};

const BLOCK_MS: u64 = 125;

impl Chain {
    fn open(accounts: u64) -> Self {
        let mut chain = Self::new(accounts, 1 << 20);
        chain.open_register();
        chain
    }

    fn clock(&self) -> u64 {
        self.view().header().clock_ms
    }

    fn orders(&self, run: Run, orders: &[Order]) -> Orders {
        let (network, key) = (self.network.genesis.network(), key(20));
        let credential = self.network.certify(Grant::Gateway, &key);
        Orders::sign(&network, (&key, credential), run, orders).unwrap()
    }

    fn wanting(&self, fields: &IntentFields, for_ms: u64) -> Reserve {
        Reserve {
            account: fields.account,
            nonce: fields.nonce,
            intent: self.intent(fields).id(),
            old: Reserve::half(&fields.old_commitment),
            new: Reserve::half(&fields.new_commitment),
            until: self.clock() + for_ms,
            order_by: self.clock() + 8 * BLOCK_MS,
            asked_at: self.clock(),
            keys: tally_protocol::OrderKeys::UNTOLD,
            checked_at: self.view().height(),
        }
    }

    fn block(&mut self, elapsed_ms: u64, entries: &[Entry], orders: Vec<Orders>) -> Applied {
        let close = close_after(elapsed_ms);
        (self
            .ledger
            .apply_from(&Source::Log { orders }, entries, &close))
        .unwrap()
    }

    fn obey(&mut self, run: Run, orders: &[Order]) -> Applied {
        self.block(BLOCK_MS, &[], vec![self.orders(run, orders)])
    }

    /// Whether it stands afterwards.
    fn reserve(&mut self, wanted: Reserve) -> bool {
        self.obey(1, &[Order::Reserve(wanted)]);
        (self.view().reservations()).names(&wanted.account, wanted.nonce, &wanted.intent)
    }

    fn payment(&self, payer: u64) -> IntentFields {
        paying(self.next(account(payer)), 0)
    }

    fn standing(&self) -> BTreeMap<(AccountId, u64), Reservation> {
        let all = self.view().reservations().accounts();
        let each = all.flat_map(|held| {
            (held.chain.into_iter()).map(move |it| ((held.account, it.nonce), it))
        });
        each.collect()
    }

    fn amend(&mut self, change: Change) {
        let amendment = Amendment {
            expects: self.view().register().revision(),
            changes: vec![change],
            ..Amendment::opening(Vec::new())
        };
        self.close(&[self.directive(Directive::Amend(amendment.into()))]);
    }
}

fn close_after(elapsed_ms: u64) -> Close {
    let pace = Pace {
        elapsed_ms,
        interval_ms: BLOCK_MS as u32,
    };
    Close {
        time_ms: 0,
        pace: Some(pace),
    }
}

fn paying(fields: IntentFields, salt: u64) -> IntentFields {
    IntentFields {
        outputs: notes(1),
        new_commitment: scatter(fields.nonce << 32 | salt | 1 << 31),
        ..fields
    }
}

fn child_of(parent: &IntentFields, salt: u64) -> IntentFields {
    let next = IntentFields {
        nonce: parent.nonce + 1,
        old_commitment: parent.new_commitment,
        nullifiers: Vec::new(),
        ..parent.clone()
    };
    paying(next, salt)
}

fn vetoing(fields: IntentFields) -> IntentFields {
    IntentFields {
        nullifiers: vec![Nullifier::of_veto(&fields.account, fields.nonce)],
        outputs: Vec::new(),
        ..fields
    }
}

struct World {
    rng: StdRng,
    chain: Chain,
    /// It is given blocks, as a mirror is.
    mirror: Ledger,
    signed: Vec<IntentFields>,
    sent: Vec<Orders>,
    seen: BTreeMap<&'static str, usize>,
}

impl World {
    const ACCOUNTS: u64 = 3;

    fn sign_one(&mut self) {
        let (rng, salt) = (&mut self.rng, self.signed.len() as u64);
        let next = self
            .chain
            .next(account(rng.random_range(0..Self::ACCOUNTS)));
        let fields = match self.signed.iter().rev().take(6).choose(rng) {
            Some(parent) if rng.random() => child_of(parent, salt),
            _ => paying(next, salt),
        };
        self.signed.push(match rng.random_range(0..8) {
            0 => IntentFields {
                outputs: Vec::new(),
                ..fields
            },
            1 => vetoing(fields),
            _ => fields,
        });
    }

    fn recent(&mut self) -> IntentFields {
        let recent = self.signed.iter().rev().take(8);
        recent.choose(&mut self.rng).unwrap().clone()
    }

    fn some_orders(&mut self) -> Orders {
        let (fields, standing) = (self.recent(), self.chain.standing());
        let (rng, mut run) = (&mut self.rng, self.signed.len() as Run % 3 + 1);
        let order = match (rng.random_range(0..40), standing.iter().choose(rng)) {
            (0..8, _) if !self.sent.is_empty() => return self.sent.choose(rng).unwrap().clone(),
            (8..11, Some((&(account, nonce), it))) => {
                run = if rng.random() { it.keeper } else { run };
                Order::Release {
                    account,
                    nonce,
                    granted_at: it.granted_at - rng.random_range(0..2),
                }
            }
            (11..15, _) => Order::Adopt {
                from: rng.random_range(1..4),
                most: rng.random_range(0..3),
            },
            (15, _) if rng.random_bool(0.05) => Order::Contest {
                account: fields.account,
            },
            _ => Order::Reserve(
                self.chain
                    .wanting(&fields, rng.random_range(0..12) * BLOCK_MS),
            ),
        };
        self.sent.push(self.chain.orders(run, &[order]));
        self.sent.last().unwrap().clone()
    }

    fn step(&mut self, headers: &[tally_protocol::Header]) {
        (0..2).for_each(|_| self.sign_one());
        let mut proved = Vec::new();
        for _ in 0..self.rng.random_range(0..3) {
            let (fields, references) = (self.recent(), headers.iter().rev().take(4));
            let reference = references.choose(&mut self.rng).unwrap();
            proved.push((transaction(self.chain.intent(&fields), reference), prover()));
        }
        let entries = [self.chain.batch_by(gateway(), &proved)];
        let orders = Vec::from_iter((0..5).map(|_| self.some_orders()));
        let is_long = self.rng.random_bool(0.01);
        let elapsed_ms = if is_long { CONTEST_MS } else { BLOCK_MS };
        let (before, parent) = (self.chain.standing(), self.chain.view().clone());
        let applied = self.chain.block(elapsed_ms, &entries, orders.clone());
        let verdicts = applied.verdicts.concat();

        let mut taken = BTreeMap::new();
        for ((transaction, _), verdict) in proved.iter().zip(&verdicts) {
            let (intent, reference) = (&transaction.intent, transaction.reference.height);
            let place = (intent.account(), intent.nonce());
            let held = before.get(&place).filter(|it| it.intent != intent.id());
            let rival_of = held.filter(|it| it.old == Reserve::half(&intent.old_commitment()));
            let may_pass =
                |it: &Reservation| intent.outputs().len() == 0 && reference >= it.granted_at;
            match verdict {
                Ok(()) => {
                    assert!(
                        rival_of.is_none_or(may_pass),
                        "a rival took a reserved nonce"
                    );
                    self.count(rival_of.map_or("commits", |_| "passes"));
                    taken.insert(place, intent.id());
                }
                Err(Rejection::Reserved) => {
                    assert!(rival_of.is_some_and(|it| !may_pass(it)));
                    assert_eq!(parent.outlook(intent).unwrap(), Outlook::Possible);
                    self.count("rejections");
                }
                Err(_) => {}
            }
        }
        self.check_chains();
        self.check_changes(&before, &taken, &orders, &applied);
        self.replay(&entries[0], &verdicts, elapsed_ms);
    }

    fn count(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn check_chains(&self) {
        let (view, standing) = (self.chain.view(), self.chain.standing());
        for held in view.reservations().accounts() {
            let state = view.account(&held.account).unwrap();
            let mut below = (state.nonce, Reserve::half(&state.commitment));
            for it in &held.chain {
                assert_eq!((it.nonce - 1, it.old), below);
                assert!(it.until >= self.chain.clock());
                below = (it.nonce, it.new);
            }
        }
        let all = view.reservations();
        let kept = all.keepers().map(|run| all.kept_by(run).count());
        assert_eq!(
            [all.len(), kept.sum(), all.granted_after(0).count()],
            [standing.len(); 3]
        );
    }

    /// Each that has ended had a reason to, and each that is new was asked for in time.
    fn check_changes(
        &mut self,
        before: &BTreeMap<(AccountId, u64), Reservation>,
        taken: &BTreeMap<(AccountId, u64), tally_protocol::IntentId>,
        orders: &[Orders],
        applied: &Applied,
    ) {
        let (after, clock) = (self.chain.standing(), self.chain.clock());
        let orders = || orders.iter().map(|it| (it.run, it.orders[0]));
        let has_adopted =
            |run| orders().any(|(by, it)| by == run && matches!(it, Order::Adopt { .. }));
        let mut fallen = None;
        for (&(account, nonce), old) in before {
            let release = Order::Release {
                account,
                nonce,
                granted_at: old.granted_at,
            };
            let is_released =
                orders().any(|(by, it)| it == release && (by == old.keeper || has_adopted(by)));
            let reason = match (after.get(&(account, nonce)), taken.get(&(account, nonce))) {
                (Some(new), _) if new.granted_at == old.granted_at => {
                    assert!(new.intent == old.intent && new.until >= old.until);
                    assert!(new.keeper == old.keeper || has_adopted(new.keeper));
                    self.count(if new.keeper == old.keeper {
                        "stays"
                    } else {
                        "adoptions"
                    });
                    continue;
                }
                (_, Some(id)) if *id == old.intent => {
                    self.count("kept promises");
                    continue;
                }
                _ if fallen == Some(account) => "falls with a parent",
                (_, Some(_)) => "cancels",
                _ if old.until < clock => "expiries",
                _ if is_released => "releases",
                _ => panic!("{old:?} has ended for no reason"),
            };
            fallen = Some(account);
            self.count(reason);
        }
        for (&(account, _), new) in &after {
            let old = before.get(&(account, new.nonce));
            let is_asked = |(_, it)| matches!(it, Order::Reserve(it) if it.intent == new.intent && clock <= it.order_by);
            assert!(
                old.is_some_and(|it| it.granted_at == new.granted_at) || orders().any(is_asked)
            );
            let is_told = (applied.reservations.kept.iter())
                .any(|(run, key)| *run == new.keeper && account.0.starts_with(key));
            assert!(old.is_some_and(|it| it.keeper == new.keeper) || is_told);
        }
        let mut followed = before.clone();
        for held in &applied.reservations.accounts {
            followed.retain(|(account, _), _| *account != held.account);
            followed.extend(held.chain.iter().map(|it| ((held.account, it.nonce), *it)));
        }
        assert_eq!(followed, after);
    }

    fn replay(&mut self, entry: &Entry, verdicts: &[Verdict], elapsed_ms: u64) {
        let judged = [JudgedEntry::new(
            entry.clone(),
            verdicts.iter().map(Result::is_ok),
        )];
        let (source, entries) = (Source::of_block(&judged), [entry.clone()]);
        let replayed = (self
            .mirror
            .apply_from(&source, &entries, &close_after(elapsed_ms)))
        .unwrap();
        assert_eq!(&replayed.header, self.chain.view().header());
        assert_eq!(replayed.verdicts.concat(), verdicts);
    }

    fn restart(&mut self, checkpoints: &mut Checkpoints) {
        let (before, digest) = (
            self.chain.standing(),
            self.chain.view().reservations().digest(),
        );
        let written = checkpoints.write(self.chain.view(), Vec::new()).unwrap();
        checkpoints.prune().unwrap();
        let folder = written.files()[0].parent().unwrap().to_owned();
        let is_reserved = |it: &std::path::PathBuf| it.extension().unwrap() == "reserved";
        let files = std::fs::read_dir(&folder)
            .unwrap()
            .map(|it| it.unwrap().path());
        let has_any = self.chain.view().reservations().accounts().next().is_some();
        assert_eq!(files.filter(is_reserved).count(), usize::from(has_any));
        let found = Checkpoints::open(folder).unwrap();
        let genesis = self.chain.network.genesis.clone();
        self.chain.ledger = Ledger::from_checkpoint(genesis, found.latest().unwrap()).unwrap();
        assert_eq!(self.chain.standing(), before);
        assert_eq!(self.chain.view().reservations().digest(), digest);
    }
}

#[test]
fn a_reservation_holds_its_nonce_until_something_that_may_end_it_does() {
    let mut seen = BTreeMap::new();
    for seed in 0..20 {
        let (chain, dir) = (Chain::open(World::ACCOUNTS), tempfile::tempdir().unwrap());
        let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
        let mut world = World {
            rng: StdRng::seed_from_u64(seed),
            mirror: chain.ledger.clone(),
            chain,
            signed: Vec::new(),
            sent: Vec::new(),
            seen,
        };
        let mut headers = Vec::new();
        for step in 1..=400 {
            headers.push(world.chain.view().header().clone());
            world.step(&headers);
            if step % 130 == 0 {
                world.restart(&mut checkpoints);
            }
        }
        world.chain.block(2 * CONTEST_MS, &[], Vec::new());
        assert_eq!(world.chain.view().reservations().digest().0, [0; 32]);
        world.restart(&mut checkpoints);
        seen = world.seen;
    }
    assert!(
        seen.len() == 10 && seen.values().all(|it| *it >= 30),
        "{seen:?}"
    );
}

#[test]
fn orders_change_no_header() {
    let (mut calm, mut busy) = (Chain::open(2), Chain::open(2));
    let payment = busy.payment(0);
    assert!(busy.reserve(busy.wanting(&payment, 60_000)));
    calm.block(BLOCK_MS, &[], Vec::new());
    for chain in [&mut calm, &mut busy] {
        assert_eq!(chain.commit(&[&payment, &chain.payment(1)]), [Ok(()); 2]);
    }
    assert_eq!(busy.view().header(), calm.view().header());
    assert!(busy.view().reservations().is_empty());
}

#[test]
fn a_cancel_frees_the_nonces_above_it_within_its_own_block() {
    let mut chain = Chain::open(1);
    let (first, cancel) = (chain.payment(0), chain.next(account(0)));
    let early = chain.transaction(&cancel);
    assert!(chain.reserve(chain.wanting(&first, 60_000)));
    assert!(chain.reserve(chain.wanting(&child_of(&first, 0), 60_000)));
    assert_eq!(chain.order(&early), Err(Rejection::Reserved));
    assert_eq!(chain.commit(&[&cancel, &child_of(&cancel, 1)]), [Ok(()); 2]);
    assert!(chain.view().reservations().is_empty());
}

#[test]
fn a_stolen_key_cannot_keep_the_owner_out_with_an_endless_chain() {
    let mut chain = Chain::open(1);
    // With its fee, the owner's change of policy looks like a payment.
    let owners = |chain: &Chain| paying(chain.next(account(0)), 7);
    let mut thiefs = chain.payment(0);
    assert!(chain.reserve(chain.wanting(&thiefs, 60_000)));
    for _ in 0..3 {
        let next = child_of(&thiefs, 0);
        assert!(chain.reserve(chain.wanting(&next, 60_000)));
        let verdicts = chain.commit(&[&owners(&chain), &thiefs]);
        assert_eq!(verdicts, [Err(Rejection::Reserved), Ok(())]);
        thiefs = next;
    }
    let account = account(0);
    chain.obey(2, &[Order::Contest { account }]);
    let (standing, next) = (chain.standing(), child_of(&thiefs, 0));
    assert!(!chain.reserve(chain.wanting(&next, 60_000)));
    chain.reserve(chain.wanting(&thiefs, 600_000));
    assert_eq!((standing.len(), chain.standing()), (1, standing));
    assert_eq!(chain.commit(&[&thiefs]), [Ok(())]);
    assert!(!chain.reserve(chain.wanting(&next, 60_000)));
    assert_eq!(chain.commit(&[&owners(&chain)]), [Ok(())]);

    chain.block(CONTEST_MS, &[], Vec::new());
    assert!(chain.reserve(chain.wanting(&chain.payment(0), 60_000)));
}

#[test]
fn nothing_is_granted_before_the_upgrade_or_against_an_order_of_the_operators() {
    let mut chain = Chain::new(4, 100);
    let asks =
        |chain: &mut Chain, payer| chain.reserve(chain.wanting(&chain.payment(payer), 60_000));
    assert!(!asks(&mut chain, 0));
    // Nor is a block believed there that rejects a sound transaction.
    let batch = chain.batch(&[&chain.payment(0)]);
    let source = Source::of_block(&[JudgedEntry::new(batch.clone(), [false])]);
    let replayed = (chain.ledger.clone()).apply_from(&source, &[batch], &close_after(BLOCK_MS));
    assert_eq!(replayed.unwrap().verdicts, [[Ok(())]]);

    chain.open_register();
    assert!(asks(&mut chain, 0));
    chain.amend(Change::Control(Control::Freeze(account(1))));
    assert!(!asks(&mut chain, 1));

    let checked_before = chain.wanting(&chain.payment(2), 60_000);
    let mut rulebook = Rulebook::FIRST;
    rulebook.serial += 1;
    chain.amend(Change::Rulebook(rulebook));
    assert!(!chain.reserve(checked_before) && asks(&mut chain, 2));

    chain.amend(Change::Revoke(gateway()));
    assert!(!asks(&mut chain, 3));
    chain.obey(9, &[Order::Adopt { from: 1, most: 9 }]);
    assert!(chain.view().reservations().keepers().eq([1]));
}

#[test]
fn a_rejected_opening_keeps_its_permit() {
    let mut chain = Chain::open(0);
    chain.amend(Change::Control(Control::RequirePermits(true)));
    chain.close(&[chain.directive(Directive::Permit(vec![account(0)]))]);
    let (reserved, rival) = (chain.payment(0), paying(chain.next(account(0)), 1));
    assert!(chain.reserve(chain.wanting(&reserved, 60_000)));
    assert_eq!(
        chain.commit(&[&rival, &reserved]),
        [Err(Rejection::Reserved), Ok(())]
    );
}

#[test]
fn an_account_has_only_so_many_for_only_so_long() {
    let mut chain = Chain::open(1);
    let payments = std::iter::successors(Some(chain.payment(0)), |it| Some(child_of(it, 0)));
    let orders = payments.map(|it| Order::Reserve(chain.wanting(&it, 100 * MAX_RESERVATION_MS)));
    let orders = Vec::from_iter(orders.take(MAX_RESERVATIONS_OF_ACCOUNT + 5));
    chain.obey(1, &orders);
    assert_eq!(chain.standing().len(), MAX_RESERVATIONS_OF_ACCOUNT);
    chain.block(MAX_RESERVATION_MS, &[], Vec::new());
    assert_eq!(chain.standing().len(), MAX_RESERVATIONS_OF_ACCOUNT);
    chain.block(1, &[], Vec::new());
    assert!(chain.standing().is_empty());
}

fn reserving(chain: &Chain, payments: &[IntentFields]) -> Vec<Orders> {
    let order = |it| Order::Reserve(chain.wanting(it, 600_000));
    let orders = Vec::from_iter(payments.iter().map(order));
    (orders.chunks(MAX_ORDERS).map(|it| chain.orders(1, it))).collect()
}

#[test]
fn very_many_expire_over_several_blocks_and_hold_nothing_back_meanwhile() {
    let mut chain = Chain::open(40_000);
    let payments = Vec::from_iter((0..40_000).map(|payer| chain.payment(payer)));
    chain.block(BLOCK_MS, &[], reserving(&chain, &payments));
    let changed = chain.block(700_000, &[], Vec::new()).reservations.accounts;
    assert!(changed.len() < 20_000);
    let (&(account, _), _) = chain.standing().last_key_value().unwrap();
    assert_eq!(chain.commit(&[&paying(chain.next(account), 1)]), [Ok(())]);
    chain.idle(1);
    assert!(chain.view().reservations().is_empty());
}

/// `cargo test --release -p tally-ledger --test ledger what_a_promise -- --ignored --nocapture`
#[test]
#[ignore = "it measures, for journal/reservations-in-the-ledger.md"]
fn what_a_promise_costs_the_ledger() {
    const PER_BLOCK: usize = 3750;
    const STANDING_BLOCKS: usize = 256;
    const BLOCKS: usize = STANDING_BLOCKS + 64;
    for reserves in [false, true, false, true, false, true] {
        let mut chain = Chain::open((BLOCKS * PER_BLOCK) as u64);
        let payments = (0..BLOCKS * PER_BLOCK).map(|payer| chain.payment(payer as u64));
        let payments = Vec::from_iter(payments);
        let (blocks, mut took) = (Vec::from_iter(payments.chunks(PER_BLOCK)), Vec::new());
        for (at, new) in blocks.iter().enumerate() {
            let due = at
                .checked_sub(STANDING_BLOCKS)
                .map_or(&[][..], |it| blocks[it]);
            let entries = [chain.batch(&Vec::from_iter(due))];
            let orders = reserving(&chain, if reserves { new } else { &[] });
            let began = Instant::now();
            let applied = chain.block(BLOCK_MS, &entries, orders);
            took.extend((!due.is_empty()).then(|| began.elapsed()));
            assert_eq!(applied.header.transaction_count as usize, due.len());
        }
        took.sort();
        let (standing, longest) = (chain.view().reservations().len(), took.last().unwrap());
        println!(
            "{standing} standing: a block takes {:?}, and at most {longest:?}",
            took[32]
        );
    }
}
