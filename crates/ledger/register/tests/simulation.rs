//! Commands from several copies of the operator's folder race each other, read from replicas that are
//! behind, and are killed at any step. The notary fails, dates jump, folders go back to old copies, and
//! the ledger goes back to any backup. `break-rules` shows that each rule is needed to pass.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tally_protocol::{
    AccountId, Amendment, Bond, Change, Control, Directive, Drafted, Grant, PublicKey, Register,
    RegisteredKey, RegisteredNode, Rule, Rulebook, SignedAmendment, encode,
    testing::{TestNetwork, key},
};
use tally_register::{
    Clerk, Remembered, Snapshot, Step,
    notary::{self, Record},
};

const SEEDS: u64 = 300;
/// The first in which a lost proposal meets a rival of another chain.
const RARE_SEED: u64 = 1919;
const STEPS: usize = 500;
const FOLDERS: usize = 3;
const AUTHORITY: u8 = 1;
const OFFICER: u8 = 30;
const ACCOUNTS: [AccountId; 2] = [AccountId([1; 32]), AccountId([2; 32])];
/// Only a thief orders it.
const STOLEN_CEILING: Control = Control::Ceiling(Some(13));

#[derive(Clone, Copy)]
enum Wish {
    Issue(PublicKey),
    /// The prover at this place among all, counted round.
    Dismiss(usize),
    Control(Control),
    /// One of [`other_change`]'s kinds, and a random number for it.
    Other(usize, u32),
}

enum Task {
    Amend(Box<Clerk>, Wish),
    /// With what it has read from the notary and its folder.
    Resume(Option<Remembered>),
}

struct Command {
    folder: usize,
    task: Task,
    to_order: VecDeque<SignedAmendment>,
}

#[derive(Clone, Default)]
struct Folder {
    cache: Vec<SignedAmendment>,
    /// Every amendment that a replica has shown it.
    shown: BTreeSet<Drafted>,
}

struct World {
    random: StdRng,
    /// Otherwise only keys and freezes, whose races are then more frequent.
    draws_every_kind: bool,
    network: TestNetwork,
    now_ms: u64,
    chain: u64,
    is_serving: bool,
    /// Each state of the register since the replicas last began to serve.
    states: Vec<Register>,
    backups: Vec<Register>,
    /// Proposed, and not yet in a block.
    in_flight: Vec<SignedAmendment>,
    notary: BTreeMap<String, Vec<u8>>,
    is_notary_down: bool,
    folders: [Folder; FOLDERS],
    old_copies: Vec<Folder>,
    commands: Vec<Command>,
    /// Every amendment that any ledger has taken, as and when it was first taken.
    taken: Vec<SignedAmendment>,
    /// What no loss may undo, and what the present resume must bring back besides.
    durable: BTreeSet<Drafted>,
    owed_by_resume: BTreeSet<Drafted>,
    /// Each loser of a race, and its winner.
    races: Vec<(Drafted, SignedAmendment)>,
    /// The losers whose winners the notary held when the present resume began.
    refused: BTreeSet<Drafted>,
    seen: BTreeSet<&'static str>,
}

fn registration(name: String, grant: Grant, key: PublicKey) -> Change {
    Change::Register(RegisteredKey {
        name,
        grant,
        key,
        replaces: None,
        datagram_key: None,
        address: None,
    })
}

fn is_restriction(amendment: &Amendment) -> bool {
    matches!(
        amendment.changes[..],
        [Change::Revoke(_) | Change::Dismiss(_) | Change::Control(Control::Freeze(_))]
    )
}

/// Whether it may be ordered while the notary is down, if the controls are such.
fn may_be_urgent(amendment: &Amendment) -> bool {
    is_restriction(amendment)
        || matches!(
            amendment.changes[..],
            [Change::Charter(_)
                | Change::LeastLeaps(_)
                | Change::Control(Control::Ceiling(Some(_)) | Control::RequirePermits(true))]
        )
}

const OTHER_KINDS: usize = 10;

fn other_change(network: &TestNetwork, register: &Register, kind: usize, number: u32) -> Change {
    let keys = &register.keys()[1..];
    match kind {
        0 => Change::LeastRelease(register.least_release() + 1),
        1 => Change::LeastLeaps(number % 100),
        2 => Change::RequireRegistration,
        3 => Change::Revoke(keys[number as usize % keys.len()].key),
        4 => Change::Control(Control::Ceiling(
            (number > 1 << 30).then_some(number.into()),
        )),
        5 => Change::Control(Control::RequirePermits(number > 1 << 31)),
        6 => Change::TicketKey(PublicKey([number as u8; 32])),
        7 => Change::Node(RegisteredNode {
            name: "gateway-0".into(),
            host: number.to_string(),
            zone: String::new(),
            port: None,
            metrics_port: 0,
        }),
        8 => {
            let bond = Bond {
                unit_ms: number.into(),
                prompt_notes: 8,
            };
            Change::Rulebook(Rulebook {
                serial: register.rulebook().unwrap().serial + 1,
                rules: vec![Rule::LeapsEndNoWindow, Rule::Bond(bond)].into(),
            })
        }
        _ => {
            let mut next = network.genesis.first_charter();
            next.serial = register.charter().map_or(next.serial, |it| it.serial) + 1;
            let next = Directive::Charter(next.into());
            let signed = next.sign(&network.genesis.network(), &network.authority);
            Change::Charter(signed.to_charter().unwrap())
        }
    }
}

impl Wish {
    fn draft(self, network: &TestNetwork, register: &Register) -> Change {
        assert!(register.is_open(), "a command drafts before the resume");
        let count = register.keys().len();
        match self {
            Self::Issue(key) => {
                let mut names = (0..).map(|index| format!("prover-{index}"));
                let free = names.find(|name| register.keys_of(name).next().is_none());
                registration(free.unwrap(), Grant::Prover, key)
            }
            Self::Dismiss(place) => {
                Change::Dismiss(register.keys()[1 + place % (count - 1)].name.clone())
            }
            Self::Control(control) => Change::Control(control),
            Self::Other(kind, number) => other_change(network, register, kind, number),
        }
    }
}

impl World {
    fn new(seed: u64, draws_every_kind: bool) -> Self {
        let (network, mut register) = (TestNetwork::default(), Register::default());
        let mut opening = Amendment::opening(vec![
            registration("officer-0".into(), Grant::Officer, key(OFFICER).public()),
            registration("prover-0".into(), Grant::Prover, PublicKey([0; 32])),
        ]);
        let earlier = Change::EarlierControl(Control::Freeze(ACCOUNTS[0]));
        opening.changes.extend(draws_every_kind.then_some(earlier));
        let opening = opening.sign(&network.genesis.network(), &network.authority);
        register.amend(&network.genesis, &opening, 1).unwrap();
        let mut world = Self {
            random: StdRng::seed_from_u64(seed),
            draws_every_kind,
            network,
            now_ms: 1_000_000,
            chain: 0,
            is_serving: true,
            states: vec![register],
            backups: vec![Register::default()],
            in_flight: Vec::new(),
            notary: BTreeMap::new(),
            is_notary_down: false,
            folders: Default::default(),
            old_copies: vec![Folder::default()],
            commands: Vec::new(),
            taken: vec![opening],
            durable: BTreeSet::new(),
            owed_by_resume: BTreeSet::new(),
            races: Vec::new(),
            refused: BTreeSet::new(),
            seen: BTreeSet::new(),
        };
        world.settle_next();
        world
    }

    fn register(&self) -> &Register {
        self.states.last().unwrap()
    }

    fn holds(&self, record: Record, amendment: &Amendment) -> bool {
        self.notary.contains_key(&record.name(amendment))
    }

    fn disturb(&mut self) {
        let folder = self.random.random_range(0..FOLDERS);
        match self.random.random_range(0..100) {
            0..14 if self.commands.len() < 4 => self.start_command(folder),
            14..17 if !self.commands.is_empty() => {
                let victim = self.random.random_range(0..self.commands.len());
                if let Task::Resume(Some(_)) = self.commands.remove(victim).task {
                    self.seen.insert("a resume was killed");
                }
            }
            17..19 => self.is_notary_down = true,
            19..24 => self.is_notary_down = false,
            24..28 => self.backups.push(self.register().clone()),
            28..30 => self.old_copies.push(self.folders[folder].clone()),
            30..32 => {
                self.folders[folder] = self.old_copies.choose(&mut self.random).unwrap().clone()
            }
            32..34 => {
                self.states = vec![self.backups.choose(&mut self.random).unwrap().clone()];
                self.is_serving = false;
                // Whatever was on its way went down with the replicas.
                self.in_flight.clear();
                self.commands
                    .retain(|it| matches!(it.task, Task::Amend(..)));
                self.commands.iter_mut().for_each(|it| it.to_order.clear());
            }
            34 => self.forge_a_record(),
            // A thief who has the leader orders an old amendment again.
            35..45 if self.is_serving => {
                let number = self.register().revision().number;
                let fitting = self.taken.iter().find(|it| it.expects.number == number);
                self.in_flight.extend(fitting.cloned());
            }
            _ => {}
        }
    }

    fn start_command(&mut self, folder: usize) {
        let account = *ACCOUNTS.choose(&mut self.random).unwrap();
        let kinds = 6 + OTHER_KINDS * usize::from(self.draws_every_kind);
        let (wish, signer) = match self.random.random_range(0..kinds as i32) {
            0 => (Wish::Issue(PublicKey(self.random.random())), AUTHORITY),
            1 => (Wish::Dismiss(self.random.random_range(0..100)), AUTHORITY),
            2 => (Wish::Control(Control::Freeze(account)), AUTHORITY),
            3 => (Wish::Control(Control::Freeze(account)), OFFICER),
            4 | 5 => (Wish::Control(Control::Unfreeze(account)), AUTHORITY),
            kind => (
                Wish::Other(kind as usize - 6, self.random.random()),
                AUTHORITY,
            ),
        };
        let task = Task::Amend(self.clerk(signer).into(), wish);
        self.commands.push(Command {
            folder,
            task,
            to_order: VecDeque::new(),
        });
    }

    fn clerk(&self, signer: u8) -> Clerk {
        let officer =
            (signer == OFFICER).then(|| self.network.certify(Grant::Officer, &key(signer)));
        Clerk::new(self.network.genesis.clone(), key(signer), officer)
    }

    /// By a thief who has a replica, and either an officer's key or no key at all.
    fn forge_a_record(&mut self) {
        let signer = *[OFFICER, 99].choose(&mut self.random).unwrap();
        let changes = vec![Change::Control(STOLEN_CEILING)];
        let forged = self.clerk(signer).draft(&self.snapshot(), changes, 0);
        self.notary
            .insert(Record::Settled.name(&forged), encode(&forged));
    }

    fn advance(&mut self) {
        self.now_ms += 1;
        if !self.is_serving
            && !self
                .commands
                .iter()
                .any(|it| matches!(it.task, Task::Resume(_)))
        {
            let folder = self.random.random_range(0..FOLDERS);
            self.commands.push(Command {
                folder,
                task: Task::Resume(None),
                to_order: VecDeque::new(),
            });
        }
        match self.random.random_range(0..6) {
            0 => self.settle_next(),
            1 | 2 if !self.in_flight.is_empty() => {
                let any = self.random.random_range(0..self.in_flight.len());
                let amendment = self.in_flight.remove(any);
                self.commit(amendment);
            }
            _ if !self.commands.is_empty() => {
                let any = self.random.random_range(0..self.commands.len());
                let mut command = self.commands.remove(any);
                if !self.step(&mut command) {
                    self.commands.push(command);
                }
            }
            _ => {}
        }
    }

    /// From a replica that may be behind, and whose date may be too.
    fn snapshot(&mut self) -> Snapshot {
        let lag = *[0, 0, 0, 1, 2].choose(&mut self.random).unwrap();
        Snapshot {
            clock_ms: 0,
            register: self.states[self.states.len().saturating_sub(1 + lag)].clone(),
            is_serving: self.is_serving,
            chain: self.chain,
            time_ms: self.now_ms - self.random.random_range(0..1000),
            ..Snapshot::default()
        }
    }

    /// Returns whether the command has ended.
    fn step(&mut self, command: &mut Command) -> bool {
        if let Some(next) = command.to_order.pop_front() {
            self.propose(next);
            return false;
        }
        let snapshot = self.snapshot();
        let folder = &mut self.folders[command.folder];
        folder.cache = Remembered::after_seeing(&snapshot.register, &folder.cache);
        folder
            .shown
            .extend(snapshot.register.history().iter().map(|it| it.drafted));
        let Folder { cache, shown } = folder.clone();
        match &mut command.task {
            Task::Amend(clerk, wish) => {
                let remembered = Remembered {
                    settled: cache,
                    proposed: Vec::new(),
                };
                match clerk.next_step(&snapshot, &remembered) {
                    Step::Wait => {}
                    Step::Order(amendments) => command.to_order = amendments.into(),
                    Step::Draft => {
                        let changes = vec![wish.draft(&self.network, &snapshot.register)];
                        command.to_order.push_back(clerk.draft(
                            &snapshot,
                            changes,
                            self.random.random(),
                        ));
                    }
                    Step::Done => {
                        self.check_confirmed(*wish, &shown);
                        return true;
                    }
                }
            }
            Task::Resume(None) if self.is_notary_down => {}
            Task::Resume(unread @ None) => {
                let records = self.notary.iter().map(|(name, bytes)| (&**name, &**bytes));
                let mut remembered = notary::read(&self.network.genesis, records);
                let races = self
                    .races
                    .iter()
                    .filter(|it| self.holds(Record::Settled, &it.1));
                self.refused = races.map(|it| it.0).collect();
                self.owed_by_resume = shown;
                remembered.settled.extend(cache);
                *unread = Some(remembered);
            }
            Task::Resume(Some(remembered)) => return self.resume(remembered),
        }
        false
    }

    /// Orders some of what is lost, or else records the loss, after which the replicas serve.
    fn resume(&mut self, remembered: &Remembered) -> bool {
        if let Some(charter) = remembered.newest_charter() {
            let register = self.states.last_mut().unwrap();
            register.change(&self.network.genesis, &Change::Charter(charter.clone()), 0);
        }
        let lost = remembered.replay(
            &self.network.genesis,
            &self.network.authority,
            self.register(),
        );
        if lost.is_empty() {
            (self.chain, self.is_serving) = (self.now_ms, true);
            self.states.drain(..self.states.len() - 1);
            self.check_resumed();
        }
        for amendment in lost.into_iter().take(self.random.random_range(1..12)) {
            assert!(
                !self.refused.contains(&amendment.drafted),
                "the loser of a race is replayed"
            );
            self.races.retain(|it| it.0 != amendment.drafted);
            self.propose(amendment);
            self.in_flight
                .pop()
                .into_iter()
                .for_each(|it| self.commit(it));
        }
        self.is_serving
    }

    fn propose(&mut self, amendment: SignedAmendment) {
        if !self.is_notary_down {
            self.notary
                .insert(Record::Proposed.name(&amendment), encode(&amendment));
        } else if !notary::cannot_wait(&amendment, self.register().controls()) {
            return assert!(
                !is_restriction(&amendment),
                "the notary holds up a restriction"
            );
        }
        self.in_flight.push(amendment);
    }

    fn commit(&mut self, amendment: SignedAmendment) {
        let mut register = self.register().clone();
        let is_new = self.taken.iter().all(|it| it.drafted != amendment.drafted);
        if register
            .amend(&self.network.genesis, &amendment, 0)
            .is_err()
        {
            let winner = register
                .history_after(amendment.expects)
                .and_then(<[_]>::first);
            let winner = winner.filter(|it| is_new && !it.is_replay && !amendment.is_replay);
            let winner = winner.filter(|it| it.drafted.chain == self.chain);
            return self
                .races
                .extend(winner.map(|it| (amendment.drafted, it.clone())));
        }
        let copies = register
            .history()
            .iter()
            .filter(|it| it.drafted == amendment.drafted);
        assert_eq!(copies.count(), 1, "an amendment is taken twice");
        if is_new {
            if let [Change::Register(new)] = &amendment.changes[..] {
                assert_eq!(
                    register.keys_of(&new.name).count(),
                    1,
                    "a name is given twice"
                );
            }
            if !self.holds(Record::Proposed, &amendment) {
                assert!(
                    amendment.is_replay || may_be_urgent(&amendment),
                    "it passed the notary by"
                );
                self.seen
                    .insert("a restriction held while the notary was down");
            } else if is_restriction(&amendment) {
                self.durable.insert(amendment.drafted);
            }
            self.taken.push(amendment);
        } else if amendment.is_replay {
            self.seen.insert("two histories were merged");
        }
        self.states.push(register);
    }

    fn settle_next(&mut self) {
        let mut history = self.register().history().iter();
        let next = history.find(|it| !self.holds(Record::Settled, it)).cloned();
        if let Some(next) = next.filter(|_| !self.is_notary_down) {
            self.notary
                .insert(Record::Settled.name(&next), encode(&next));
            self.durable.insert(next.drafted);
        }
    }

    fn check_confirmed(&self, wish: Wish, shown: &BTreeSet<Drafted>) {
        if let Wish::Issue(key) = wish {
            assert!(
                self.register().is_registered(&key),
                "an issue is confirmed in vain"
            );
            self.check_in_force(shown);
        }
    }

    fn check_resumed(&mut self) {
        self.check_in_force(&(&self.durable | &self.owed_by_resume));
        assert_ne!(
            Control::Ceiling(self.register().controls().ceiling),
            STOLEN_CEILING,
            "a thief's record is replayed"
        );
        if !self.refused.is_empty() {
            self.seen.insert("a resume passed over the loser of a race");
        }
    }

    /// Each amendment among `owed` holds, unless one that was taken after it has set the same thing.
    fn check_in_force(&self, owed: &BTreeSet<Drafted>) {
        let register = self.register();
        // One that was first taken as a replay is a resume's guess, which nobody was promised.
        for (place, amendment) in self.taken.iter().enumerate().filter(|it| !it.1.is_replay) {
            let later = || self.taken[place..].iter().flat_map(|it| &it.changes);
            let is_undone_by = |control| later().any(|it| *it == Change::Control(control));
            let controls = register.controls();
            let is_frozen = |account| register.controls().frozen.contains(account);
            for change in amendment
                .changes
                .iter()
                .filter(|_| owed.contains(&amendment.drafted))
            {
                let holds = match change {
                    Change::Register(new) => register.is_registered(&new.key),
                    Change::Dismiss(name) => {
                        register.is_dismissed(name)
                            && register.keys_of(name).all(|it| !register.admits(&it.key))
                    }
                    Change::Control(Control::Freeze(it)) | Change::EarlierControl(Control::Freeze(it)) => {
                        is_frozen(it) || is_undone_by(Control::Unfreeze(*it))
                    }
                    Change::Control(Control::Unfreeze(it)) => {
                        !is_frozen(it) || is_undone_by(Control::Freeze(*it))
                    }
                    Change::Control(Control::Ceiling(it)) => {
                        controls.ceiling == *it || is_undone_by(Control::Ceiling(controls.ceiling))
                    }
                    Change::Control(Control::RequirePermits(it)) => {
                        controls.requires_permits == *it || is_undone_by(Control::RequirePermits(!it))
                    }
                    Change::EarlierControl(_) => unreachable!("the opening has only a freeze"),
                    Change::Revoke(key) => !register.admits(key),
                    Change::RequireRegistration => register.requires_registration(),
                    Change::LeastRelease(least) => register.least_release() >= *least,
                    Change::LeastLeaps(least) => register.least_leaps() >= *least,
                    // Only a resume brings one back. `lost_orders.rs` has those that end something.
                    Change::Charter(it) => {
                        !self.holds(Record::Settled, amendment)
                            || register.charter().is_some_and(|own| own.serial >= it.serial)
                    }
                    Change::TicketKey(_) => later().any(
                        |it| matches!(it, Change::TicketKey(it) if register.ticket_key() == Some(*it)),
                    ),
                    Change::Node(_) => later().any(
                        |it| matches!(it, Change::Node(it) if register.nodes().get(&it.name) == Some(it)),
                    ),
                    Change::Rulebook(own) => {
                        let rules = &register.rulebook().unwrap().rules;
                        *own == Rulebook::FIRST
                            || later().any(|it| matches!(it, Change::Rulebook(it) if it.rules == *rules))
                    }
                };
                assert!(holds, "\"{change}\" is undone");
            }
        }
    }
}

fn run(seed: u64, draws_every_kind: bool) -> BTreeSet<&'static str> {
    let mut world = World::new(seed, draws_every_kind);
    for _ in 0..STEPS {
        world.disturb();
        world.advance();
    }
    world.is_notary_down = false;
    let has_ended = (0..100 * STEPS).any(|_| {
        world.advance();
        world.is_serving && world.commands.is_empty()
    });
    assert!(has_ended, "a command never ends");
    world.check_in_force(&world.durable);
    world.seen
}

#[test]
fn no_fault_undoes_a_notarized_amendment_or_revives_a_refused_one() {
    search(false);
}

#[test]
fn every_kind_of_change_holds_unless_a_later_one_overrules_it() {
    search(true);
}

fn search(draws_every_kind: bool) {
    let seeds = std::env::var("TALLY_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let run = |seed| {
        std::panic::catch_unwind(|| run(seed, draws_every_kind))
            .unwrap_or_else(|_| panic!("seed {seed}"))
    };
    let seen: BTreeSet<_> = (0..seeds).chain([RARE_SEED]).flat_map(run).collect();
    assert_eq!(seen.len(), 4, "the runs met only {seen:?}");
}
