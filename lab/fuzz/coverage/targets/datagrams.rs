//! No packets make a server send over three times their bytes. Random bytes would never open, so
//! the input is also sealed as a stranger would seal it.
#![no_main]

use std::{
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use tally_api::{
    ReplyBody,
    datagram::{self, AMPLIFICATION, Kind, MAX_PACKET_BYTES, Packet, Parts},
    pb,
    serve::{DatagramServer, Handler, Incoming},
};
use tally_protocol::hpke::{self, SealingSecret};

const SUITE: &[u8] = b"\0\0\x20\0\x01\0\x01";

/// The caller chooses the size of the reply.
struct Talker;

impl Handler for Talker {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        for Incoming { request, responder } in calls {
            let json = "x".repeat(request.min_height as usize % 20_000);
            responder.reply(ReplyBody::Genesis(pb::GetGenesisResponse {
                height: 0,
                json,
                ..Default::default()
            }));
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let secret = SealingSecret::new(&[1; 32]);
    let mut packets: Vec<_> = input
        .split(|&byte| byte == 0xfe)
        .map(<[u8]>::to_vec)
        .collect();
    packets.extend(datagram::from_hello(input.split(|&byte| byte == 0xfd)));
    let info = [b"message/tally request\0", SUITE].concat();
    let (sealed, _) = hpke::seal(&secret.public(), &info, &[], input).unwrap();
    packets.extend(datagram::split(
        Kind::Request,
        0,
        0,
        &[SUITE, &sealed].concat(),
    ));

    let (mut server, mut reply) = (
        DatagramServer::new(Arc::new(Talker), secret, Duration::ZERO),
        Parts::default(),
    );
    let (mut received, mut sent) = (0, 0);
    for packet in &packets {
        if let Some(decoded) = Packet::decode(packet) {
            assert_eq!(&decoded.encode(), packet);
            reply.add(&decoded);
        }
        received += packet.len();
        // So early that a short id is a fresh time.
        server.handle_packet(Duration::from_secs(10), (), packet);
        server.end_turn(Duration::from_secs(10));
        while let Poll::Ready(answers) = server.poll_packets(
            Duration::from_secs(10),
            &mut Context::from_waker(Waker::noop()),
        ) {
            for ((), answer) in answers {
                assert!(answer.len() <= MAX_PACKET_BYTES && Packet::decode(&answer).is_some());
                sent += answer.len();
            }
        }
        assert!(sent <= AMPLIFICATION * received);
    }
});
