//! One key on two devices, with new tries, cancels, answers from the file and lost blocks.
//!
//! It leaves out the clocks: every attempt that leaves a device can commit for as long as its parent
//! is the account's last transaction, also once more after a loss. Each answer is checked when it is
//! given, and against all that commits later.

use crate::{
    model::{Verdict, ensure},
    search_from,
};

const CANCELLED: &str = "a try that was called failed or cancelled committed";
const PAID: &str = "a paid key was called failed or cancelled";
const UNVOIDED: &str = "a key was called failed with no void in the ledger";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Break {
    None,
    CancelsFromTheFile,
    CancelsOnAnothersVoid,
    CancelsOnItsOwnEarlierVoid,
    ForgetsToInsist,
    AnswersOffline,
    PassesALaterVoid,
    TrustsALostVoid,
    ForgetsAChild,
}

#[derive(Debug, Clone, Copy)]
struct Bounds {
    tries: u8,
    attempts: usize,
    cancels: u8,
    crashes: u8,
    losses: u8,
}

/// Counts attempts from 1. The state that genesis made is 0.
type Serial = u8;
/// One bit for each try.
type Tries = u8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Attempt {
    parent: Serial,
    /// The try that it pays. With none, it voids the key.
    pays: Tries,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Order {
    #[default]
    None,
    /// A new try that is catching up. So many of the ledger's transactions are older.
    Begun(Tries, usize),
    Live(Tries),
    Stopped {
        /// Those that its answer will call dead.
        ends: Tries,
        owes_a_void: bool,
        cancelled_after: Option<Serial>,
    },
}

/// What the file says of the key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Fate {
    #[default]
    Unused,
    Voided,
    VoidLost,
    Paid,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Device {
    read: Vec<Serial>,
    chain: Vec<Serial>,
    /// The highest nonce at which it has sent a payment.
    exposed: usize,
    order: Order,
    fate: Fate,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    sent: Vec<Attempt>,
    ledger: Vec<Serial>,
    devices: [Device; 2],
    tries: u8,
    /// Those that a user asked for with `--again`, and those that were called dead.
    new_tries: Tries,
    dead: Tries,
    cancels: u8,
    crashes: u8,
    losses: u8,
}

#[derive(Debug, Clone, Copy)]
enum Move {
    Commit(Serial),
    LoseABlock,
    Pay { d: usize, is_online: bool },
    BeginAgain(usize),
    Place { d: usize, is_online: bool },
    GiveUp(usize),
    Cancel(usize),
    Send(usize),
    Read(usize),
    Prove(usize),
    Crash(usize),
}

fn stopped(ends: Tries, cancelled_after: Option<Serial>) -> Order {
    Order::Stopped {
        ends,
        owes_a_void: true,
        cancelled_after,
    }
}

impl State {
    fn moves(&self, bounds: Bounds) -> Vec<Move> {
        let mut moves = Vec::new();
        let mut offer = |possible: bool, step| moves.extend(possible.then_some(step));
        for (attempt, serial) in self.sent.iter().zip(1..) {
            let tip = self.ledger.last().copied().unwrap_or(0);
            offer(attempt.parent == tip, Move::Commit(serial));
        }
        offer(
            self.losses < bounds.losses && !self.ledger.is_empty(),
            Move::LoseABlock,
        );
        for (d, device) in self.devices.iter().enumerate() {
            let (is_idle, may_try) = (device.order == Order::None, self.tries < bounds.tries);
            let has_failed = matches!(device.fate, Fate::Voided | Fate::VoidLost);
            for is_online in [true, false] {
                let is_new = may_try && device.fate == Fate::Unused && !is_online;
                offer(
                    is_idle && (has_failed || is_new),
                    Move::Pay { d, is_online },
                );
                offer(
                    matches!(device.order, Order::Begun(..)),
                    Move::Place { d, is_online },
                );
            }
            offer(
                is_idle && may_try && device.fate != Fate::Paid,
                Move::BeginAgain(d),
            );
            offer(matches!(device.order, Order::Live(_)), Move::GiveUp(d));
            let is_known = matches!(device.order, Order::Live(_) | Order::Stopped { .. });
            let cancels = self.cancels < bounds.cancels && (is_known || is_idle && has_failed);
            offer(cancels, Move::Cancel(d));
            offer(
                self.sent.len() < bounds.attempts && device.has_work(),
                Move::Send(d),
            );
            offer(device.read != self.ledger, Move::Read(d));
            offer(
                matches!(device.order, Order::Stopped { .. }),
                Move::Prove(d),
            );
            offer(self.crashes < bounds.crashes, Move::Crash(d));
        }
        moves
    }

    fn apply(&mut self, step: Move, planted: Break) -> Verdict {
        match step {
            Move::Commit(serial) => return self.commit(serial),
            // Only the device that gave an answer can make it good, so none stands until then.
            Move::LoseABlock => {
                self.ledger.pop();
                (self.losses, self.dead) = (self.losses + 1, 0);
                for device in &mut self.devices {
                    if let Order::Begun(_, began) = &mut device.order {
                        *began = self.ledger.len().min(*began);
                    }
                }
            }
            Move::Pay { d, .. } if self.devices[d].fate == Fate::Unused => {
                self.devices[d].order = Order::Live(self.next_try());
            }
            Move::Pay { d, is_online } => return self.repeat(d, is_online, planted),
            Move::BeginAgain(d) => {
                let new = self.next_try();
                self.new_tries |= new;
                self.devices[d].order = Order::Begun(new, self.ledger.len());
            }
            Move::Place { d, is_online } => return self.place(d, is_online, planted),
            Move::GiveUp(d) => {
                let device = &mut self.devices[d];
                if let Order::Live(own) = device.order {
                    (device.order, device.chain) = (stopped(own, None), Vec::new());
                }
            }
            Move::Cancel(d) => return self.cancel(d, planted),
            Move::Send(d) => {
                let device = &mut self.devices[d];
                let parent = device.chain.last().or(device.read.last());
                self.sent.push(Attempt {
                    parent: parent.copied().unwrap_or(0),
                    pays: match device.order {
                        Order::Live(own) => own,
                        _ => 0,
                    },
                });
                device.chain.push(self.sent.len() as Serial);
                if matches!(device.order, Order::Live(_)) {
                    device.exposed = device.exposed.max(device.read.len() + 1);
                }
            }
            Move::Read(d) => return self.read(d, planted),
            Move::Prove(d) => {
                self.catch_up(d, planted)?;
                let device = &mut self.devices[d];
                if let Order::Stopped {
                    ends,
                    owes_a_void: false,
                    ..
                } = device.order
                {
                    // A lost void can commit again, and then its child can.
                    if device.exposed <= device.read.len() || planted == Break::ForgetsAChild {
                        return self.fail(d, ends);
                    }
                    device.order = stopped(ends, None);
                }
            }
            Move::Crash(d) => {
                self.crashes += 1;
                let (built, device) = (self.sent.len() as Serial, &mut self.devices[d]);
                device.chain.clear();
                device.order = match device.order {
                    Order::Begun(..) => Order::None,
                    Order::Stopped {
                        ends,
                        cancelled_after,
                        ..
                    } => {
                        let insists =
                            cancelled_after.is_some() && planted != Break::ForgetsToInsist;
                        stopped(ends, insists.then_some(built))
                    }
                    order => order,
                };
            }
        }
        Ok(())
    }

    fn next_try(&mut self) -> Tries {
        self.tries += 1;
        1 << (self.tries - 1)
    }

    fn all_tries(&self) -> Tries {
        (1 << self.tries) - 1
    }

    fn pays(&self, serial: Serial) -> Tries {
        self.sent[usize::from(serial) - 1].pays
    }

    fn paid(&self) -> Tries {
        self.ledger.iter().map(|it| self.pays(*it)).sum()
    }

    fn has_void_from(&self, place: usize) -> bool {
        self.ledger.iter().skip(place).any(|it| self.pays(*it) == 0)
    }

    fn commit(&mut self, serial: Serial) -> Verdict {
        let pays = self.pays(serial);
        ensure(pays == 0 || self.paid() == 0, "a key was paid twice")?;
        ensure(pays & self.dead == 0, CANCELLED)?;
        let is_first_try = pays & !self.new_tries != 0;
        ensure(
            !(is_first_try && self.has_void_from(0)),
            "a voided key was paid unasked",
        )?;
        self.ledger.push(serial);
        Ok(())
    }

    /// The user is told that `ends` will never commit.
    fn fail(&mut self, d: usize, ends: Tries) -> Verdict {
        (self.devices[d].order, self.dead) = (Order::None, self.dead | ends);
        ensure(self.paid() & ends == 0, PAID)?;
        ensure(self.has_void_from(0), UNVOIDED)
    }

    /// The answer is "unknown" unless it is given here.
    fn repeat(&mut self, d: usize, is_online: bool, planted: Break) -> Verdict {
        if is_online {
            self.catch_up(d, planted)?;
        }
        match self.devices[d].fate {
            Fate::Voided if is_online || planted == Break::AnswersOffline => {
                ensure(self.paid() == 0, PAID)?;
                self.fail(d, self.all_tries() & !self.new_tries)
            }
            Fate::VoidLost => {
                self.devices[d].order = stopped(self.all_tries() & !self.new_tries, None);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn place(&mut self, d: usize, is_online: bool, planted: Break) -> Verdict {
        let Order::Begun(own, began) = self.devices[d].order else {
            unreachable!("it has begun");
        };
        if is_online {
            self.catch_up(d, planted)?;
        }
        let mut since = self.devices[d].read.iter().skip(began);
        let is_ended = since.any(|it| self.pays(*it) == 0) && planted != Break::PassesALaterVoid;
        self.devices[d].order = match self.devices[d].fate == Fate::Paid || is_ended {
            true => Order::None,
            false => Order::Live(own),
        };
        Ok(())
    }

    fn cancel(&mut self, d: usize, planted: Break) -> Verdict {
        self.cancels += 1;
        if planted == Break::CancelsFromTheFile && self.devices[d].order == Order::None {
            self.catch_up(d, planted)?;
            return match self.devices[d].fate {
                Fate::Voided => self.fail(d, self.all_tries()),
                _ => Ok(()),
            };
        }
        let order = stopped(self.all_tries(), Some(self.sent.len() as Serial));
        let device = &mut self.devices[d];
        if matches!(device.order, Order::Live(_)) {
            device.chain.clear();
        }
        device.order = order;
        Ok(())
    }

    fn catch_up(&mut self, d: usize, planted: Break) -> Verdict {
        while self.devices[d].read != self.ledger {
            self.read(d, planted)?;
        }
        Ok(())
    }

    /// The device reads the next record, or finds that blocks were lost.
    fn read(&mut self, d: usize, planted: Break) -> Verdict {
        if !self.ledger.starts_with(&self.devices[d].read) {
            self.devices[d].start_over(planted);
            return Ok(());
        }
        let serial = self.ledger[self.devices[d].read.len()];
        let (pays, device) = (self.pays(serial), &mut self.devices[d]);
        let own = device.chain.first() == Some(&serial);
        device
            .chain
            .drain(..if own { 1 } else { device.chain.len() });
        device.read.push(serial);
        if pays != 0 {
            device.fate = Fate::Paid;
            if !matches!(device.order, Order::Begun(..)) {
                device.order = Order::None;
            }
            return Ok(());
        }
        if device.fate != Fate::Paid {
            device.fate = Fate::Voided;
        }
        let (ends, cancelled_after) = match device.order {
            Order::None | Order::Begun(..) => return Ok(()),
            Order::Live(own) => (own, None),
            Order::Stopped {
                ends,
                cancelled_after,
                ..
            } => (ends, cancelled_after),
        };
        let will_do = cancelled_after.is_none_or(|after| match planted {
            Break::CancelsOnAnothersVoid => !own || serial > after,
            Break::CancelsOnItsOwnEarlierVoid => own,
            _ => own && serial > after,
        });
        if will_do && own {
            return self.fail(d, ends);
        }
        device.order = Order::Stopped {
            ends,
            owes_a_void: !will_do,
            cancelled_after,
        };
        Ok(())
    }
}

impl Device {
    fn has_work(&self) -> bool {
        match self.order {
            Order::Live(_) => self.chain.is_empty(),
            Order::Stopped {
                owes_a_void,
                cancelled_after,
                ..
            } => owes_a_void && self.chain.last().copied() <= cancelled_after,
            _ => false,
        }
    }

    fn start_over(&mut self, planted: Break) {
        (self.read, self.chain) = Default::default();
        self.fate = match self.fate {
            Fate::Voided if planted != Break::TrustsALostVoid => Fate::VoidLost,
            Fate::Paid => Fate::Unused,
            fate => fate,
        };
        if let Order::Stopped { owes_a_void, .. } = &mut self.order {
            *owes_a_void = true;
        }
    }
}

const TRIES: Bounds = Bounds {
    tries: 3,
    attempts: 3,
    cancels: 1,
    crashes: 1,
    losses: 0,
};
const LOSSES: Bounds = Bounds {
    tries: 2,
    losses: 1,
    ..TRIES
};

fn search(bounds: Bounds, planted: Break) -> Result<usize, &'static str> {
    let moves = |state: &State| Ok(state.moves(bounds));
    search_from(vec![State::default()], moves, |state, step| {
        state.apply(step, planted)
    })
}

#[test]
fn every_answer_holds_through_new_tries_and_cancels() {
    println!("{} states", search(TRIES, Break::None).unwrap());
}

#[test]
fn every_answer_after_a_loss_of_blocks_holds() {
    println!("{} states", search(LOSSES, Break::None).unwrap());
}

#[test]
fn each_planted_break_is_caught() {
    let cases = [
        (Break::CancelsFromTheFile, TRIES, &[CANCELLED][..]),
        (Break::CancelsOnAnothersVoid, TRIES, &[CANCELLED, PAID]),
        (Break::CancelsOnItsOwnEarlierVoid, TRIES, &[CANCELLED, PAID]),
        (Break::ForgetsToInsist, TRIES, &[CANCELLED, PAID]),
        (Break::AnswersOffline, TRIES, &[PAID]),
        (Break::PassesALaterVoid, TRIES, &[CANCELLED]),
        (Break::TrustsALostVoid, LOSSES, &[UNVOIDED]),
        (Break::ForgetsAChild, LOSSES, &[CANCELLED]),
    ];
    for (planted, bounds, broken) in cases {
        let found = search(bounds, planted);
        assert!(
            found.is_err_and(|it| broken.contains(&it)),
            "{planted:?}: {found:?}"
        );
    }
}
