//! A lost order counts as put back only once its effect holds, or a later one has overruled it.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_protocol::{
    AccountId, Amendment, Change, Charter, Control, Directive, Drafted, Register, Rule, Rulebook,
    SealingKey,
    testing::{TestNetwork, key},
};
use tally_register::{Remembered, Undone};

#[derive(Clone)]
struct History<'a> {
    network: &'a TestNetwork,
    register: Register,
    chain: u64,
}

impl<'a> History<'a> {
    fn new(network: &'a TestNetwork) -> Self {
        let (register, chain) = Default::default();
        let mut history = Self {
            network,
            register,
            chain,
        };
        history.order(Amendment::opening(Vec::new()).changes);
        history
    }

    fn resumed(&self) -> Self {
        Self {
            chain: 1,
            ..self.clone()
        }
    }

    fn order(&mut self, changes: Vec<Change>) {
        let (
            TestNetwork {
                genesis, authority, ..
            },
            expects,
        ) = (self.network, self.register.revision());
        let drafted = Drafted {
            chain: self.chain,
            time_ms: expects.number,
            random: 0,
        };
        let amendment = Amendment {
            expects,
            drafted,
            is_replay: false,
            officer: None,
            changes,
        };
        let signed = amendment.sign(&genesis.network(), authority);
        self.register.amend(genesis, &signed, 0).unwrap();
    }

    fn charter(&self) -> Charter {
        let first = || self.network.genesis.first_charter();
        self.register
            .charter()
            .map_or_else(first, |it| Charter::clone(it))
    }

    /// The serials leap after a loss.
    fn next_charter(&self, change: impl FnOnce(&mut Charter)) -> Change {
        let mut next = self.charter();
        next.serial = (next.serial + 1).max(1000 * self.chain as u32);
        change(&mut next);
        let signed = Directive::Charter(next.into())
            .sign(&self.network.genesis.network(), &self.network.authority);
        Change::Charter(signed.to_charter().unwrap())
    }

    fn replace(&mut self, what: usize, new: u8) {
        self.order(vec![self.next_charter(|it| match what {
            0 => it.issuer = key(new).public(),
            1 => it.retire("monitor-0".into()),
            2 => it.pool = SealingKey::from_secret(&[new; 32]),
            _ => {}
        })]);
    }

    fn remembered(&self) -> Remembered {
        Remembered {
            settled: self.register.history().into(),
            proposed: Vec::new(),
        }
    }

    /// Returns how many amendments the replicas' alarm still counts.
    fn replay(&mut self, lost: &Remembered) -> usize {
        let TestNetwork {
            genesis, authority, ..
        } = self.network;
        for amendment in lost.replay(genesis, authority, &self.register) {
            self.register.amend(genesis, &amendment, 0).unwrap();
        }
        assert_eq!(lost.replay(genesis, authority, &self.register), []);
        Remembered::lacking(&self.register, &lost.settled).len()
    }
}

#[test]
fn no_alarm_ends_while_a_key_that_a_lost_charter_replaced_is_valid() {
    let network = TestNetwork::default();
    let (genesis, first) = (&network.genesis, network.genesis.first_charter());
    let replaced = |of: &History| {
        let it = of.charter();
        [
            it.issuer != first.issuer,
            it.has_retired("monitor-0", 0),
            it.pool != first.pool,
        ]
    };
    for seed in 0..100 {
        let (mut random, mut lost) = (StdRng::seed_from_u64(seed), History::new(&network));
        let mut kept = lost.resumed();
        (0..random.random_range(1..5))
            .for_each(|it| lost.replace(random.random_range(0..4), 100 + it));
        (0..random.random_range(0..3))
            .for_each(|it| kept.replace(random.random_range(0..4), 200 + it));
        let is_revived =
            |kept: &History, what: usize| replaced(&lost)[what] && !replaced(kept)[what];
        let issuer = if replaced(&kept)[0] { &kept } else { &lost }
            .charter()
            .issuer;

        let remembered = lost.remembered();
        let has_alarm = kept.replay(&remembered) > 0;
        assert_eq!(has_alarm, (0..3).any(|it| is_revived(&kept, it)), "{seed}");

        kept.order(vec![
            kept.next_charter(|it| remembered.redo(genesis, &kept.register, it)),
        ]);
        assert!(
            kept.charter().issuer == issuer && !is_revived(&kept, 1),
            "{seed}"
        );
        let left = Vec::from_iter(is_revived(&kept, 2).then_some(Undone::Pool));
        assert_eq!(remembered.undone(genesis, &kept.register), left, "{seed}");
        assert_eq!(kept.replay(&remembered), left.len(), "{seed}");

        kept.replace(2, 250);
        assert_eq!(kept.replay(&remembered), 0, "{seed}");
    }
}

#[test]
fn a_charter_that_is_undone_holds_up_no_other_change_of_its_amendment() {
    let (network, stolen) = (TestNetwork::default(), key(90).public());
    let mut lost = History::new(&network);
    let mut kept = lost.resumed();
    let charter = lost.next_charter(|it| it.issuer = key(100).public());
    lost.order(vec![charter, Change::Revoke(stolen)]);
    assert_eq!(kept.replay(&lost.remembered()), 1);
    assert!(kept.register.is_revoked(&stolen));
}

#[test]
fn a_later_rulebook_overrules_every_lost_one() {
    let network = TestNetwork::default();
    let rulebook = |serial, count| Rulebook {
        serial,
        rules: vec![Rule::LeapsEndNoWindow; count].into(),
    };
    let mut lost = History::new(&network);
    let mut kept = lost.resumed();
    (2..4).for_each(|serial| lost.order(vec![Change::Rulebook(rulebook(serial, 1))]));
    kept.order(vec![Change::Rulebook(rulebook(2, 2))]);
    assert_eq!(kept.replay(&lost.remembered()), 0);
    assert_eq!(kept.register.rulebook(), Some(&rulebook(2, 2)));
}

#[test]
fn no_step_of_a_replay_lifts_what_both_histories_end_by_forbidding() {
    let network = TestNetwork::default();
    let genesis = &network.genesis;
    let account = AccountId::derive(&genesis.network(), &key(9).public());
    let controls = [
        [Control::Freeze(account), Control::Unfreeze(account)],
        [Control::Ceiling(Some(5)), Control::Ceiling(None)],
        [Control::Ceiling(Some(5)), Control::Ceiling(Some(6))],
        [true, false].map(Control::RequirePermits),
    ];
    for seed in 0..100 {
        let (mut random, mut lost) = (StdRng::seed_from_u64(seed), History::new(&network));
        let [forbid, lift] =
            controls[random.random_range(0..4)].map(|it| vec![Change::Control(it)]);
        lost.order(forbid.clone());
        let mut kept = lost.resumed();
        for _ in 0..random.random_range(1..5) {
            lost.order(if random.random() { &lift } else { &forbid }.clone());
        }
        lost.order(forbid.clone());
        if random.random() {
            kept.order(vec![Change::Dismiss("monitor-0".into())]);
        }

        let remembered = lost.remembered();
        for amendment in remembered.replay(genesis, &network.authority, &kept.register) {
            kept.register.amend(genesis, &amendment, 0).unwrap();
            assert!(kept.register.lists(&forbid[0]), "{seed}");
        }
        assert_eq!(kept.replay(&remembered), 0, "{seed}");
    }
}
