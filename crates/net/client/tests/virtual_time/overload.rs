//! What one client sends to gateways that are full, silent or idle.

use std::{collections::VecDeque, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tally_api::{
    Call, CallBody, Cause, Refusal, ReplyBody,
    datagram::{Class, Condition, Kind, LONGEST_PAUSE, Packet},
    pb,
};
use tally_client::{
    Patience,
    machine::{Failure, Heard, Known, Machine, Output, Received, Socket},
};

use crate::world::{RELEASED, ms};

const ROUND_TRIP: Duration = ms(100);
const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

type Input = Box<dyn FnOnce(&mut Machine, Duration)>;

struct Scene {
    machine: Machine,
    now: Duration,
    /// What gateways answer to a request.
    pause: Option<Duration>,
    /// The first gateway that is asked says nothing, and this is its socket and the request's number.
    stalled: Option<Option<(Socket, u64)>>,
    is_paid: bool,
    /// Otherwise the system of every gateway takes connections.
    refuses_dials_after: Option<Duration>,
    /// How long they take over a handshake or a ping, if they answer.
    session_delay: Option<Duration>,
    inputs: VecDeque<(Duration, Input)>,
    datagrams: Vec<(Duration, Class)>,
    dials: Vec<Duration>,
    pings: Vec<Duration>,
    refusals: Vec<Refusal>,
}

impl Scene {
    fn of(machine: Machine) -> Self {
        Self {
            machine,
            now: Duration::ZERO,
            pause: None,
            stalled: None,
            is_paid: false,
            refuses_dials_after: None,
            session_delay: None,
            inputs: VecDeque::new(),
            datagrams: Vec::new(),
            dials: Vec::new(),
            pings: Vec::new(),
            refusals: Vec::new(),
        }
    }

    fn phone(seed: u64, patience: Patience) -> Self {
        Self::phone_among(6, seed, patience)
    }

    fn phone_among(gateways: usize, seed: u64, patience: Patience) -> Self {
        let known = Known {
            round_trip: Some(ROUND_TRIP),
            udp_is_sure: true,
            has_directory: true,
            ..Known::default()
        };
        let rng = StdRng::seed_from_u64(seed);
        Self::of(Machine::phone(
            Duration::ZERO,
            gateways,
            patience,
            known,
            rng,
        ))
    }

    fn later(&mut self, delay: Duration, input: impl FnOnce(&mut Machine, Duration) + 'static) {
        let at = self.now + ROUND_TRIP + delay;
        let place = self.inputs.partition_point(|it| it.0 <= at);
        self.inputs.insert(place, (at, Box::new(input)));
    }

    /// Sends `call` again after each refusal's pause, as a wallet would.
    fn insist(&mut self, call: &CallBody, until: Duration) {
        loop {
            while let Some(output) = self.machine.poll_output() {
                self.carry_out(output, call);
            }
            let input = self.inputs.front().map(|it| it.0);
            let next = input.into_iter().chain(self.machine.poll_timeout()).min();
            self.now = next.map_or(until, |it| it.min(until)).max(self.now);
            if self.now == until {
                return;
            }
            match self.inputs.pop_front_if(|it| it.0 <= self.now) {
                Some((_, input)) => input(&mut self.machine, self.now),
                None => self.machine.handle_timeout(self.now),
            }
        }
    }

    fn play(mut self, call: &CallBody, until: Duration) -> Self {
        self.machine.send(self.now, call.clone());
        self.insist(call, until);
        self
    }

    fn carry_out(&mut self, output: Output, call: &CallBody) {
        let now = self.now;
        match output {
            Output::Answer(_, ReplyBody::Refusal(refusal)) => {
                let call = call.clone();
                self.later(refusal.retry_after(), |it, now| _ = it.send(now, call));
                self.refusals.push(refusal);
            }
            Output::Answer(..) => self.is_paid = true,
            Output::Bind(socket) => self.machine.handle_bound(now, socket),
            Output::Request {
                socket,
                number,
                copy,
                ..
            } => {
                let request = Packet {
                    kind: Kind::Request,
                    call: number,
                    copy,
                    index: 0,
                    count: 1,
                    part: &[0; 100],
                };
                self.datagrams.push((now, request.class()));
                let stalled = self
                    .stalled
                    .as_mut()
                    .map(|it| it.get_or_insert((socket, number)).0);
                if stalled.is_some_and(|it| it.server == socket.server) {
                    return;
                }
                if let Some(wait) =
                    (self.pause).and_then(|it| request.wait(Condition::default(), it))
                {
                    self.later(Duration::ZERO, move |it, now| {
                        it.handle_packet(now, socket, &Packet::decode(&wait).unwrap())
                    });
                }
            }
            Output::Probe { .. } => self.datagrams.push((now, Class::Unknown)),
            Output::Dial { socket, .. } => {
                self.dials.push(now);
                let refusal = self.refuses_dials_after;
                self.later(refusal.unwrap_or_default(), move |it, now| match refusal {
                    Some(_) => it.handle_failure(now, socket, Failure::Broken("refused".into())),
                    None => it.handle_connected(now, socket),
                });
            }
            Output::ShakeHands { socket, .. } if let Some(delay) = self.session_delay => {
                self.later(delay, move |it, now| it.handle_secured(now, socket));
            }
            Output::Writable(socket) => {
                while let Some(message) = self.machine.poll_message(now, socket) {
                    self.pings.extend(message.ping.then_some(now));
                    let pong = Received {
                        bytes: 27,
                        last: Heard::Message,
                        has_pong: true,
                        replies: Vec::new(),
                    };
                    if let Some(delay) = self.session_delay.filter(|_| message.ping) {
                        self.later(delay, move |it, now| it.handle_received(now, socket, pong));
                    }
                }
            }
            _ => {}
        }
    }
}

fn prove(change: fn(&mut pb::ProveRequest)) -> CallBody {
    let mut request = pb::ProveRequest {
        sealed_witness: vec![5; 900].into(),
        patience_ms: 8000,
        ..Default::default()
    };
    change(&mut request);
    CallBody::Prove(request)
}

fn subscription() -> CallBody {
    CallBody::GetNotes(pb::GetNotesRequest {
        wait_ms: 3_600_000,
        ..Default::default()
    })
}

fn count_within(times: &[Duration], from: u64, to: u64) -> usize {
    let span = seconds(from)..seconds(to);
    times.iter().filter(|it| span.contains(it)).count()
}

#[test]
fn a_phone_sends_nothing_in_a_pause_and_then_says_that_it_has_waited() {
    let mut scene = Scene::phone(0, Patience::PHONE);
    scene.pause = Some(seconds(20));
    let scene = scene.play(&prove(|_| ()), seconds(59));
    let sent = Vec::from_iter(scene.datagrams.iter().map(|it| (it.0.as_secs(), it.1)));
    let later = Class::Background;
    assert_eq!(sent, [(0, Class::Payment), (20, later), (40, later)]);
    assert_eq!(scene.dials, []);
    assert!(
        scene
            .refusals
            .iter()
            .all(|it| it.cause() == Cause::PoolFull)
    );
}

fn payment_at_a_stalled_gateway(pause: Duration, until: Duration) -> Scene {
    let mut scene = Scene::phone(0, Patience::PHONE);
    (scene.pause, scene.stalled) = (Some(pause), Some(None));
    scene.play(&prove(|_| ()), until)
}

#[test]
fn a_receipt_from_a_gateway_that_stalled_is_taken_at_once_though_the_copy_was_refused() {
    for stall in [ms(400), seconds(2), seconds(8)] {
        let mut scene = payment_at_a_stalled_gateway(seconds(20), stall);
        let ((socket, number), now) = (scene.stalled.unwrap().unwrap(), scene.now);
        let receipt = ReplyBody::Outcome(Default::default());
        (scene.machine).handle_reply(now, socket, number, 900, receipt);
        scene.insist(&prove(|_| ()), now + ms(1));
        assert!(scene.is_paid && scene.dials.is_empty(), "{stall:?}");
        assert!(scene.datagrams.len() <= 4, "{:?}", scene.datagrams);
    }
}

#[test]
fn a_dead_gateway_makes_another_ones_pause_no_longer() {
    for pause in [ms(500), seconds(5), seconds(20)] {
        let scene = payment_at_a_stalled_gateway(pause, pause + ms(700));
        assert_eq!(scene.refusals.len(), 1, "{pause:?}");
        assert!(scene.datagrams.last().unwrap().0 > pause, "{pause:?}");
    }
}

#[test]
fn claims_and_voids_say_that_they_can_wait_and_cancels_do_not() {
    let calls = [
        (Call::TIP.at_least(0).into(), Class::Question),
        (prove(|it| it.anchor_height = Some(1)), Class::Payment),
        (prove(|it| it.patience_ms = 0), Class::Payment),
        (prove(|it| it.is_void = Some(true)), Class::Background),
        (
            prove(|it| (it.patience_ms, it.anchor_height) = (0, Some(1))),
            Class::Background,
        ),
    ];
    for (call, class) in calls {
        let scene = Scene::phone(0, Patience::PHONE).play(&call, ms(50));
        assert_eq!(scene.datagrams, [(Duration::ZERO, class)]);
    }
}

/// Anybody on the path can forge a `Wait`, of any length.
#[test]
fn pauses_keep_a_phone_from_a_session_for_a_bounded_time() {
    for pause in [ms(1), seconds(1), seconds(29), seconds(600)] {
        let mut scene = Scene::phone(0, Patience::PHONE);
        scene.pause = Some(pause);
        let scene = scene.play(&prove(|_| ()), seconds(100));
        assert!(
            scene
                .refusals
                .iter()
                .all(|it| it.retry_after() <= LONGEST_PAUSE)
        );
        assert!(scene.dials[0] < 3 * LONGEST_PAUSE, "{pause:?}");
    }
}

#[test]
fn a_phone_that_hears_nothing_sends_under_half_of_what_it_did_but_never_gives_up() {
    for seed in 0..50 {
        let [today, released] = [Patience::PHONE, RELEASED]
            .map(|it| Scene::phone(seed, it).play(&prove(|_| ()), seconds(60)));
        // A handshake costs a gateway three datagrams' work.
        let cost = |it: &Scene| it.datagrams.len() + 3 * it.dials.len();
        assert!(2 * cost(&today) < cost(&released), "seed {seed}");
        assert!(today.datagrams[1].0 < ROUND_TRIP + ms(60));
        // Its network may block datagrams, so a handshake is always waiting. Each does for about 9 s.
        assert!(
            today
                .dials
                .array_windows()
                .all(|[a, b]| *b - *a < seconds(10)),
            "{:?}",
            today.dials
        );
        assert!(today.dials.last() > Some(&seconds(50)), "{:?}", today.dials);
        for [before, after] in today.datagrams.array_windows() {
            assert!(
                after.0 - before.0 < ms(4600),
                "seed {seed}: {:?}",
                today.datagrams
            );
        }
    }
}

#[test]
fn a_call_is_refused_soon_once_every_gateway_has_failed_it() {
    let calls = [prove(|_| ()), Call::TIP.at_least(0).into()];
    for (gateways, within) in [(2, 4), (3, 6), (6, 12)] {
        for (seed, call) in (0..200).zip(calls.iter().cycle()) {
            let mut scene = Scene::phone_among(gateways, seed, Patience::PHONE);
            scene.refuses_dials_after = Some(ms(5 * seed));
            let scene = scene.play(call, seconds(within));
            let cause = scene.refusals.first().map(Refusal::cause);
            assert_eq!(
                cause,
                Some(Cause::Unavailable),
                "seed {seed}: {:?}",
                scene.dials
            );
        }
    }
}

fn listener(patience: Patience) -> Scene {
    let mut scene = Scene::phone(0, patience);
    scene.session_delay = Some(Duration::ZERO);
    scene.machine.expect_money(Duration::ZERO, true);
    scene
}

#[test]
fn pings_that_find_nothing_grow_rare_until_the_phone_wakes() {
    let mut scene = listener(Patience::PHONE).play(&subscription(), seconds(600));
    assert!(count_within(&scene.pings, 0, 25) >= 7, "{:?}", scene.pings);
    assert!(
        (29..=30).contains(&count_within(&scene.pings, 300, 600)),
        "{:?}",
        scene.pings
    );
    scene.machine.woke(scene.now);
    scene.insist(&subscription(), seconds(625));
    assert!(
        count_within(&scene.pings, 600, 625) >= 7,
        "{:?}",
        scene.pings
    );
    assert_eq!(scene.dials.len(), 2);
}

#[test]
fn an_idle_back_end_soon_pings_each_gateway_only_every_ten_seconds() {
    let rng = StdRng::seed_from_u64(0);
    let machine = Machine::back_end(Duration::ZERO, 54, Patience::BACK_END, false, rng);
    let mut scene = Scene::of(machine);
    scene.session_delay = Some(Duration::ZERO);
    scene.insist(&subscription(), seconds(300));
    assert!(count_within(&scene.pings, 0, 5) >= 4 * 54);
    assert!(count_within(&scene.pings, 200, 300) <= 10 * 54);
}

#[test]
fn a_listener_keeps_its_late_sessions_until_new_ones_have_opened() {
    let mut scene = listener(Patience::PHONE).play(&subscription(), seconds(10));
    scene.session_delay = Some(seconds(4));
    for tenth in 100..600 {
        scene.insist(&subscription(), ms(100 * tenth));
        let links = (0..6).map(|it| scene.machine.link(it));
        assert!(
            links.into_iter().any(|it| it.is_up || it.is_overdue),
            "{tenth}"
        );
    }
}

#[test]
fn a_listener_whose_pings_are_answered_late_stops_dialling_and_pings_seldom() {
    let costs = [Patience::PHONE, RELEASED].map(|patience| {
        let mut scene = listener(patience).play(&subscription(), seconds(10));
        // The delay wavers, so that no round trip which the phone has learned covers it.
        for second in 11..=190 {
            scene.session_delay = Some(ms(second * 7919 % 2500));
            scene.insist(&subscription(), seconds(second));
        }
        let cost = [&scene.pings, &scene.dials].map(|it| count_within(it, 70, 190));
        scene.session_delay = Some(Duration::ZERO);
        scene.insist(&subscription(), seconds(600));
        assert!(count_within(&scene.pings, 500, 600) >= 9);
        cost
    });
    println!("pings and dials: {costs:?}");
    let [[pings, dials], [old_pings, _]] = costs;
    assert!(2 * pings < old_pings && dials == 0, "{costs:?}");
}
