//! Times cold phones' payments over one way of carrying them. `journal/first-packets.md` has the
//! results. It makes a network device, so give it a namespace of its own:
//!
//! ```text
//! unshare -rn target/release/tally-first-packets quic --loss 0.02
//! ```

mod network;
mod quic;

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tally_api::{
    Call, CallBody, ReplyBody, pb,
    serve::{Handler, Incoming},
};
use tally_client::{Client, Gateways, Learned};
use tally_node::{Peer, serve_public, testing::TestAuthority};
use tally_protocol::hpke::SealingSecret;
use tally_timing::PROOF;
use tokio::{
    runtime::{self, Handle},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TALLY_PORT: u16 = 7400;
const QUIC_PORT: u16 = 7401;
/// About the size of a payment with its witness, and of a receipt.
const MESSAGE_BYTES: usize = 1000;
const IN_THE_SERVERS: Duration = Duration::from_millis(15);
const BLOCK: Duration = Duration::from_millis(125);
/// QUIC's head start on TCP. With none, every phone would make two handshakes.
const QUIC_HEAD_START: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    /// Tally's client.
    Datagram,
    /// Tally's client with no datagram key.
    Tcp,
    /// With no ticket, as any new process is with rustls.
    Quic,
    /// With a ticket from before the gateway's restart.
    QuicStaleTicket,
    /// With a ticket that the gateway remembers: QUIC's best case.
    QuicTicket,
}

#[derive(Parser)]
struct Args {
    way: Way,
    /// The share of packets lost, each way.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    #[arg(long)]
    block_udp: bool,
    /// Phones met the block on their last visit too.
    #[arg(long, requires = "block_udp")]
    remembers: bool,
    #[arg(long, default_value_t = 4000)]
    phones: usize,
    #[arg(long, default_value_t = 100)]
    per_second: u32,
}

/// Takes a proof's time from when it first sees a payment, then answers at the next block.
struct Gateway {
    started: Instant,
    closed_at: Mutex<HashMap<Bytes, Instant>>,
}

impl Handler for Gateway {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        let proved = self.started.elapsed() + PROOF + IN_THE_SERVERS;
        let closed = self.started + BLOCK * proved.div_duration_f64(BLOCK).ceil() as u32;
        for Incoming { request, responder } in calls {
            let Call::Prove { intent, .. } = request.call else {
                continue;
            };
            let closed = *self.closed_at.lock().entry(intent).or_insert(closed);
            tokio::spawn(async move {
                sleep_until(closed).await;
                responder.reply(receipt());
            });
        }
    }
}

fn payment() -> CallBody {
    CallBody::Prove(pb::ProveRequest {
        intent: rand::random::<[u8; 16]>().to_vec().into(),
        sealed_witness: vec![1; MESSAGE_BYTES].into(),
        ..Default::default()
    })
}

fn receipt() -> ReplyBody {
    let receipt = pb::outcome_response::Outcome::Committed(vec![2; MESSAGE_BYTES].into());
    ReplyBody::Outcome(pb::OutcomeResponse {
        outcome: Some(receipt),
        ..Default::default()
    })
}

/// All that a phone has stored.
#[derive(Clone)]
struct Phone {
    gateways: Gateways,
    learned: Learned,
    quic: Option<(quinn::Endpoint, quinn::ClientConfig, SocketAddr)>,
}

impl Phone {
    async fn pay(self) -> Result<Duration> {
        let (start, payment) = (Instant::now(), payment());
        let by_tally = async {
            let (sender, reply) = tokio::sync::oneshot::channel();
            let client = Client::phone(&self.gateways, self.learned);
            client.send(payment.clone(), |reply| _ = sender.send(reply));
            anyhow::Ok(reply.await?)
        };
        let reply = match self.quic {
            None => by_tally.await?,
            Some((socket, config, server)) => {
                let (shaken, has_shaken) = tokio::sync::oneshot::channel();
                let fallback = async {
                    if tokio::time::timeout(QUIC_HEAD_START, has_shaken)
                        .await
                        .is_ok()
                    {
                        std::future::pending().await
                    }
                    by_tally.await
                };
                tokio::select! {
                    reply = quic::call(socket, config, server, payment.clone(), shaken) => reply?,
                    reply = fallback => reply?,
                }
            }
        };
        ensure!(reply == receipt(), "a payment failed: {reply:?}");
        Ok(start.elapsed())
    }
}

async fn pay_all(phones: &[Phone], per_second: u32) -> Result<Vec<Duration>> {
    let (start, mut payments) = (Instant::now(), JoinSet::new());
    for (index, phone) in (0..).zip(phones) {
        sleep_until(start + Duration::from_secs(index) / per_second).await;
        payments.spawn(phone.clone().pay());
    }
    let waits = payments.join_all().await.into_iter().collect();
    // Connections take a moment to close.
    sleep(Duration::from_secs(2)).await;
    waits
}

/// Log-normal, with a median of 50 ms and a p99 of 200 ms.
fn draw_round_trip_ms(random: &mut impl RngExt) -> u16 {
    let (radius, angle): (f64, f64) = random.random();
    let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (std::f64::consts::TAU * angle).cos();
    (50.0 * 4f64.powf(normal / 2.326)) as u16
}

/// The gateway has one thread, so that its CPU can be told from the phones'.
fn gateway_thread() -> Result<Handle> {
    let runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(handle)
}

async fn cpu_time(thread: &Handle) -> Result<Duration> {
    let time = thread.spawn(async { clock_gettime(ClockId::ThreadCPUTime) });
    Ok(time.await?.try_into()?)
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let bytes = network::start(args.loss, args.block_udp)?;
    let tls = TestAuthority::new().identity(Peer::gateway(0));
    let (gateway, secret) = (
        Arc::new(Gateway {
            started: Instant::now(),
            closed_at: Mutex::default(),
        }),
        SealingSecret::new(&rand::random()),
    );
    let keys = Vec::from_iter((args.way == Way::Datagram).then(|| secret.public()));

    let thread = gateway_thread()?;
    let endpoint = {
        let _inside = thread.enter();
        let listener = tally_node::bind((network::SERVER, TALLY_PORT).into())?;
        let config = quic::server_config(&tls, args.phones)?;
        let endpoint = quinn::Endpoint::server(config, (network::SERVER, QUIC_PORT).into())?;
        tokio::spawn(quic::serve(endpoint.clone(), gateway.clone()));
        let (tls, other, stop) = (tls.clone(), Default::default(), CancellationToken::new());
        tokio::spawn(
            async move { serve_public(&tls, secret, gateway, other, listener, stop).await },
        );
        endpoint
    };

    // Phones share it, since each takes 3 MB. The gateway still sees an address for each.
    let socket = quinn::Endpoint::client((network::SERVER, 0).into())?;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let phone = |index| {
        let ms = draw_round_trip_ms(&mut random);
        let host = network::address(ms, index);
        let quic = quic::client_config(tls.authority_pem(), Duration::from_millis(ms.into()))?;
        let uses_quic = !matches!(args.way, Way::Datagram | Way::Tcp);
        Ok(Phone {
            gateways: Gateways::new(
                tls.authority_pem(),
                &[format!("{host}:{TALLY_PORT}")],
                &keys,
            )?,
            learned: serde_json::from_value(
                serde_json::json!({ "round_trip_ms": ms, "udp_blocked": args.remembers }),
            )?,
            quic: uses_quic.then_some((socket.clone(), quic, (host, QUIC_PORT).into())),
        })
    };
    let phones = (0..args.phones).map(phone).collect::<Result<Vec<_>>>()?;
    if matches!(args.way, Way::QuicStaleTicket | Way::QuicTicket) {
        pay_all(&phones, args.per_second).await?;
    }
    if args.way == Way::QuicStaleTicket {
        endpoint.set_server_config(Some(quic::server_config(&tls, args.phones)?));
    }

    let before = (bytes.load(Relaxed), cpu_time(&thread).await?);
    let mut waits = pay_all(&phones, args.per_second).await?;
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_millis());
    let bytes = (bytes.load(Relaxed) - before.0) / args.phones as u64;
    let cpu = ((cpu_time(&thread).await? - before.1) / args.phones as u32).as_micros();
    println!(
        "{:?}: p50 {p50} ms, p99 {p99} ms, {bytes} bytes and {cpu} µs of the gateway each",
        args.way
    );
    Ok(())
}
