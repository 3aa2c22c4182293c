//! A POST holds the packets of one request, and its answer streams the packets that a phone would get.
//! Each packet follows its length, in two bytes.

use std::{
    collections::HashMap,
    convert::Infallible,
    future::{poll_fn, ready},
    net::IpAddr,
    time::Duration,
};

use axum::{
    body::{Body, to_bytes},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use hyper::body::Incoming;
use tally_api::{
    datagram::{Kind, MAX_PACKET_BYTES, MAX_REQUEST_PACKETS, Packet, unix_time},
    serve::{DatagramServer, Handler},
};
use tally_timing::SLOWEST_ROUND_TRIP;
use tokio::{
    sync::mpsc,
    task::yield_now,
    time::{interval, sleep, timeout},
};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{datagrams::Path, metrics, threads};

const BODY_BYTES: usize = MAX_REQUEST_PACKETS as usize * (2 + MAX_PACKET_BYTES);
/// By then a browser has its reply, or has asked on a session.
const LONGEST_POST: Duration = SLOWEST_ROUND_TRIP.saturating_mul(5);
/// A POST that finds no room gets no packet, as when a socket's buffer is full.
const QUEUE: usize = 4096;

/// A caller and its call. As a phone does, each call comes from a port of its own.
type Flow = (Option<Path>, u64);

struct Post {
    flow: Flow,
    packets: Vec<Vec<u8>>,
    answer: Answer,
}

struct Answer {
    /// See [`Packet::earlier_copies`].
    copy: u16,
    packets: mpsc::UnboundedSender<Vec<u8>>,
}

/// By door. The doors end with it.
pub(super) struct Posts(Vec<mpsc::Sender<Post>>);

impl Posts {
    pub fn open<H: Handler>(doors: usize, datagrams: &DatagramServer<H, Option<Path>>) -> Self {
        let open = |door| {
            let (taker, posts) = mpsc::channel(QUEUE);
            threads::at_door(door, Box::pin(serve(datagrams.another_door(), posts)));
            taker
        };
        Self((0..doors).map(open).collect())
    }

    pub async fn answer(&self, caller: IpAddr, body: Incoming) -> Result<Response, StatusCode> {
        let body = timeout(LONGEST_POST, to_bytes(Body::new(body), BODY_BYTES)).await;
        let body = body.or(Err(StatusCode::REQUEST_TIMEOUT))?;
        let body = body.or(Err(StatusCode::PAYLOAD_TOO_LARGE))?;
        let packets = one_request(&body).ok_or(StatusCode::BAD_REQUEST)?;
        let (call, (sender, answers)) = (packets[0].call, mpsc::unbounded_channel());
        let post = Post {
            flow: (Some(((caller, call as u16).into(), None)), call),
            packets: packets.iter().map(Packet::encode).collect(),
            answer: Answer {
                copy: packets[0].earlier_copies(),
                packets: sender,
            },
        };
        _ = self.0[call as usize % self.0.len()].try_send(post);
        let framed = |it: Vec<u8>| [&(it.len() as u16).to_be_bytes()[..], &it].concat();
        let answers = UnboundedReceiverStream::new(answers).take_until(sleep(LONGEST_POST));
        let body = Body::from_stream(answers.map(framed).map(Ok::<_, Infallible>));
        let headers = [
            ("content-type", "application/octet-stream"),
            // Or nginx would hold back the word that the call has arrived.
            ("x-accel-buffering", "no"),
        ];
        Ok((headers, body).into_response())
    }
}

/// All of one request's packets, in order.
fn one_request(mut body: &[u8]) -> Option<Vec<Packet<'_>>> {
    let mut packets = Vec::new();
    while let Some((length, rest)) = body.split_first_chunk() {
        let packet;
        (packet, body) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
        packets.push(Packet::decode(packet)?);
    }
    let call = packets.first()?.call;
    let is_in_place = |(index, it): (usize, &Packet)| {
        (it.kind, it.call) == (Kind::Request, call)
            && (it.index.into(), it.count.into()) == (index, packets.len())
    };
    (body.is_empty() && packets.iter().enumerate().all(is_in_place)).then_some(packets)
}

/// The POSTs that are being answered, oldest first. A call's oldest waits for its reply. A repeat or a
/// probe ends once it is acknowledged, so that a browser's few connections stay free.
#[derive(Default)]
struct Waiting(HashMap<Flow, Vec<Answer>>);

impl Waiting {
    fn deliver(&mut self, to: Option<Path>, bytes: Vec<u8>) -> Option<()> {
        let packet = Packet::decode(&bytes)?;
        let (flow, copy) = ((to, packet.call), packet.earlier_copies());
        let answers = self.0.get_mut(&flow)?;
        answers.retain(|it| !it.packets.is_closed());
        let (place, is_last) = match packet.kind {
            Kind::Received => (answers.iter().rposition(|it| it.copy == copy)?, false),
            Kind::Reply => (0, packet.index + 1 == packet.count),
            _ => (0, true),
        };
        _ = answers.get(place)?.packets.send(bytes);
        if place > 0 {
            answers.remove(place);
        } else if is_last {
            self.0.remove(&flow);
        }
        Some(())
    }

    fn forget_ended(&mut self) {
        (self.0).retain(|_, answers| answers.iter().any(|it| !it.packets.is_closed()));
    }
}

async fn serve<H: Handler>(
    mut server: DatagramServer<H, Option<Path>>,
    mut posts: mpsc::Receiver<Post>,
) {
    let received = metrics::counter("web_calls", "Requests and probes that browsers have posted");
    let (mut waiting, mut new, mut has_unopened) = (Waiting::default(), Vec::new(), false);
    let mut sweep = interval(LONGEST_POST);
    loop {
        let pause = (server.poll_timeout()).map(|due| due.saturating_sub(unix_time()));
        tokio::select! {
            biased;
            packets = poll_fn(|context| server.poll_packets(unix_time(), context)) => {
                packets.into_iter().for_each(|(to, it)| _ = waiting.deliver(to, it));
                continue;
            }
            _ = sweep.tick() => waiting.forget_ended(),
            count = posts.recv_many(&mut new, QUEUE) => if count == 0 { return },
            () = ready(()), if has_unopened => {}
            () = async { sleep(pause.unwrap_or_default()).await }, if pause.is_some() => continue,
        }
        let now = unix_time();
        for post in new.drain(..) {
            received.inc();
            waiting.0.entry(post.flow).or_default().push(post.answer);
            (post.packets.iter()).for_each(|it| server.handle_packet(now, post.flow.0, it));
        }
        has_unopened = server.end_turn(now);
        if has_unopened {
            yield_now().await;
        }
    }
}
