//! What the wallets did and were told, and what was seen of the servers meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tally_api::Call;
use tally_node::Role;
use tally_protocol::{Hash, IntentId, PublicKey};

use crate::ledger::grown_to;
use crate::{
    parts::Merge,
    plan::PaymentId,
    workload::{Action, Ms, Target, WalletId},
};

/// Half of a hash: millions are kept, and nobody here is trying to make two collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint([u8; 16]);

impl From<Hash> for Fingerprint {
    fn from(hash: Hash) -> Self {
        Self(std::array::from_fn(|i| hash.0[i]))
    }
}

impl From<IntentId> for Fingerprint {
    fn from(id: IntentId) -> Self {
        Hash::from(id).into()
    }
}

/// One payment, as its payer and its payee saw it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub tap: Option<Ms>,
    /// When the wallet was given it. A respend waits for its note.
    pub ordered: Option<Ms>,
    pub receipt: Option<Ms>,
    /// When the payer learnt that this try was over, with its key still to be voided.
    pub expired: Option<Ms>,
    pub failed: Option<Ms>,
    pub attempts: u32,
    /// The payer was told "accepted".
    pub accepted: bool,
    /// The latest of its attempts' deadlines, on the chain clock.
    pub deadline: u64,
    /// When the payer came back from the last drop that hit this payment.
    pub dropped_until: Option<Ms>,
    /// From and until when a gateway last refused one of its own calls with a pause, while in doubt.
    pub pause: Option<(Ms, Ms)>,
    pub claim_due: Option<Ms>,
    pub claim_dropped: bool,
    pub claim_receipt: Option<Ms>,
    /// When a listening payee held the note.
    pub noticed: Option<Ms>,
}

impl Row {
    /// Adds what another generator, which ran the other wallet, saw.
    fn merge(&mut self, mut other: Self) {
        if other.tap.is_some() {
            std::mem::swap(self, &mut other);
        }
        self.claim_dropped |= other.claim_dropped;
        self.claim_receipt = self.claim_receipt.or(other.claim_receipt);
        self.noticed = self.noticed.or(other.noticed);
    }
}

/// A transaction that a wallet built.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Built {
    pub id: Fingerprint,
    pub wallet: WalletId,
    pub pays: Box<[PaymentId]>,
    /// The payments whose notes it consumes.
    pub consumes: Box<[PaymentId]>,
}

/// What a wallet believed of its account when the run ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Belief {
    pub wallet: WalletId,
    pub nonce: u64,
    pub balance: u64,
}

/// A tap that is sent later than this after its time is late.
pub const LATE_TAP_MS: Ms = 50;

/// How many pieces of work fell due, and how many of them were late.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, derive_more::Add, BorshSerialize, BorshDeserialize,
)]
pub struct Tardiness {
    pub count: u32,
    pub late: u32,
}

impl Tardiness {
    pub fn note(&mut self, count: u32, late_ms: Ms) {
        self.count += count;
        self.late += count * u32::from(late_ms > LATE_TAP_MS);
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletSecond {
    pub refusals: u32,
    pub expiries: u32,
    pub reads_served: u32,
    pub reads_failed: u32,
    /// By [`GeneratorPart`].
    pub late_ms: [Ms; 4],
    /// These go by when the work fell due.
    pub real_taps: Tardiness,
    pub bulk_taps: Tardiness,
    pub chores: Tardiness,
    /// What the bulk's phones did about answers and timeouts.
    pub reactions: Tardiness,
    /// Calls that were handed to a client: submissions, outcomes, accounts, mailboxes and the rest.
    pub calls_asked: [u32; 5],
    /// What the clients sent for them, with every copy and retry.
    pub calls_sent: u32,
    pub handshakes: u32,
}

/// Where in the generator work may wait for a thread.
#[derive(Debug, Clone, Copy)]
pub enum GeneratorPart {
    Phones,
    /// Phones' claims and extra reads, which give way to their other work.
    Chores,
    Servers,
    /// The processes that hold phones' own connections.
    Connections,
}

impl WalletSecond {
    pub fn count_asked(&mut self, call: &Call) {
        self.calls_asked[match call {
            Call::Prove { .. } | Call::Submit { .. } => 0,
            Call::Outcome { .. } => 1,
            Call::Account(_) => 2,
            Call::Notes { .. } => 3,
            _ => 4,
        }] += 1;
    }

    pub fn note_lateness(&mut self, part: GeneratorPart, ms: Ms) {
        let worst = &mut self.late_ms[part as usize];
        *worst = ms.max(*worst);
    }
}

/// What a group of wallets has to show the audit.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub built: Vec<Built>,
    /// Each transaction that a wallet holds a receipt for, with the receipt's height.
    pub receipts: Vec<(Fingerprint, u64)>,
    /// Transactions that were answered with "will never commit".
    pub nevers: Vec<Fingerprint>,
    /// Every attested header that any wallet was shown.
    pub headers: BTreeSet<(u64, Hash)>,
    /// Answers from below a height that the asker had seen, or whose proofs do not hold.
    pub bad_answers: u64,
    /// Answers that said "accepted", or that a job stays queued.
    pub promises: u64,
    pub beliefs: Vec<Belief>,
    pub forged_sent: u64,
    /// The forged intents that differ from the honest one. The rest differ only in their proof.
    pub forged: Vec<Fingerprint>,
    /// The keys that proved forgeries, and nothing else.
    pub forger_keys: BTreeSet<PublicKey>,
    pub stale: Vec<Fingerprint>,
    /// Keys that are not the pool's: phones', and the generator's own.
    pub own_keys: BTreeSet<PublicKey>,
    pub seconds: Vec<WalletSecond>,
    pub socket_shortages: u32,
}

impl Evidence {
    pub fn second(&mut self, at: Ms) -> &mut WalletSecond {
        grown_to(&mut self.seconds, (at / 1000) as usize)
    }

    pub fn merge(&mut self, other: Self) {
        self.built.extend(other.built);
        self.receipts.extend(other.receipts);
        self.nevers.extend(other.nevers);
        self.headers.extend(other.headers);
        self.bad_answers += other.bad_answers;
        self.promises += other.promises;
        self.beliefs.extend(other.beliefs);
        self.forged_sent += other.forged_sent;
        self.forged.extend(other.forged);
        self.forger_keys.extend(other.forger_keys);
        self.stale.extend(other.stale);
        self.own_keys.extend(other.own_keys);
        self.socket_shortages += other.socket_shortages;
        for (second, theirs) in (0..).zip(other.seconds) {
            let ours = self.second(second * 1000);
            ours.refusals += theirs.refusals;
            ours.expiries += theirs.expiries;
            ours.reads_served += theirs.reads_served;
            ours.reads_failed += theirs.reads_failed;
            ours.calls_asked =
                std::array::from_fn(|kind| ours.calls_asked[kind] + theirs.calls_asked[kind]);
            ours.calls_sent += theirs.calls_sent;
            ours.handshakes += theirs.handshakes;
            ours.real_taps = ours.real_taps + theirs.real_taps;
            ours.bulk_taps = ours.bulk_taps + theirs.bulk_taps;
            ours.reactions = ours.reactions + theirs.reactions;
            ours.chores = ours.chores + theirs.chores;
            ours.late_ms = std::array::from_fn(|part| ours.late_ms[part].max(theirs.late_ms[part]));
        }
    }
}

/// What one gateway did in one second.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayLoad {
    pub calls: u64,
    pub receipts: u64,
    pub refusals: u64,
}

/// The servers at the end of one second.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ServerSecond {
    pub provers_serving: u32,
    pub provers_joining: u32,
    pub slots_serving: u32,
    pub pool_proofs: u64,
    /// Jobs that wait for a slot.
    pub queued: u64,
    pub heights: Vec<u64>,
    pub leader: Option<u32>,
    /// By index, for those that answered at both ends of the second.
    pub gateways: BTreeMap<u32, GatewayLoad>,
    /// `None` for servers on other machines.
    pub memory_mb: Option<u64>,
    /// By the name of each role that runs on this machine, the generator included.
    pub cpu_ms: BTreeMap<String, u64>,
}

impl ServerSecond {
    pub const SERVER_ROLES: [Role; 4] =
        [Role::Replica, Role::Mirror, Role::Gateway, Role::Dispatcher];

    /// `None` for servers on other machines.
    pub fn cpu_ms_of(&self, roles: &[Role]) -> Option<u64> {
        let known = roles.iter().filter_map(|role| self.cpu_ms.get(role.name()));
        self.memory_mb.map(|_| known.sum())
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub cpu_s: f64,
    /// Of the role's largest process.
    pub peak_memory_mb: u64,
}

/// A fault as it really happened.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct InflictedFault {
    pub at_ms: Ms,
    pub role: Target,
    pub action: Action,
    /// What it hit, for people.
    pub hit: String,
    /// The gateways among them, by index.
    #[serde(skip)]
    pub gateways: Vec<u32>,
    pub replica: Option<u32>,
    pub undone_ms: Option<Ms>,
}

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Second 0, in ms since 1970.
    pub start_unix_ms: u64,
    pub gateways: u32,
    /// How many generators shared the run.
    pub parts: u32,
    /// Only a sample of the wallets were left as they are shipped.
    pub has_bulk: bool,
    /// By `PaymentId`.
    #[borsh(skip)]
    pub rows: Vec<Row>,
    pub packed_rows: PackedRows,
    pub evidence: Evidence,
    pub servers: Vec<ServerSecond>,
    pub usage: BTreeMap<String, Usage>,
    pub faults: Vec<InflictedFault>,
}

/// A part's file leaves out the rows of all other parts' wallets, and so does its record until it is merged.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PackedRows {
    count: usize,
    filled: Vec<(PaymentId, Row)>,
}

impl Merge for Record {
    fn pack(&mut self) {
        let rows = std::mem::take(&mut self.rows);
        let count = rows.len();
        let filled = (0..)
            .zip(rows)
            .filter(|it| it.1 != Row::default())
            .collect();
        self.packed_rows = PackedRows { count, filled };
    }

    fn unpack(&mut self) -> Option<()> {
        let PackedRows { count, filled } = std::mem::take(&mut self.packed_rows);
        self.rows = vec![Row::default(); count];
        for (id, row) in filled {
            let ours = self.rows.get_mut(id as usize)?;
            match *ours == Row::default() {
                true => *ours = row,
                false => ours.merge(row),
            }
        }
        Some(())
    }

    /// Only part 0 has asked the servers, and each part has measured its own processes.
    fn merge(&mut self, mut other: Self) {
        if other.servers.iter().any(|it| !it.heights.is_empty()) {
            std::mem::swap(&mut self.servers, &mut other.servers);
        }
        for (ours, theirs) in self.servers.iter_mut().zip(other.servers) {
            for (role, ms) in theirs.cpu_ms {
                *ours.cpu_ms.entry(role).or_default() += ms;
            }
        }
        self.packed_rows.filled.extend(other.packed_rows.filled);
        self.has_bulk |= other.has_bulk;
        self.evidence.merge(other.evidence);
        for (role, theirs) in other.usage {
            let ours = self.usage.entry(role).or_default();
            ours.cpu_s += theirs.cpu_s;
            ours.peak_memory_mb = ours.peak_memory_mb.max(theirs.peak_memory_mb);
        }
    }
}

#[test]
fn the_parts_cpu_time_adds_up_whichever_comes_first() {
    let part = |index: usize| {
        let second = ServerSecond {
            heights: Vec::from_iter((index == 0).then_some(7)),
            cpu_ms: [("generator".to_owned(), [100, 20, 3][index])].into(),
            ..ServerSecond::default()
        };
        Record {
            servers: vec![second],
            ..Record::default()
        }
    };
    for [first, others @ ..] in [[0, 1, 2], [2, 0, 1]] {
        let mut whole = part(first);
        others.into_iter().for_each(|it| whole.merge(part(it)));
        let second = &whole.servers[0];
        assert_eq!((second.cpu_ms["generator"], second.heights[0]), (123, 7));
    }
}
