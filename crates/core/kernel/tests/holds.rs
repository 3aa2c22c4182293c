//! Each rule of holds, against a wallet that breaks only that one.

mod common;

use common::{ANCHOR_CLOCK, FIRST_POSITION, Person, reference};
use tally_kernel::{
    Address, Condition, Draft, Hold, HoldError, KernelError, Note, SealingSecret, SignedIntent,
    execute,
};
use tally_protocol::{ChainTime, Genesis, Rulebook, SealingKey, Tag, testing::TestNetwork};

const OPENS: u64 = ANCHOR_CLOCK + 1000;
const EXPIRES: u64 = OPENS + 60_000;

struct Scene {
    genesis: Genesis,
    guest: Person,
    hotel: Person,
}

impl Scene {
    fn new() -> Self {
        let genesis = TestNetwork::default().genesis;
        let (guest, hotel) = (Person::new(&genesis, 30), Person::new(&genesis, 31));
        Self {
            genesis,
            guest,
            hotel,
        }
    }

    fn hold(&self, is_cancellable: bool) -> Note {
        Note {
            return_address: Some(self.guest.address),
            condition: Condition::Hold(Hold {
                opens_ms: OPENS,
                expires_ms: EXPIRES,
                is_cancellable,
            }),
            ..self.hotel.note(50)
        }
    }

    fn change(&self, rest: u64) -> Vec<(Note, Address)> {
        vec![self.hold(false).change(FIRST_POSITION, rest).unwrap()]
    }

    /// The balance that is left of 100, by a transaction with that reference clock and deadline.
    fn run(
        &self,
        who: &Person,
        inputs: &[Note],
        outputs: Vec<(Note, Address)>,
        [clock_ms, deadline]: [u64; 2],
    ) -> Result<u64, KernelError> {
        let (genesis, charter) = (&self.genesis, self.genesis.first_charter());
        let draft = Draft {
            outputs,
            deadline,
            ..who.draft(genesis, 100, inputs)
        };
        let SignedIntent { intent, witness } = draft.sign(genesis, &who.key, Vec::new())?;
        let (mut block, path) = reference(genesis, witness.anchor.as_ref());
        block.clock_ms = clock_ms;
        execute(
            genesis,
            &charter,
            &Rulebook::FIRST,
            &intent,
            &witness,
            &block,
            &path,
        )?;
        Ok(witness.new.balance)
    }

    fn capture(&self, outputs: Vec<(Note, Address)>, times: [u64; 2]) -> Result<u64, KernelError> {
        self.run(&self.hotel, &[self.hold(false)], outputs, times)
    }
}

const IN_TIME: [u64; 2] = [OPENS, EXPIRES - 1];

fn leapt(clock_ms: u64) -> u64 {
    ChainTime::from(clock_ms).after_a_leap().into()
}

#[test]
fn the_payee_takes_any_part_and_the_rest_is_change() {
    let scene = Scene::new();
    for taken in [0, 37, 50] {
        assert_eq!(
            scene.capture(scene.change(50 - taken), IN_TIME),
            Ok(100 + taken)
        );
    }
    let (change, to) = scene.change(13).remove(0);
    let (output, secret) = (
        change.seal(&to).unwrap(),
        SealingSecret::new(&scene.guest.sealing_secret),
    );
    assert_eq!(
        Note::open(&secret, &to.account, &output.commitment, &output.sealed),
        Ok(change)
    );
}

#[test]
fn the_payee_consumes_nothing_that_could_commit_at_the_expiry() {
    let scene = Scene::new();
    for rest in [13, 50] {
        for deadline in [EXPIRES, leapt(OPENS)] {
            let late = scene.capture(scene.change(rest), [OPENS, deadline]);
            assert_eq!(late, Err(HoldError::Expired.into()));
        }
    }
}

#[test]
fn before_a_hold_opens_the_payee_can_only_release_it() {
    let scene = Scene::new();
    for early in [[OPENS - 1, OPENS + 1], [OPENS - 1, OPENS + 1].map(leapt)] {
        assert_eq!(
            scene.capture(scene.change(49), early),
            Err(HoldError::NotOpen.into())
        );
        assert_eq!(scene.capture(scene.change(50), early), Ok(100));
    }
}

#[test]
fn a_leap_ends_no_hold() {
    let scene = Scene::new();
    assert_eq!(scene.capture(scene.change(13), IN_TIME.map(leapt)), Ok(137));
}

#[test]
fn the_sender_takes_a_firm_hold_back_only_from_its_expiry_and_a_stranger_never() {
    let scene = Scene::new();
    let take = |who, is_cancellable, clock_ms| {
        scene.run(
            who,
            &[scene.hold(is_cancellable)],
            Vec::new(),
            [clock_ms, clock_ms + 9],
        )
    };
    for early in [EXPIRES - 1, leapt(EXPIRES - 1)] {
        assert_eq!(
            take(&scene.guest, false, early),
            Err(KernelError::AnothersNote)
        );
    }
    assert_eq!(take(&scene.guest, false, EXPIRES), Ok(150));
    assert_eq!(take(&scene.guest, true, OPENS), Ok(150));
    let stranger = Person::new(&scene.genesis, 32);
    assert_eq!(
        take(&stranger, true, EXPIRES),
        Err(KernelError::AnothersNote)
    );
}

#[test]
fn a_sender_cannot_make_its_cancel_look_like_a_capture() {
    let scene = Scene::new();
    let cancel = |rest| {
        let hold = scene.hold(true);
        let change = hold.change(scene.change(0)[0].0.change_of().unwrap(), rest);
        scene.run(&scene.guest, &[hold], Vec::from_iter(change), IN_TIME)
    };
    assert_eq!(cancel(50), Ok(100));
    assert_eq!(cancel(49), Err(HoldError::WrongChange.into()));
}

#[test]
fn change_that_is_missing_or_altered_in_any_way_is_refused() {
    let scene = Scene::new();
    let refused = Err(HoldError::WrongChange.into());
    assert_eq!(scene.capture(Vec::new(), IN_TIME), refused);
    assert_eq!(scene.capture(scene.change(51), IN_TIME), refused);
    let alterations: [fn(&mut Note, &mut Address, Address); 7] = [
        |note, to, own| (note.recipient, *to) = (own.account, own),
        |_, to, own| to.sealing_key = own.sealing_key,
        |_, to, _| to.tag = Tag([9; 8]),
        |note, _, _| note.serial = [9; 16],
        |note, _, _| note.memo = "spam".into(),
        |note, _, _| note.condition = Condition::Final,
        |note, _, _| note.condition = Condition::Change { hold: 1 },
    ];
    for alter in alterations {
        let (mut note, mut to) = scene.change(13).remove(0);
        alter(&mut note, &mut to, scene.hotel.address);
        assert_eq!(scene.capture(vec![(note, to)], IN_TIME), refused);
    }
}

#[test]
fn two_equal_holds_need_change_each() {
    let scene = Scene::new();
    let holds = [scene.hold(false), scene.hold(false)];
    let capture = |outputs| scene.run(&scene.hotel, &holds, outputs, IN_TIME);
    let second = vec![holds[1].change(FIRST_POSITION + 1, 13).unwrap()];
    assert_eq!(capture([scene.change(13), second].concat()), Ok(174));
    for outputs in [
        scene.change(13),
        [scene.change(13), scene.change(13)].concat(),
    ] {
        assert_eq!(capture(outputs), Err(HoldError::WrongChange.into()));
    }
}

#[test]
fn nothing_but_a_consumed_hold_makes_change() {
    let scene = Scene::new();
    let forged = scene.run(&scene.hotel, &[], scene.change(0), IN_TIME);
    assert_eq!(forged, Err(HoldError::StrayChange.into()));
}

#[test]
fn a_hold_is_made_only_for_another_account_and_with_a_usable_address_of_its_sender() {
    let scene = Scene::new();
    let (own, hotel) = (scene.guest.address, scene.hotel.address);
    let make = |return_address, to: Address| {
        let note = Note {
            return_address,
            recipient: to.account,
            ..scene.hold(false)
        };
        scene.run(&scene.guest, &[], vec![(note, to)], IN_TIME)
    };
    assert_eq!(make(Some(own), hotel), Ok(50));
    let unsealable = Address {
        sealing_key: SealingKey([0; 32]),
        ..own
    };
    let foreign = Address {
        network: [9; 4],
        ..own
    };
    let refused = Err(HoldError::WrongReturnAddress.into());
    for address in [None, Some(hotel), Some(unsealable), Some(foreign)] {
        assert_eq!(make(address, hotel), refused);
    }
    assert_eq!(make(Some(own), own), refused);
}
