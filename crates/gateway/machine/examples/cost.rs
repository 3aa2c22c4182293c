//! What the machine's one thread spends on a transaction, and what a listener takes in it.
//!
//! `cargo run --release -p tally-gateway-machine --example cost`

use std::time::{Duration, Instant};

use tally_api::{AccountRow, BlockSummary, Call, pb};
use tally_gateway_machine::{Block, Caller, Client, Config, Decoded, Gateway, Output, Probed};
use tally_proof::{Effort, Prover, Verifier};
use tally_protocol::{
    AccountId, Grant, Hash, Header, HeaderChecker, Intent, IntentFields, ListTree, Namespace,
    Reference, Tag,
    testing::{TestNetwork, key, opening_fields, transaction},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 3_000_000;
const LISTENERS: u64 = 500_000;
/// This gateway's part of a block at 256,000 a second. Another gateway sends as many.
const PER_BLOCK: u32 = 32_000;
const BLOCKS: u32 = 8;

/// As large as the server's way back to a caller.
struct Phone(#[expect(dead_code)] [u64; 6]);

impl Caller for Phone {
    fn is_gone(&self) -> bool {
        false
    }
}

struct Bench {
    network: TestNetwork,
    gateway: Gateway<Phone>,
    verifier: Verifier,
    tip: Header,
    now: Instant,
    offers: u64,
    stored: u64,
    in_machine: Duration,
    verifying: Duration,
    on_receipts: Duration,
    receipts: usize,
}

fn account(number: u32) -> AccountId {
    AccountId(Namespace::AccountId.hash(&number).0)
}

impl Bench {
    /// Gives the machine one input, and carries out all that follows from it.
    fn step(&mut self, input: impl FnOnce(&mut Gateway<Phone>, Instant)) {
        let (began, elsewhere, now) = (Instant::now(), self.verifying + self.on_receipts, self.now);
        input(&mut self.gateway, now);
        self.gateway.handle_timeout(now);
        while let Some(output) = self.gateway.poll_output(now) {
            let began = Instant::now();
            match output {
                Output::Verify(batch) => {
                    let verdicts = batch.run(&self.verifier);
                    self.verifying += began.elapsed();
                    self.gateway.handle_verdicts(now, verdicts);
                }
                Output::Receipts(receipts) => {
                    self.receipts += receipts.into_replies().map(std::hint::black_box).count();
                    self.on_receipts += began.elapsed();
                }
                Output::Probe { replica } => {
                    let (height, restored_ms) = (self.tip.height, 0);
                    (self.gateway).handle_probe(
                        now,
                        replica,
                        Probed::Tip {
                            height,
                            restored_ms,
                        },
                    );
                }
                Output::LoadAccounts { stream, .. } => {
                    let row = |number| AccountRow::new(&account(number), 0, &Hash::ZERO);
                    let rows: Vec<_> = (0..ACCOUNTS).map(row).collect();
                    self.gateway
                        .handle_accounts(now, stream, self.tip.height, &rows);
                    self.gateway.handle_accounts_loaded(stream);
                }
                Output::OpenOffers { stream, .. } => (self.offers, self.stored) = (stream, 0),
                Output::Offer(offered) => {
                    self.stored += offered.entries.len() as u64;
                    let grant = pb::Grant {
                        stored: self.stored,
                        credit_bytes: 1 << 40,
                        ..pb::Grant::default()
                    };
                    self.gateway.handle_grant(now, self.offers, &grant);
                }
                _ => {}
            }
        }
        self.in_machine += began.elapsed() - (self.verifying + self.on_receipts - elsewhere);
    }

    fn close(&mut self, intents: &[Intent]) {
        let accepted: Vec<Hash> = intents.iter().map(|it| it.id().into()).collect();
        self.tip = Header {
            parent: self.tip.hash(),
            height: self.tip.height + 1,
            transaction_root: ListTree::new(accepted.clone()).root(),
            ..self.tip.clone()
        };
        let row = |it: &Intent| AccountRow::new(&it.account(), it.nonce(), &it.new_commitment());
        let summary = BlockSummary {
            header: self.network.sign(self.tip.clone()),
            accepted,
            rejected: Vec::new(),
            revoked: Vec::new(),
            leader: Some(0),
            changes: intents.iter().map(row).collect(),
            notes: Default::default(),
            charter: Default::default(),
        };
        let block =
            Block::check(&HeaderChecker::new(self.network.genesis.clone()), summary).unwrap();
        self.step(|gateway, now| gateway.handle_block(now, block));
    }

    fn send(&mut self, client: u64, calls: impl Iterator<Item = Call>) {
        let decode = |call: Call| Decoded::new(&self.tip.network, call.at_least(0), 2).unwrap();
        let calls = calls.map(|call| (Client::Connection(client), decode(call), Phone([0; 6])));
        let calls = calls.collect();
        self.step(|gateway, now| gateway.handle_calls(now, now, calls));
    }
}

fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    4096 * pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
}

fn main() {
    let (network, now) = (TestNetwork::default(), Instant::now());
    let genesis = network.genesis.clone();
    let prover = Prover::new(&genesis, key(40), network.certify(Grant::Prover, &key(40)));
    let config = Config {
        index: 0,
        genesis: genesis.clone(),
        key: key(30),
        credential: network.certify(Grant::Gateway, &key(30)),
        run: 1,
        near_replicas: Vec::new(),
        cores: 1,
    };
    let mut bench = Bench {
        gateway: Gateway::new(now, config),
        tip: genesis.header(),
        verifier: Verifier::new(genesis),
        network,
        now,
        offers: 0,
        stored: 0,
        in_machine: Duration::ZERO,
        verifying: Duration::ZERO,
        on_receipts: Duration::ZERO,
        receipts: 0,
    };
    bench.close(&[]);

    let before = resident_bytes();
    for client in 0..LISTENERS {
        let tag = Tag(client.to_le_bytes());
        let call = Call::Notes {
            tag,
            from_position: 0,
            limit: 1,
            wait_ms: tally_api::MAX_WAIT_MS,
        };
        bench.send(client, [call].into_iter());
    }
    let listeners = bench.gateway.figures(now).listeners as u64;
    println!(
        "{listeners} listeners: {} bytes each",
        (resident_bytes() - before) / listeners
    );

    bench.in_machine = Duration::ZERO;
    for block in 0..BLOCKS {
        let intent = |number| {
            let fields = IntentFields {
                record: vec![0; 200],
                ..opening_fields(account(number))
            };
            fields.encode(&bench.tip.network).unwrap()
        };
        let first = 2 * block * PER_BLOCK;
        let intents: Vec<_> = (first..first + 2 * PER_BLOCK).map(intent).collect();
        for (frame, client) in intents[..PER_BLOCK as usize]
            .chunks(512)
            .zip((0..8).cycle())
        {
            let tip = bench.tip.clone();
            let submit = |intent: &Intent| Call::Submit {
                proof: prover.prove(transaction(intent.clone(), &tip).id(), Effort::Timer),
                intent: intent.bytes().clone(),
                reference: Reference::of(&tip),
            };
            bench.now += Duration::from_millis(2);
            bench.send(client, frame.iter().map(submit));
        }
        bench.close(&intents);
    }
    let each = |time: Duration| time.as_secs_f64() * 1e6 / bench.receipts as f64;
    println!(
        "{} receipts, in µs each: {:.2} in the machine; on other cores {:.2} verifying and {:.2} building it",
        bench.receipts,
        each(bench.in_machine),
        each(bench.verifying),
        each(bench.on_receipts)
    );
}
