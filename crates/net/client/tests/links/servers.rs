//! Gateways that follow a script.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tally_api::{
    Answer, Call, CallBody, Cause, MAX_WAIT_MS, Refusal, ReplyBody, Request, Response, datagram,
    pb,
    serve::{CallerId, Handler, Incoming, Responder},
};
use tally_client::{Client, Gateways, Learned};
use tally_node::{
    Peer, serve_public,
    testing::{TestAuthority, loopback_listener},
};
use tally_protocol::{Header, SealingKey, Tag, hpke::SealingSecret, testing::TestNetwork};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::clock;

pub enum Script {
    /// Honest about being behind.
    At(u64),
    /// Answers from these heights in turn, whatever it is asked for.
    Rewinds(Mutex<Vec<u64>>),
    AnswersAfter(Duration),
    /// Stops its whole server, sockets open, until the sender is dropped.
    Freezes(Mutex<mpsc::Receiver<()>>),
    /// Answers with a receipt of this many bytes.
    Pays(usize),
    /// Has room only for calls on a session.
    FloodedByDatagrams,
    /// Keeps every call, and answers none.
    Holds,
}

pub struct Server {
    script: Script,
    /// Each call, and whether it came by datagram.
    pub calls: Mutex<Vec<(Request, bool)>>,
    pub held: Mutex<Vec<Responder>>,
    pub gone: Mutex<Vec<CallerId>>,
    pub directory: Mutex<Vec<pb::Gateway>>,
    /// The serial that its replies name.
    pub charter: Mutex<u32>,
    pub condition: Mutex<datagram::Condition>,
}

impl Server {
    pub fn new(script: Script) -> Arc<Self> {
        Arc::new(Self {
            script,
            calls: Mutex::default(),
            held: Mutex::default(),
            gone: Mutex::default(),
            directory: Mutex::default(),
            charter: Mutex::default(),
            condition: Mutex::default(),
        })
    }

    pub fn by_datagram(&self) -> Vec<bool> {
        self.calls.lock().iter().map(|call| call.1).collect()
    }
}

pub fn tip(height: u64) -> Response {
    let network = TestNetwork::default();
    let header = Header {
        height,
        ..network.genesis.header()
    };
    let answer = Answer::Header(network.sign(header));
    Response::new(height, answer)
}

pub fn receipt(bytes: usize) -> ReplyBody {
    ReplyBody::Outcome(pb::OutcomeResponse {
        outcome: Some(pb::outcome_response::Outcome::Committed(
            vec![7; bytes].into(),
        )),
        ..Default::default()
    })
}

pub fn payment(witness_bytes: usize) -> CallBody {
    CallBody::Prove(pb::ProveRequest {
        sealed_witness: vec![5; witness_bytes].into(),
        ..Default::default()
    })
}

pub fn subscription() -> Request {
    let call = Call::Notes {
        tag: Tag(Default::default()),
        from_position: 0,
        limit: 1,
        wait_ms: MAX_WAIT_MS,
    };
    call.at_least(0)
}

impl Handler for Server {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        for Incoming { request, responder } in calls {
            let min_height = request.min_height;
            self.calls
                .lock()
                .push((request, responder.connection().is_datagram()));
            match &self.script {
                Script::At(height) if *height < min_height => {
                    responder.refuse(Refusal::new(Cause::Behind, "behind"));
                }
                Script::At(height) => responder.respond(Ok(tip(*height))),
                Script::Rewinds(heights) => responder.respond(Ok(Response {
                    height: min_height,
                    ..tip(heights.lock().remove(0))
                })),
                &Script::AnswersAfter(wait) => drop(tokio::spawn(async move {
                    tokio::time::sleep(wait).await;
                    responder.respond(Ok(tip(1)));
                })),
                Script::Freezes(thaw) => _ = thaw.lock().recv(),
                Script::Pays(bytes) => responder.reply(receipt(*bytes)),
                Script::FloodedByDatagrams if responder.connection().is_datagram() => {
                    responder.refuse(Refusal::new(Cause::Overloaded, "flooded"));
                }
                Script::FloodedByDatagrams => responder.reply(receipt(9)),
                Script::Holds => self.held.lock().push(responder),
            }
        }
    }

    fn charter(&self) -> u32 {
        *self.charter.lock()
    }

    fn condition(&self) -> datagram::Condition {
        *self.condition.lock()
    }

    fn gateways(&self) -> Vec<pb::Gateway> {
        self.directory.lock().clone()
    }

    fn gone(self: &Arc<Self>, callers: Vec<CallerId>) {
        self.gone.lock().extend(callers);
    }
}

pub struct Network {
    pub authority: String,
    pub addresses: Vec<String>,
    pub keys: Vec<SealingKey>,
    pub servers: Vec<Arc<Server>>,
    _stop: DropGuard,
}

impl Network {
    /// The servers share the test's thread and its clock, but for one that is to freeze.
    pub async fn serve(scripts: impl IntoIterator<Item = Script>) -> Self {
        clock::run_in_step();
        let (tls, stop) = (
            TestAuthority::new().identity(Peer::gateway(0)),
            CancellationToken::new(),
        );
        let mut network = Self {
            authority: tls.authority_pem().to_owned(),
            addresses: Vec::new(),
            keys: Vec::new(),
            servers: Vec::new(),
            _stop: stop.clone().drop_guard(),
        };
        for script in scripts {
            let (listener, address) = loopback_listener();
            let (listener, secret) = (
                listener.into_std().unwrap(),
                SealingSecret::new(&rand::random()),
            );
            let freezes = matches!(script, Script::Freezes(_));
            let server = Server::new(script);
            network.addresses.push(address);
            network.keys.push(secret.public());
            network.servers.push(server.clone());
            let (tls, stop) = (tls.clone(), stop.clone());
            let serving = async move {
                serve_public(
                    &tls,
                    secret,
                    server,
                    Default::default(),
                    listener.try_into().unwrap(),
                    stop,
                )
                .await
                .unwrap()
            };
            if freezes {
                serve_on_a_thread(serving);
            } else {
                tokio::spawn(serving);
            }
        }
        // Once a server has shaken hands, it listens for datagrams too, and soon answers them.
        network.back_end().await;
        tokio::time::sleep(datagram::MAX_LEAD).await;
        network
    }

    pub async fn back_end(&self) -> Client {
        let client = Client::to_gateways(&self.authority, &self.addresses).unwrap();
        for link in client.links() {
            link.wait_until_up().await;
        }
        client
    }

    /// A phone that reaches the servers at `addresses`, and tries the first one first.
    pub fn phone(&self, addresses: &[String], round_trip_ms: Option<u32>) -> Client {
        let gateways = Gateways::new(&self.authority, addresses, &self.keys).unwrap();
        let any = Client::phone(&gateways, Learned::default());
        let seed = (0..).find(|&seed| any.first_choice(seed) == 0);
        let learned = serde_json::json!({ "seed": seed, "round_trip_ms": round_trip_ms });
        Client::phone(&gateways, serde_json::from_value(learned).unwrap())
    }
}

pub fn serve_on_a_thread(serving: impl Future + Send + 'static) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    std::thread::spawn(|| drop(runtime.unwrap().block_on(serving)));
}

pub async fn send(client: &Client, body: CallBody) -> ReplyBody {
    let (sender, reply) = tokio::sync::oneshot::channel();
    client.send(body, |body| _ = sender.send(body));
    reply.await.unwrap()
}

pub async fn eventually(what: &str, is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let waited = tokio::time::timeout(Duration::from_secs(60), wait).await;
    waited.unwrap_or_else(|_| panic!("never came about: {what}"));
}
