//! The job store beside a real ledger, with restarts from old checkpoints, torn files and a full disk.

use std::{collections::BTreeMap, fs, path::Path};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_api::{
    Cause,
    pb::{JobBundle, StoredJob},
};
use tally_ledger::{Ledger, Source, View};
use tally_protocol::{
    AccountId, Amendment, Close, Directive, Entry, Grant, Intent, IntentId, Order, Orders, Pace,
    Reserve,
    testing::{TestNetwork, key, opening_fields},
};
use tally_replica::{JobLimits, JobStore};

pub struct Chain {
    pub network: TestNetwork,
    ledger: Ledger,
}

impl Chain {
    /// It allows reservations.
    pub fn new() -> Self {
        let network = TestNetwork::default();
        let mut ledger = Ledger::from_genesis(network.genesis.clone(), Vec::new()).unwrap();
        ledger
            .apply(&[opening(&network)], &close_after(125))
            .unwrap();
        Self { network, ledger }
    }

    pub fn view(&self) -> &View {
        self.ledger.view()
    }

    fn clock(&self) -> u64 {
        self.view().header().clock_ms
    }

    /// The first of an account of its own.
    pub fn intent(&self, number: u32) -> Intent {
        let mut account = [0; 32];
        account[..4].copy_from_slice(&number.to_le_bytes());
        (opening_fields(AccountId(account)).encode(&self.network.genesis.network())).unwrap()
    }

    fn close(&mut self, elapsed_ms: u64, orders: &[Order]) {
        let orders = vec![signed(&self.network, 1, orders)];
        (self
            .ledger
            .apply_from(&Source::Log { orders }, &[], &close_after(elapsed_ms)))
        .unwrap();
    }
}

pub fn opening(network: &TestNetwork) -> Entry {
    let opening = Directive::Amend(Amendment::opening(Vec::new()).into());
    Entry::Directive(opening.sign(&network.genesis.network(), &network.authority))
}

pub fn signed(network: &TestNetwork, run: u64, orders: &[Order]) -> Orders {
    let (key, id) = (key(20), network.genesis.network());
    Orders::sign(
        &id,
        (&key, network.certify(Grant::Gateway, &key)),
        run,
        orders,
    )
    .unwrap()
}

pub fn reserve(intent: &Intent, order_by: u64, until: u64) -> Order {
    Order::Reserve(Reserve {
        account: intent.account(),
        nonce: intent.nonce(),
        intent: intent.id(),
        old: Reserve::half(&intent.old_commitment()),
        new: Reserve::half(&intent.new_commitment()),
        until,
        order_by,
        asked_at: 0,
        keys: tally_protocol::OrderKeys::UNTOLD,
        checked_at: 0,
    })
}

fn close_after(elapsed_ms: u64) -> Close {
    let pace = Some(Pace {
        elapsed_ms,
        interval_ms: 125,
    });
    Close { time_ms: 0, pace }
}

fn job(intent: &Intent) -> StoredJob {
    StoredJob {
        intent: intent.bytes().clone(),
        sealed_witness: intent.id().0.repeat(40).into(),
        anchor_height: Some(3),
    }
}

fn bundle(intents: &[Intent], order_by: u64) -> JobBundle {
    JobBundle {
        jobs: intents.iter().map(job).collect(),
        order_by,
        lost_races: Vec::new(),
    }
}

fn open(dir: &Path, bytes: u64) -> JobStore {
    let limits = JobLimits {
        bytes,
        free_bytes: 0,
        syncs: false,
    };
    JobStore::open(dir.join("jobs"), limits).unwrap()
}

fn has(store: &mut JobStore, intent: &Intent) -> bool {
    let found = store.get(&[intent.id()]).unwrap().jobs;
    assert!(found.iter().all(|it| *it == job(intent)));
    !found.is_empty()
}

fn files(dir: &Path) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(dir.join("jobs")).unwrap();
    entries.map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_job_stays_while_it_is_reserved_or_could_be_and_then_leaves_the_disk() {
    for seed in 0..12 {
        let (mut rng, dir) = (
            ChaCha8Rng::seed_from_u64(seed),
            tempfile::tempdir().unwrap(),
        );
        let (mut chain, mut store) = (Chain::new(), open(dir.path(), u64::MAX));
        let (mut views, mut tip) = (vec![chain.view().clone()], 0);
        let (mut put, mut reserved) = (BTreeMap::<u32, u64>::new(), 0);
        for _ in 0..600 {
            let numbers = [(); 3].map(|()| rng.random_range(0..150));
            let intents = numbers.map(|it| chain.intent(it));
            let order_by = chain.clock() + rng.random_range(0..30_000);
            if store.put(&views[tip], &[bundle(&intents, order_by)]) == [Ok(())] {
                for number in numbers {
                    put.insert(number, order_by.max(*put.get(&number).unwrap_or(&0)));
                }
            }
            let until = chain.clock() + [5000, 20_000, 400_000].choose(&mut rng).unwrap();
            let asked = put.iter().choose(&mut rng);
            let order = asked.map(|(number, by)| reserve(&chain.intent(*number), *by, until));
            chain.close(rng.random_range(125..5000), order.as_slice());
            views.push(chain.view().clone());
            tip = (tip + rng.random_range(0..4)).min(views.len() - 1);
            if rng.random_bool(0.02) {
                (store, tip) = (open(dir.path(), u64::MAX), tip.saturating_sub(20));
            }
            store.sweep(&views[tip]).unwrap();
            for (number, order_by) in &put {
                let intent = chain.intent(*number);
                let is_reserved =
                    (chain.view().reservations()).names(&intent.account(), 1, &intent.id());
                assert!(!is_reserved && *order_by < chain.clock() || has(&mut store, &intent));
                reserved += usize::from(is_reserved);
            }
        }
        assert!(reserved > 1000);
        chain.close(1_000_000, &[]);
        store.sweep(chain.view()).unwrap();
        assert_eq!((store.size(), files(dir.path())), ((0, 0), Vec::new()));
    }
}

#[test]
fn one_long_reservation_does_not_keep_its_neighbours_witnesses() {
    let (mut chain, dir) = (Chain::new(), tempfile::tempdir().unwrap());
    let (mut store, intents) = (
        open(dir.path(), u64::MAX),
        [0, 1, 2, 3].map(|it| chain.intent(it)),
    );
    assert_eq!(
        store.put(chain.view(), &[bundle(&intents, 30_000)]),
        [Ok(())]
    );
    chain.close(125, &[reserve(&intents[3], 30_000, 3_000_000)]);
    chain.close(100_000, &[]);
    store.sweep(chain.view()).unwrap();
    let bytes = Vec::from_iter(
        files(dir.path())
            .iter()
            .flat_map(|it| fs::read(it).unwrap()),
    );
    let is_on_disk = |it: &Intent| bytes.windows(32).any(|part| part == it.id().0);
    assert_eq!(
        intents.each_ref().map(is_on_disk),
        [false, false, false, true]
    );
    assert!(has(&mut open(dir.path(), u64::MAX), &intents[3]));
}

#[test]
fn what_is_torn_damaged_or_missed_is_fetched_again() {
    let (mut chain, dir) = (Chain::new(), tempfile::tempdir().unwrap());
    let (mut store, intents) = (
        open(dir.path(), u64::MAX),
        [0, 1, 2, 3].map(|it| chain.intent(it)),
    );
    assert_eq!(
        store.put(chain.view(), &[bundle(&intents[..3], 30_000)]),
        [Ok(())]
    );
    chain.close(
        125,
        &intents.each_ref().map(|it| reserve(it, 30_000, 900_000)),
    );
    let (early, path) = (chain.view().clone(), files(dir.path()).remove(0));
    let mut bytes = fs::read(&path).unwrap();
    bytes.pop();
    fs::write(&path, &bytes).unwrap();
    let mut store = open(dir.path(), u64::MAX);
    bytes[200] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_eq!(
        intents.each_ref().map(|it| has(&mut store, it)),
        [false, true, false, false]
    );

    chain.close(60_000, &[]);
    assert_eq!(store.lacking(chain.view()), []);
    let lost = [0, 2, 3].map(|it| intents[it].clone());
    let lacking: Vec<IntentId> = store.lacking(chain.view());
    assert_eq!(lacking, lost.each_ref().map(Intent::id));
    store
        .refill(chain.view(), lost.iter().map(job).collect())
        .unwrap();
    assert_eq!(store.lacking(chain.view()), []);
    for view in [&early, chain.view()] {
        store.sweep(view).unwrap();
        assert!(intents.iter().all(|it| has(&mut store, it)));
    }
}

#[test]
fn a_bundle_that_is_too_large_too_lasting_or_malformed_is_refused_whole() {
    let (chain, dir) = (Chain::new(), tempfile::tempdir().unwrap());
    let (mut store, intents) = (
        open(dir.path(), 4000),
        [0, 1, 2, 3].map(|it| chain.intent(it)),
    );
    let mut malformed = bundle(&intents[..2], 30_000);
    malformed.jobs[1].intent.truncate(20);
    let bundles = [
        bundle(&intents[..3], 30_000),
        bundle(&intents[..1], 3_000_000),
        malformed,
        bundle(&intents[3..], 30_000),
    ];
    let verdicts = store.put(chain.view(), &bundles).into_iter();
    let causes = Vec::from_iter(verdicts.map(|it| it.err().map(|it| it.cause())));
    let [full, late, bad] = [Cause::Overloaded, Cause::Behind, Cause::Malformed].map(Some);
    assert_eq!(causes, [full, late, bad, None]);
    assert_eq!(
        intents.each_ref().map(|it| has(&mut store, it)),
        [false, false, false, true]
    );
}
