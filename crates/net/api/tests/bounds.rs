//! What one caller can make a server hold or send.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tally_api::{
    Call, CallBody, Cause, MAX_CALLS_PER_SECOND, MAX_MESSAGE_BYTES, ReplyBody,
    datagram::{self, AMPLIFICATION, DatagramCall, Kind, Packet},
    frames::{self, Frame, Item, Items, Reader, Writer},
    pb,
    serve::{self, DatagramServer, Handler, Incoming, Port, Responder},
};
use tally_protocol::{SealingKey, hpke::SealingSecret};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    time::{Instant, sleep},
};
use tonic::{
    body::Body,
    codegen::{Service, http},
};

#[derive(Default)]
struct Holder {
    held: Mutex<Vec<Responder>>,
    refused: AtomicUsize,
}

impl Handler for Holder {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        self.held
            .lock()
            .extend(calls.into_iter().map(|it| it.responder));
    }

    fn refused(&self, _: &tally_api::Refusal) {
        self.refused.fetch_add(1, Relaxed);
    }
}

impl Holder {
    fn answer_all(&self, bytes: usize) {
        let json = "x".repeat(bytes);
        let reply = ReplyBody::Genesis(pb::GetGenesisResponse {
            json,
            ..Default::default()
        });
        self.held
            .lock()
            .drain(..)
            .for_each(|it| it.reply(reply.clone()));
    }
}

fn session() -> (Arc<Holder>, DuplexStream) {
    let (holder, (client, server)) = (Arc::<Holder>::default(), tokio::io::duplex(64 << 10));
    let connection = Port::for_strangers().connect();
    tokio::spawn(serve::serve_session(
        holder.clone(),
        connection,
        None,
        server,
    ));
    (holder, client)
}

fn message(body: Option<CallBody>, calls: usize) -> Vec<u8> {
    let (call, mut message) = (pb::Call { id: 0, body }, Writer::default());
    (0..calls).for_each(|_| message.push(&call));
    message.finish()
}

fn tip() -> CallBody {
    Call::TIP.at_least(0).into()
}

/// With the clock paused, this returns once the server can do no more.
async fn settle() {
    sleep(Duration::from_secs(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_message_of_empty_calls_is_read_only_as_fast_as_its_refusals_are() {
    let (holder, mut client) = session();
    client
        .write_all(&message(None, MAX_MESSAGE_BYTES / 2))
        .await
        .unwrap();
    settle().await;
    // About 4 MiB of refusals, from 4 million calls.
    assert!((1..150_000).contains(&holder.refused.load(Relaxed)));
}

#[test]
fn a_list_of_millions_of_empty_items_is_refused_before_it_is_decoded() {
    let nullifiers = vec![Bytes::new(); 1 << 20];
    let body = CallBody::GetNullifiers(pb::GetNullifiersRequest {
        min_height: 0,
        nullifiers,
    });
    let call = pb::Call {
        id: 9,
        body: Some(body),
    };
    let (id, request) = frames::decode_call(call.encode_to_vec().into()).unwrap();
    assert_eq!(
        (id, &*request.unwrap_err().message),
        (9, "the call lists more items than are allowed")
    );

    let longest = [
        Call::Nullifiers(vec![
            tally_protocol::Nullifier {
                era: 0,
                digest: tally_protocol::Hash::ZERO
            };
            tally_api::MAX_ITEMS
        ]),
        Call::NotePaths(vec![u64::MAX; tally_api::MAX_ITEMS]),
    ];
    for request in longest.map(|call| call.at_least(u64::MAX)) {
        let call = pb::Call {
            id: 9,
            body: Some(request.clone().into()),
        };
        assert_eq!(
            frames::decode_call(call.encode_to_vec().into()),
            Ok((9, Ok(request)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_read_at_its_rate_and_has_only_so_many_calls_under_way() {
    const CALLS: usize = 3 * MAX_CALLS_PER_SECOND as usize;
    let ((holder, client), start) = (session(), Instant::now());
    let (mut input, mut output) = tokio::io::split(client);
    tokio::spawn(async move { tokio::io::copy(&mut input, &mut tokio::io::sink()).await });
    output
        .write_all(&message(Some(tip()), CALLS))
        .await
        .unwrap();
    while holder.held.lock().len() + holder.refused.load(Relaxed) < CALLS {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(holder.held.lock().len(), 1 << 16);
    assert!((1900..2100).contains(&start.elapsed().as_millis()));

    holder.answer_all(0);
    output.write_all(&message(Some(tip()), 1)).await.unwrap();
    settle().await;
    assert_eq!(holder.held.lock().len(), 1);
}

async fn read_replies(client: &mut DuplexStream, count: usize) -> Vec<ReplyBody> {
    let (mut reader, mut replies, mut chunk) = (Reader::default(), Vec::new(), vec![0; 1 << 16]);
    while replies.len() < count {
        let length = client.read(&mut chunk).await.unwrap();
        reader.push(&chunk[..length]);
        while let Some(Frame::Message(message)) = reader.next_frame().unwrap() {
            let mut items = Items::of(message);
            while let Some(Item::Encoded(reply)) = items.next_item().unwrap() {
                replies.push(frames::decode_reply(reply).unwrap().1);
            }
        }
    }
    replies
}

#[tokio::test(start_paused = true)]
async fn replies_that_are_given_together_reach_their_own_sessions_within_the_same_bound() {
    let mut sessions = [session(), session()];
    for (_, client) in &mut sessions {
        client.write_all(&message(Some(tip()), 40)).await.unwrap();
    }
    settle().await;
    let reply = |height| {
        let json = "x".repeat(1 << 20);
        ReplyBody::Genesis(pb::GetGenesisResponse {
            height,
            json,
            ..Default::default()
        })
    };
    Responder::reply_all((0..80).map(|number| {
        let holder = &sessions[number % 2].0;
        (holder.held.lock().pop().unwrap(), reply(number as u64 % 2))
    }));
    for (height, (_, client)) in (0..).zip(&mut sessions) {
        let (replies, own) = (read_replies(client, 40).await, reply(height));
        assert!(replies[..31].iter().all(|it| *it == own));
        assert!((replies[31..].iter()).all(|it| matches!(it, ReplyBody::Refusal(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn large_replies_that_are_not_read_turn_into_refusals() {
    let (holder, mut client) = session();
    client.write_all(&message(Some(tip()), 100)).await.unwrap();
    settle().await;
    holder.answer_all(1 << 20);
    let replies = read_replies(&mut client, 100).await;
    let is_refused =
        |it: &&ReplyBody| matches!(it, ReplyBody::Refusal(it) if it.cause() == Cause::Overloaded);
    assert_eq!(replies.iter().filter(is_refused).count(), 69);
}

#[tokio::test(start_paused = true)]
async fn a_connection_s_streams_cannot_each_hold_an_unfinished_message() {
    let connection = Port::for_strangers().connect();
    let most_of_one = Bytes::from(message(None, MAX_MESSAGE_BYTES / 2)).slice(..7 << 20);
    let calls = [(); 10].map(|()| unfinished_call(&connection, "Prove", &most_of_one));
    settle().await;
    assert_eq!(calls.iter().filter(|call| !call.is_finished()).count(), 2);
}

struct Datagrams {
    holder: Arc<Holder>,
    server: DatagramServer<Holder, u8>,
    key: SealingKey,
}

impl Datagrams {
    fn new() -> Self {
        let (holder, secret) = (Arc::<Holder>::default(), SealingSecret::new(&[1; 32]));
        let (key, server) = (
            secret.public(),
            DatagramServer::new(holder.clone(), secret, Duration::ZERO),
        );
        Self {
            holder,
            server,
            key,
        }
    }

    fn send(&mut self, sealed: &[u8]) -> usize {
        let packets: Vec<_> = datagram::split(Kind::Request, 1, 0, sealed).collect();
        packets
            .iter()
            .for_each(|packet| self.server.handle_packet(datagram::unix_time(), 0, packet));
        self.server.end_turn(datagram::unix_time());
        packets.iter().map(Vec::len).sum()
    }

    /// Those with odd numbers obey `Wait`.
    fn send_tips(&mut self, now: Duration, calls: std::ops::Range<u64>) {
        for call in calls {
            let request = DatagramCall {
                sealed_at: now,
                ..tip().into()
            };
            let sealed = datagram::seal_request(&self.key, request, 1).unwrap().0;
            let copy = (call as u16 % 2) * datagram::OBEYS_WAIT;
            (datagram::split(Kind::Request, call, copy, &sealed))
                .for_each(|packet| self.server.handle_packet(now, 0, &packet));
        }
    }

    fn take(&mut self) -> Vec<Vec<u8>> {
        self.take_at(datagram::unix_time())
    }

    fn send_frugally(&mut self, now: Duration, call: CallBody) -> usize {
        let sealed = datagram::seal_request(&self.key, call.into(), 1).unwrap().0;
        let packet = datagram::split(Kind::Request, 1, datagram::FRUGAL, &sealed)
            .next()
            .unwrap();
        self.server.handle_packet(now, 0, &packet);
        self.server.end_turn(now);
        packet.len()
    }

    fn take_at(&mut self, now: Duration) -> Vec<Vec<u8>> {
        match self
            .server
            .poll_packets(now, &mut Context::from_waker(Waker::noop()))
        {
            Poll::Ready(packets) => packets.into_iter().map(|it| it.1).collect(),
            Poll::Pending => Vec::new(),
        }
    }
}

fn kinds(packets: &[Vec<u8>]) -> Vec<Kind> {
    packets
        .iter()
        .map(|it| Packet::decode(it).unwrap().kind)
        .collect()
}

#[test]
fn a_burst_is_acknowledged_unopened_and_what_a_full_door_cannot_open_in_time_is_dropped() {
    let (mut it, now) = (Datagrams::new(), datagram::unix_time());
    let at = |ms| now + Duration::from_millis(ms);
    it.send_tips(now, 0..400);
    assert!(it.server.end_turn(now));
    assert_eq!(kinds(&it.take()), [Kind::Received; 400]);
    assert!(it.server.end_turn(at(100)) && !it.server.end_turn(at(400)));
    it.holder.answer_all(0);
    let mut waits = it.take();
    let packets = waits.split_off(136);
    assert_eq!(kinds(&waits), [Kind::Wait; 136]);
    assert_eq!(kinds(&packets), [Kind::Reply; 128]);
    assert!(
        packets
            .iter()
            .all(|it| Packet::decode(it).unwrap().call < 128)
    );
}

#[test]
fn a_full_door_turns_each_request_away_with_one_packet_and_answers_probes_truly() {
    let (mut it, now) = (Datagrams::new(), datagram::unix_time());
    it.send_tips(now, 0..100);
    it.server.end_turn(now);
    it.take();
    let later = now + Duration::from_millis(100);
    it.send_tips(later, 100..102);
    for call in [0, 99, 100] {
        it.server.handle_packet(later, 0, &Packet::probe(call, 1));
    }
    assert!(!it.server.end_turn(later));
    use Kind::{Received, UseSession, Wait};
    assert_eq!(
        kinds(&it.take()),
        [Received, Wait, Received, Received, UseSession]
    );
    assert_eq!(it.holder.held.lock().len(), 100);
    it.send_tips(later, 102..104);
    it.server.end_turn(later);
    assert_eq!(it.holder.held.lock().len(), 102);
}

#[test]
fn requests_that_do_not_open_fail_alone_among_those_opened_with_them() {
    let mut it = Datagrams::new();
    let now = datagram::unix_time();
    for call in 0..17 {
        let (mut sealed, _) = datagram::seal_request(&it.key, tip().into(), 1).unwrap();
        match call % 4 {
            // A key of small order.
            1 => sealed[7..39].fill(0),
            2 => sealed[50] ^= 1,
            _ => {}
        }
        (datagram::split(Kind::Request, call, 0, &sealed))
            .for_each(|packet| it.server.handle_packet(now, 0, &packet));
    }
    it.server.end_turn(now);
    let expected = [
        Kind::Received,
        Kind::UseSession,
        Kind::UseSession,
        Kind::Received,
    ]
    .repeat(5);
    assert_eq!(kinds(&it.take()), expected[..17]);
}

#[test]
fn an_address_is_never_sent_over_three_times_what_it_sent() {
    let mut it = Datagrams::new();
    for call in [tip(), CallBody::Prove(Default::default())] {
        for packets in 1..=4 {
            let mut largest_answered = 0;
            for reply_bytes in (0..16_000).step_by(37) {
                let call = DatagramCall {
                    wants_directory: reply_bytes % 2 == 0,
                    ..call.clone().into()
                };
                let sent = it.send(&datagram::seal_request(&it.key, call, packets).unwrap().0);
                it.holder.answer_all(reply_bytes);
                let answer = it.take();
                let with_headers: usize = answer.iter().map(|packet| packet.len() + 48).sum();
                assert!(with_headers <= AMPLIFICATION * sent);
                if kinds(&answer).contains(&Kind::Reply) {
                    largest_answered = reply_bytes;
                }
            }
            let room = AMPLIFICATION * (datagram::PACKET_BYTES - 132);
            assert!(largest_answered > room * usize::from(packets));
        }
    }
    let sent = it.send(&[0]);
    assert!(it.take().concat().len() <= sent);
}

#[test]
fn a_request_is_handed_over_and_answered_once_however_often_it_is_replayed() {
    let mut it = Datagrams::new();
    for call in [tip(), CallBody::Prove(Default::default())] {
        let (sealed, _) = datagram::seal_request(&it.key, call.into(), 1).unwrap();
        (0..5).for_each(|_| _ = it.send(&sealed));
        assert_eq!(it.holder.held.lock().len(), 1);
        it.holder.answer_all(10);
        assert_eq!(kinds(&it.take())[4..6], [Kind::Received, Kind::Reply]);
        it.send(&sealed);
        assert!(it.holder.held.lock().is_empty());
        assert_eq!(kinds(&it.take()), [Kind::UseSession]);
    }
}

/// A wallet of an earlier release gives the time as 0.
#[test]
fn a_request_that_may_be_a_replay_draws_the_same_packet_whatever_its_answer() {
    let now = datagram::unix_time();
    for (started_at, sealed_at) in [
        (Duration::ZERO, Duration::ZERO),
        (Duration::ZERO, now - 2 * datagram::MAX_AGE),
        (Duration::ZERO, now + 60 * datagram::MAX_LEAD),
        (now, now),
    ] {
        let mut it = Datagrams::new();
        it.server =
            DatagramServer::new(it.holder.clone(), SealingSecret::new(&[1; 32]), started_at);
        let mut answers = Vec::new();
        for (body, payments) in [(tip(), 0), (CallBody::Prove(Default::default()), 1)] {
            let call = DatagramCall {
                sealed_at,
                ..body.into()
            };
            let (sealed, _) = datagram::seal_request(&it.key, call, 1).unwrap();
            for reply_bytes in [10, 2000, 9000] {
                it.send(&sealed);
                answers.push(it.take());
                assert_eq!(it.holder.held.lock().len(), payments);
                it.holder.answer_all(reply_bytes);
                assert!(it.take().is_empty());
            }
        }
        assert_eq!(kinds(&answers[0]), [Kind::UseSession]);
        assert!(answers.iter().all(|it| *it == answers[0]));
    }
}

#[test]
fn a_packet_fits_a_translated_link_and_a_larger_one_of_an_earlier_release_is_taken() {
    let mut it = Datagrams::new();
    let (sealed, _) = datagram::seal_request(&it.key, tip().into(), 1).unwrap();
    assert!(it.send(&sealed) + 48 <= 1252);
    let part = &[0; 1219];
    let packet = Packet::decode(&Packet::probe(1, 0)).map(|it| Packet { part, ..it }.encode());
    assert!(Packet::decode(&packet.unwrap()).is_some());
}

/// A gateway that restarts with its clock set back may answer one request twice.
#[test]
fn two_replies_to_one_request_never_share_a_key() {
    let (_, key) = datagram::seal_request(&Datagrams::new().key, tip().into(), 1).unwrap();
    let replies = [(); 2].map(|()| key.seal(&Default::default(), None));
    assert!(replies[0][16..] != replies[1][16..]);
    assert!(replies.iter().all(|it| key.open(it, drop).is_some()));
}

#[test]
fn an_altered_request_or_reply_does_not_open() {
    let mut it = Datagrams::new();
    let (sealed, key) = datagram::seal_request(&it.key, tip().into(), 1).unwrap();
    let reply = key.seal(&Default::default(), None);
    assert!(key.open(&reply, drop).is_some());
    let altered =
        |bytes: &[u8], at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
    for at in (0..60).chain([sealed.len() - 1]) {
        it.send(&altered(&sealed, at));
        assert_eq!(kinds(&it.take()), [Kind::UseSession]);
    }
    assert!((0..reply.len()).all(|at| key.open(&altered(&reply, at), drop).is_none()));
}

#[test]
fn nothing_costly_or_long_is_done_for_a_datagram() {
    let mut it = Datagrams::new();
    let tag = tally_protocol::Tag(Default::default());
    for call in [
        Call::Block {
            block: 1,
            from_entry: 0,
        },
        Call::Notes {
            tag,
            from_position: 0,
            limit: 1,
            wait_ms: 1,
        },
        Call::NotePaths(vec![0; 1000]),
    ] {
        it.send(
            &datagram::seal_request(&it.key, CallBody::from(call.at_least(0)).into(), 1)
                .unwrap()
                .0,
        );
        assert_eq!(kinds(&it.take()), [Kind::UseSession]);
    }
    assert!(it.holder.held.lock().is_empty());
}

#[test]
fn a_call_of_a_later_release_is_unavailable_and_only_an_empty_one_is_malformed() {
    let mut call = pb::Call { id: 9, body: None }.encode_to_vec();
    let cause = |call: &[u8]| {
        let (_, request) = frames::decode_call(Bytes::copy_from_slice(call)).unwrap();
        request.unwrap_err().cause()
    };
    assert_eq!(cause(&call), Cause::Malformed);
    prost::encoding::bytes::encode(99, &Bytes::new(), &mut call);
    assert_eq!(cause(&call), Cause::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_cannot_be_read_is_refused_before_its_session_ends() {
    for (prefix, cause) in [
        ([0, 0, 0x90, 0, 0], Cause::TooLarge),
        ([1, 0, 0, 0, 1], Cause::Malformed),
    ] {
        let (holder, mut client) = session();
        client.write_all(&message(Some(tip()), 1)).await.unwrap();
        client.write_all(&prefix).await.unwrap();
        client.write_all(&vec![0; 9 << 20]).await.unwrap();
        let replies = read_replies(&mut client, 1).await;
        assert!(matches!(&replies[..], [ReplyBody::Refusal(it)] if it.cause() == cause));
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
        assert!(holder.held.lock()[0].is_gone());
    }
}

/// A unary call that sends `start` and no more. It ends only if it is refused.
fn unfinished_call(
    connection: &Arc<serve::Connection>,
    method: &str,
    start: &Bytes,
) -> tokio::task::JoinHandle<tally_api::Refusal> {
    use futures::{StreamExt, stream};
    let frames = stream::iter([Ok::<_, tonic::Status>(http_body::Frame::data(
        start.clone(),
    ))]);
    let body = Body::new(http_body_util::StreamBody::new(
        frames.chain(stream::pending()),
    ));
    let request = http::Request::post(format!("/tally.v1.Tally/{method}"));
    let request = request.extension(connection.clone()).body(body).unwrap();
    let response = serve::service(Arc::<Holder>::default(), |it| it.get().cloned()).call(request);
    tokio::spawn(async {
        let status = tonic::Status::from_header_map(response.await.unwrap().headers()).unwrap();
        assert!(status.metadata().get_bin("tally-refusal-bin").is_some());
        status.into()
    })
}

#[tokio::test(start_paused = true)]
async fn a_unary_call_of_a_later_release_is_unavailable() {
    let call = unfinished_call(&Port::for_strangers().connect(), "GetNewer", &Bytes::new());
    assert_eq!(call.await.unwrap(), tally_api::Refusal::unknown_call());
}

#[tokio::test(start_paused = true)]
async fn streams_that_bring_nothing_are_bounded_and_one_address_gets_half_of_a_port() {
    let port = Port::for_strangers();
    let (greedy, mut held) = (port.source(), Vec::new());
    let connections = [
        greedy.connect(),
        greedy.connect(),
        greedy.connect(),
        port.connect(),
    ];
    for (connection, streams) in connections.iter().zip([65_537, 65_537, 100, 100]) {
        let calls = (0..streams).map(|_| unfinished_call(connection, "Prove", &Bytes::new()));
        let calls: Vec<_> = calls.collect();
        settle().await;
        held.push(calls.iter().filter(|it| !it.is_finished()).count());
    }
    assert_eq!(held, [65_536, 65_536, 8, 100]);
}

#[test]
fn a_frugal_read_is_acknowledged_only_if_its_reply_is_late() {
    for is_late in [false, true] {
        let (mut it, now) = (Datagrams::new(), datagram::unix_time());
        let due = now + datagram::ACKNOWLEDGEMENT_DELAY;
        it.send_frugally(now, tip());
        assert!(it.take_at(now).is_empty());
        assert_eq!(it.server.poll_timeout(), Some(due));
        if is_late {
            assert_eq!(kinds(&it.take_at(due)), [Kind::Received]);
        }
        it.holder.answer_all(10);
        assert_eq!(kinds(&it.take_at(due)), [Kind::Reply]);
        assert_eq!(it.server.poll_timeout(), None);
    }
}

#[test]
fn a_frugal_payments_second_copy_goes_once_to_its_own_address_within_the_same_bound() {
    for reply_bytes in (0..3400).step_by(37) {
        let (mut it, now) = (Datagrams::new(), datagram::unix_time());
        let sent = it.send_frugally(now, CallBody::Prove(Default::default()));
        it.holder.answer_all(reply_bytes);
        let mut answers = it.take_at(now);
        let reply = answers[1..].to_vec();
        let probes = [1, 0, 0].map(|address| {
            it.server.handle_packet(now, address, &Packet::probe(1, 1));
            it.take_at(now)
        });
        assert_eq!(
            [&probes[0], &probes[2]].map(|it| kinds(it)),
            [[Kind::UseSession]; 2]
        );
        if reply_bytes < 1500 || kinds(&probes[1]) != [Kind::UseSession] {
            assert_eq!(probes[1], reply);
            answers.extend(reply);
        }
        assert!(answers.iter().map(|it| it.len() + 48).sum::<usize>() <= AMPLIFICATION * sent);
    }
}
