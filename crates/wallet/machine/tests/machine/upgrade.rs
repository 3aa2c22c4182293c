//! A network that began at version 1. Its old transactions are made here from the documented
//! formats alone.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tally_api::Call;
use tally_kernel::{AccountState, Address, Moment, Note, Reclaim};
use tally_protocol::{
    Directive, FIRST_VERSION, IntentFields, Namespace, Output, Transaction, VERSION, encode,
    testing::{opening_fields, version_1_transaction},
};
use tally_wallet_machine::{
    Action, Event, Failure, OpenOrder, Order, Payment, ProgressV1, Saved, Wallet,
};

use crate::{
    chain::OPENING_BALANCE,
    world::{BLOCK, Device, GIVE_UP, SECOND, World, key},
};

fn derive(secret: [u8; 32], purpose: &str, context: &[u8]) -> [u8; 32] {
    Namespace::WalletKey.hash(&(secret, purpose, context)).0
}

/// The version 1 wallet of account 0.
struct Old(ProgressV1);

impl Old {
    fn new(world: &World) -> Self {
        let state = AccountState::funded(world.keys(0).first_owner(), OPENING_BALANCE);
        Self(ProgressV1 {
            state: Some(state),
            ..ProgressV1::default()
        })
    }

    /// A payment of 10 that can be reclaimed after 400 blocks, and the state that it leaves.
    fn attempt(&mut self, world: &World, name: &str, to: Address) -> (Transaction, AccountState) {
        let (account, old, tip) = (
            world.keys(0).account(),
            self.0.state.unwrap(),
            world.chain.tip(),
        );
        let nonce = [old.nonce as u8; 12];
        let records = derive(derive([0; 32], "generation", &[0]), "record", &account.0);
        let secret = derive(records, "transaction", &nonce);
        let short = |purpose, context| *derive(secret, purpose, context).first_chunk().unwrap();
        let new = AccountState {
            nonce: old.nonce + 1,
            balance: old.balance - 10,
            salt: short("salt", &[]),
            ..old
        };
        let note = Note {
            recipient: to.account,
            amount: 10,
            serial: short("serial", &[0, 0]),
            memo: String::new(),
            return_address: None,
            condition: tally_kernel::Condition::Reclaimable(Reclaim {
                sender: account,
                from: Moment::Height(tip.height + 400),
            }),
        };
        let payment = (
            2u8,
            key(name),
            to.account,
            to.sealing_key,
            10u64,
            0u8,
            400u64,
        );
        let mut record = encode(&(1u8, self.0.last_height, new.balance, payment));
        let cipher = UnboundKey::new(&AES_256_GCM, &derive(secret, "cipher", &[])).unwrap();
        LessSafeKey::new(cipher)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut record,
            )
            .unwrap();
        let fields = IntentFields {
            nonce: new.nonce,
            old_commitment: old.commitment(&account),
            new_commitment: new.commitment(&account),
            outputs: vec![Output {
                tag: to.tag,
                ..note.seal(&to).unwrap()
            }],
            record: [&nonce[..], &record].concat(),
            ..opening_fields(account)
        };
        (self.0.seen_height, self.0.open_until) = (tip.height, tip.height + 60);
        let network = world.chain.genesis().network();
        (version_1_transaction(&network, &fields, tip, 60), new)
    }

    fn pay(&mut self, world: &mut World, name: &str, to: Address) {
        let (transaction, new) = self.attempt(world, name, to);
        world.chain.queue.push(transaction);
        world.close(1);
        (self.0.state, self.0.last_height, self.0.open_until) =
            (Some(new), world.chain.tip().height, 0);
    }

    /// Its file, opened by this version with the payment "k" unfinished.
    fn load(&self, world: &World, to: Address) -> Device {
        let genesis = world.chain.genesis();
        let payment = Payment {
            reclaim_after: Some(400),
            ..Payment::new(to, 10)
        };
        let order = Order {
            key: key("k"),
            action: Action::Pay(payment),
            give_up_at: world.now + GIVE_UP,
        };
        let saved = Saved {
            succession: Default::default(),
            keys: world.keys(0),
            progress: self.0.upgrade(genesis),
            orders: vec![OpenOrder {
                order,
                limit: self.0.limit(genesis),
                list: None,
            }],
            cancels: Vec::new(),
            notes: Vec::new(),
            consumed_ahead: Vec::new(),
            undated: Vec::new(),
        };
        Device::new(genesis, Wallet::load(genesis, saved))
    }
}

fn upgrade(world: &mut World) {
    let (version, height) = (VERSION, world.chain.tip().height + 2);
    world
        .chain
        .close(2 * BLOCK, Some(Directive::Upgrade { version, height }));
    (world.now, world.chain.interval) = (world.now + 2 * BLOCK, BLOCK);
    world.close(1);
    assert_eq!(world.chain.tip().version, VERSION);
}

#[test]
fn a_restore_reads_both_versions_records_and_both_mailboxes() {
    for page_size in [1, 2, 1024] {
        let mut world = World::of_version(FIRST_VERSION);
        let (mut old, to) = (Old::new(&world), world.keys(50).address());
        for name in ["a", "b", "c"] {
            old.pay(&mut world, name, to);
            world.close(3);
        }
        upgrade(&mut world);
        world.chain.page_size = page_size;
        let mut payer = world.restore(0);
        world.pay(&mut payer, "d", to, 1);
        let (payer, mut payee) = (world.restore(0), world.restore(50));
        assert_eq!((payer.store.paid.len(), payer.notes().count()), (4, 3));
        payee.claim();
        world.finish(&mut [&mut payee]);
        assert_eq!(
            (payee.balance(), payer.balance()),
            (31, OPENING_BALANCE - 31)
        );
        payee = payee.restarted();
        payee.claim();
        world.finish(&mut [&mut payee]);
        let reads = payee
            .calls()
            .into_iter()
            .filter(|it| matches!(it, Call::Notes { .. }));
        assert_eq!(reads.count(), 1, "the old mailbox is read no more");
    }
}

#[test]
fn a_later_note_under_the_old_tag_is_ignored() {
    let mut world = World::of_version(FIRST_VERSION);
    let (mut old, to) = (Old::new(&world), world.keys(50).address());
    old.pay(&mut world, "a", to);
    upgrade(&mut world);
    let fields = old.attempt(&world, "b", to).0.intent.to_fields();
    let fields = IntentFields {
        deadline: u64::MAX,
        ..fields
    };
    world
        .chain
        .order(fields.encode(&world.chain.genesis().network()).unwrap());
    world.close(1);
    assert_eq!(
        (world.notes_made(), world.restore(50).notes().count()),
        (2, 1)
    );
}

#[test]
fn a_watcher_goes_from_one_mailbox_to_the_other() {
    let mut world = World::of_version(FIRST_VERSION);
    let (mut old, mut shop) = (Old::new(&world), world.device(1));
    shop.set_watching(true);
    old.pay(&mut world, "a", shop.address());
    world.run(8, &mut [&mut shop]);
    upgrade(&mut world);
    world.pay(&mut world.device(2), "b", shop.address(), 1);
    world.run(88, &mut [&mut shop]);
    assert_eq!(shop.balance(), OPENING_BALANCE + 11);
}

#[test]
fn an_old_attempt_in_flight_commits_before_the_upgrade_or_is_built_again_after_it() {
    for commits in [false, true] {
        let mut world = World::of_version(FIRST_VERSION);
        let (mut old, to) = (Old::new(&world), world.keys(1).address());
        old.pay(&mut world, "first", to);
        let (attempt, _) = old.attempt(&world, "k", to);
        let mut payer = old.load(&world, to);
        world.run(20, &mut [&mut payer]);
        assert_eq!(payer.outcome("k"), None);
        world.chain.queue.extend(commits.then(|| attempt.clone()));
        upgrade(&mut world);
        world.chain.queue.push(attempt);
        world.finish(&mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
        assert_eq!(world.notes_made(), 2);
        assert_eq!(payer.count(|it| matches!(it, Event::BlocksLost { .. })), 0);
    }
}

#[test]
fn an_order_with_an_old_attempt_fails_only_when_that_has_expired() {
    let mut world = World::of_version(FIRST_VERSION);
    let (mut old, to) = (Old::new(&world), world.keys(1).address());
    old.pay(&mut world, "first", to);
    old.attempt(&world, "k", to);
    let mut payer = old.load(&world, to);
    payer.set_alone();
    payer.cancel(&key("k"));
    world.run(59, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), None);
    world.run(1, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), Some(Err(Failure::Cancelled)));
}

#[test]
fn an_old_note_is_reclaimed_after_the_time_that_its_blocks_meant() {
    let mut world = World::of_version(FIRST_VERSION);
    let (start, to) = (world.now, world.keys(1).address());
    Old::new(&world).pay(&mut world, "k", to);
    upgrade(&mut world);
    let mut payer = world.restore(0);
    let note = payer.notes().next().unwrap().commitment;
    payer.reclaim(note).unwrap();
    world.finish(&mut [&mut payer]);
    assert_eq!(payer.balance(), OPENING_BALANCE);
    assert!((100 * SECOND..101 * SECOND).contains(&(world.now - start)));
}
