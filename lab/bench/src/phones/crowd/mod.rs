//! The links of one shard's cold and listening phones in the bulk.
//!
//! Each is the client's own [`Machine`], so it repeats, probes, copies and dials as any phone does. Only
//! the driver differs: all share one queue of timers and a few UDP sockets, and have no task unless they dial.

mod ports;
mod session;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use anyhow::Result;
use foldhash::HashMap;
use rand::{SeedableRng, rngs::StdRng};
use tally_api::{
    CallBody, ReplyBody,
    datagram::{self, DatagramCall, Packet, unix_time},
};
use tally_client::{
    Dialer, Gateways, Learned, Patience, Sealed,
    machine::{CallId, Failure, Hello, Known, Machine, Output, Socket},
};
use tally_protocol::SealingKey;
use tokio::{sync::mpsc, time::Instant};

use self::{
    ports::{Arrival, Port, Ports},
    session::{Report, Session},
};
use super::{
    Connection, Links,
    network::{Network, PhoneNetwork},
};
use crate::{record::LATE_TAP_MS, workload::Ms};

/// A packet is taken to have come halfway through the time since the last look, but no later than this.
/// After a stall, a phone would take a later one for its gateway's delay.
const LATEST_ARRIVAL_MS: Ms = 2;

/// An open app. Whatever is still on its way to one that has closed finds another in its place, or none.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct App {
    place: u32,
    serial: u32,
}

/// The way down for the packets of one call's number.
struct Way {
    app: App,
    socket: Socket,
    downlink: Ms,
    /// How late the thread sent its last packet. The answer makes up for that, as far as it can.
    lost: Ms,
}

struct Phone {
    app: App,
    on: Connection,
    machine: Machine,
    /// Each with the id that its caller gave it.
    calls: Vec<(CallId, u64)>,
    flows: Vec<Flow>,
    sessions: Vec<(Socket, Session)>,
    /// The time of its earliest `Event::Timer`.
    timer: Option<Ms>,
}

/// What the machine takes for a UDP socket of its own.
struct Flow {
    socket: Socket,
    port: Port,
    numbers: Vec<u64>,
    request: Option<Sealed>,
}

enum Event {
    Timer(App),
    /// A packet has crossed its phone's link on the way up.
    Send(Port, u64, Vec<u8>),
    /// Or on the way down. `None`: the gateway's host has refused one.
    Arrive(App, Socket, Option<Vec<u8>>),
}

pub(crate) struct Crowd {
    /// By place. It is taken out while it is being served.
    phones: Vec<Option<Box<Phone>>>,
    free_places: Vec<u32>,
    last_serial: u32,
    open: HashMap<Connection, App>,
    /// What a visit leaves in any phone's storage, and what each has stored since.
    visited: Known,
    stored: HashMap<u64, Known>,
    patience: Patience,
    gateways: Vec<(Dialer, Option<SealingKey>)>,
    network: Arc<Network>,
    /// `None` if the network blocks UDP.
    ports: Option<Ports>,
    numbers: HashMap<u64, Way>,
    reports: mpsc::UnboundedReceiver<(App, Socket, Report)>,
    reporter: mpsc::UnboundedSender<(App, Socket, Report)>,
    /// One list for each ms from `now`, and emptied ones to use again.
    events: VecDeque<Vec<Event>>,
    spare_lists: Vec<Vec<Event>>,
    /// The phones' time. It stands still through most of a stall of their thread, which they would
    /// otherwise take for the gateways' silence, and answer with more load.
    now: Ms,
    /// When `now` was 0, but for those stalls.
    start: (Instant, Duration),
    rng: StdRng,
    answers: Vec<(u64, ReplyBody)>,
    calls_sent: u32,
}

impl Crowd {
    pub async fn start(gateways: &Gateways, visited: Learned, links: Links) -> Result<Self> {
        let ((visited, gateways), (reporter, reports)) =
            (gateways.for_driver(visited), mpsc::unbounded_channel());
        let addresses = gateways.iter().map(|(dialer, _)| dialer.address());
        Ok(Self {
            phones: Vec::new(),
            free_places: Vec::new(),
            last_serial: 0,
            open: HashMap::default(),
            visited,
            stored: HashMap::default(),
            patience: links.patience(),
            network: Network::new(links.block_udp).into(),
            ports: match links.block_udp {
                true => None,
                false => Some(Ports::open(Vec::from_iter(addresses)).await?),
            },
            gateways,
            numbers: HashMap::default(),
            reports,
            reporter,
            events: VecDeque::new(),
            spare_lists: Vec::new(),
            now: 0,
            start: (Instant::now(), unix_time()),
            rng: rand::make_rng(),
            answers: Vec::new(),
            calls_sent: 0,
        })
    }

    /// Opens the app if it is closed. A later [`turn`](Self::turn) gives the reply under `id`.
    pub fn call(&mut self, on: Connection, id: u64, body: CallBody) {
        let app = (self.open.get(&on).copied()).unwrap_or_else(|| self.open_app(on));
        self.serve(app, |phone, now| {
            let call = phone.machine.send(now, body);
            phone.calls.push((call, id));
        });
    }

    pub fn cancel(&mut self, on: Connection, id: u64) {
        if let Some(&app) = self.open.get(&on) {
            self.serve(app, |phone, now| {
                let withdrawn = phone.calls.extract_if(.., |it| it.1 == id);
                withdrawn.for_each(|(call, _)| phone.machine.cancel(now, call));
            });
        }
    }

    /// The app has come to the front.
    pub fn wake(&mut self, on: Connection) {
        if let Some(&app) = self.open.get(&on) {
            self.serve(app, |phone, now| phone.machine.woke(now));
        }
    }

    pub fn close(&mut self, on: Connection) {
        let Some(App { place, .. }) = self.open.remove(&on) else {
            return;
        };
        let phone = self.phones[place as usize].take().expect("it is open");
        self.free_places.push(place);
        (phone.flows.iter()).for_each(|it| self.forget(it));
        self.stored.insert(on.device, phone.machine.known());
    }

    /// Does all that has fallen due, and gives the replies that have come.
    pub fn turn(&mut self) -> Vec<(u64, ReplyBody)> {
        let behind = (self.start.0.elapsed().as_millis() as Ms).saturating_sub(self.now);
        let steps = behind.min(LATE_TAP_MS);
        self.start.0 += Duration::from_millis((behind - steps).into());
        if let Some(mut ports) = self.ports.take() {
            ports.receive(|arrival| self.pass_down(arrival, LATEST_ARRIVAL_MS.min(steps / 2)));
            self.ports = Some(ports);
        }
        for step in 0..=steps {
            while let Some(due) = self.events.front_mut().filter(|it| !it.is_empty()) {
                let mut due = mem::take(due);
                due.drain(..)
                    .for_each(|event| self.handle(event, steps - step));
                self.spare_lists.push(due);
            }
            if step < steps {
                self.events.pop_front();
                self.now += 1;
            }
        }
        while let Ok((app, socket, report)) = self.reports.try_recv() {
            self.serve(app, |phone, now| {
                report.tell(&mut phone.machine, now, socket)
            });
        }
        mem::take(&mut self.answers)
    }

    /// With every copy and retry, since this was last asked.
    pub fn take_calls_sent(&mut self) -> u32 {
        mem::take(&mut self.calls_sent)
    }

    pub fn take_shortages(&self) -> u32 {
        self.network.take_shortages()
    }

    fn time(&self) -> Duration {
        self.start.1 + Duration::from_millis(self.now.into())
    }

    fn open_app(&mut self, on: Connection) -> App {
        let place = self.free_places.pop().unwrap_or_else(|| {
            self.phones.push(None);
            self.phones.len() as u32 - 1
        });
        self.last_serial += 1;
        let serial = self.last_serial;
        let known = self
            .stored
            .get(&on.device)
            .cloned()
            .unwrap_or_else(|| Known {
                seed: on.device,
                round_trip: Some(Duration::from_millis(on.rtt_ms.into())),
                ..self.visited.clone()
            });
        let (app, rng) = (App { place, serial }, StdRng::from_rng(&mut self.rng));
        let (now, gateways) = (self.time(), self.gateways.len());
        let mut machine = Machine::phone(now, gateways, self.patience, known, rng);
        machine.expect_money(now, on.expects_money);
        self.phones[place as usize] = Some(Box::new(Phone {
            app,
            on,
            machine,
            calls: Vec::new(),
            flows: Vec::new(),
            sessions: Vec::new(),
            timer: None,
        }));
        self.open.insert(on, app);
        app
    }

    fn after(&mut self, delay: Ms, event: Event) {
        let at = delay as usize;
        if self.events.len() <= at {
            self.events.resize_with(at + 1, Vec::new);
        }
        if self.events[at].capacity() == 0 {
            self.events[at] = self.spare_lists.pop().unwrap_or_default();
        }
        self.events[at].push(event);
    }

    /// It reached this machine so many ms after `now`.
    fn pass_down(&mut self, Arrival { number, packet }: Arrival, came: Ms) {
        if let Some(way) = self.numbers.get(&number) {
            let delay = came + way.downlink.saturating_sub(way.lost);
            self.after(delay, Event::Arrive(way.app, way.socket, packet));
        }
    }

    fn handle(&mut self, event: Event, late: Ms) {
        let due = Some(self.now);
        match event {
            Event::Timer(app) => self.serve(app, |phone, now| {
                if phone.timer == due {
                    phone.timer = None;
                    phone.machine.handle_timeout(now);
                }
            }),
            Event::Send(port, number, packet) => {
                self.numbers.entry(number).and_modify(|it| it.lost = late);
                (self.ports.iter_mut()).for_each(|it| it.send(port, number, &packet));
            }
            Event::Arrive(app, socket, None) => self.serve(app, |phone, now| {
                let failure = Failure::Broken("the gateway's port is closed".to_owned());
                phone.machine.handle_failure(now, socket, failure);
            }),
            Event::Arrive(app, socket, Some(bytes)) => self.serve(app, |phone, now| {
                let flow = phone.flows.iter_mut().find(|it| it.socket == socket);
                let Some((flow, packet)) = flow.zip(Packet::decode(&bytes)) else {
                    return;
                };
                // The shard's back end fetches new charters for all.
                let opened = (flow.request.as_mut()).and_then(|it| it.receive(&packet, drop));
                phone.machine.handle_packet(now, socket, &packet);
                if let Some(it) = opened {
                    (phone.machine).handle_reply(now, socket, packet.call, it.bytes, it.reply);
                }
            }),
        }
    }

    /// Gives an app's machine an input, and carries out all that follows.
    fn serve(&mut self, app: App, input: impl FnOnce(&mut Phone, Duration)) {
        let Some(mut phone) = self.phones[app.place as usize].take_if(|it| it.app == app) else {
            return;
        };
        input(&mut phone, self.time());
        while let Some(output) = phone.machine.poll_output() {
            self.carry_out(&mut phone, output);
        }
        if let Some(at) = phone.machine.poll_timeout() {
            let wait = at
                .saturating_sub(self.time())
                .as_nanos()
                .div_ceil(1_000_000) as Ms;
            if phone.timer.is_none_or(|it| self.now + wait < it) {
                phone.timer = Some(self.now + wait);
                self.after(wait, Event::Timer(app));
            }
        }
        self.phones[app.place as usize] = Some(phone);
    }

    fn carry_out(&mut self, phone: &mut Phone, output: Output) {
        let now = self.time();
        match output {
            Output::Answer(call, reply) => {
                let id = phone.calls.extract_if(.., |it| it.0 == call).next();
                self.answers.extend(id.map(|(_, id)| (id, reply)));
            }
            Output::Bind(socket) => {
                let port = self.ports.as_mut().map(|it| it.next_to(socket.server));
                phone.flows.push(Flow {
                    socket,
                    port: port.unwrap_or_default(),
                    numbers: Vec::new(),
                    request: None,
                });
                phone.machine.handle_bound(now, socket);
            }
            Output::Probe {
                socket,
                number,
                copy,
            } => {
                self.send(phone, socket, number, |_| vec![Packet::probe(number, copy)]);
            }
            Output::Request {
                socket,
                body,
                number,
                copy,
                packets,
                ..
            } => {
                let (key, call) = (self.gateways[socket.server].1, for_datagram(phone.on, body));
                self.calls_sent += 1;
                self.send(phone, socket, number, |request| {
                    if request.as_ref().is_none_or(|it| it.number != number) {
                        *request =
                            key.and_then(|key| Sealed::new(&key, call, number, packets).ok());
                    }
                    request.iter().flat_map(|it| it.packets(copy)).collect()
                });
            }
            Output::Dial { socket, .. } => {
                let sockets = Arc::new(PhoneNetwork {
                    network: self.network.clone(),
                    device: phone.on.device,
                    one_way: Duration::from_millis(phone.on.rtt_ms.into()) / 2,
                });
                let (app, reporter) = (phone.app, self.reporter.clone());
                let dialer = self.gateways[socket.server].0.clone().over(sockets);
                let session = Session::dial(dialer, move |it| _ = reporter.send((app, socket, it)));
                phone.sessions.push((socket, session));
            }
            Output::ShakeHands { socket, hello } => {
                let names = match hello {
                    Hello::HeadStart(_, body) => {
                        let (key, call) =
                            (self.gateways[socket.server].1, for_datagram(phone.on, body));
                        let sealed = key.and_then(|key| datagram::seal_request(&key, call, 0).ok());
                        self.calls_sent += 1;
                        datagram::to_hello(&sealed.map(|it| it.0).unwrap_or_default()).collect()
                    }
                    hello => session::names_for(&hello),
                };
                phone.write(socket, names);
            }
            Output::Writable(socket) => {
                while let Some(message) = phone.machine.poll_message(now, socket) {
                    self.calls_sent += message.calls.len() as u32;
                    phone.write(socket, vec![message.encode()]);
                }
            }
            Output::Close(socket) => {
                phone.sessions.retain(|it| it.0 != socket);
                (phone.flows.extract_if(.., |it| it.socket == socket))
                    .for_each(|it| self.forget(&it));
            }
            Output::Changed(_) => {}
        }
    }

    /// `packets` is given the flow's sealed request.
    fn send(
        &mut self,
        phone: &mut Phone,
        socket: Socket,
        number: u64,
        packets: impl FnOnce(&mut Option<Sealed>) -> Vec<Vec<u8>>,
    ) {
        let Some(flow) = phone.flows.iter_mut().find(|it| it.socket == socket) else {
            return;
        };
        let uplink = phone.on.rtt_ms / 2;
        if !flow.numbers.contains(&number) {
            flow.numbers.push(number);
            let way = Way {
                app: phone.app,
                socket,
                downlink: phone.on.rtt_ms - uplink,
                lost: 0,
            };
            self.numbers.insert(number, way);
        }
        for packet in packets(&mut flow.request) {
            self.after(uplink, Event::Send(flow.port, number, packet));
        }
    }

    fn forget(&mut self, flow: &Flow) {
        (flow.numbers.iter()).for_each(|it| _ = self.numbers.remove(it));
    }
}

impl Phone {
    fn write(&self, socket: Socket, parts: Vec<Vec<u8>>) {
        if let Some((_, session)) = self.sessions.iter().find(|it| it.0 == socket) {
            session.write(parts);
        }
    }
}

/// By the phone's own clock. Its visit left it the directory.
fn for_datagram(on: Connection, body: CallBody) -> DatagramCall {
    let ms = (unix_time().as_millis() as u64).saturating_add_signed(on.drift_ms.into());
    DatagramCall {
        body,
        sealed_at: Duration::from_millis(ms),
        wants_directory: false,
    }
}
