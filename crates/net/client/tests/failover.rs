//! The client and the serving shell, over real TLS, against scripted servers.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use tally_api::{
    Answer, Call, CallBody, Cause, MAX_WAIT_MS, Refusal, Request, Response,
    pb::{GetAccountRequest, GetHeaderRequest, tally_client::TallyClient},
    serve::{Handler, Responder, service},
};
use tally_client::channel::public_channel;
use tally_client::{CheckedReader, Client, Patience, ReadError};
use tally_node::{Peer, serve_public, testing::TestAuthority};
use tally_protocol::{Header, Tag, testing::TestNetwork};
use tokio_util::sync::CancellationToken;

enum Script {
    /// Honest about being behind.
    At(u64),
    /// Answers from these heights in turn, whatever it is asked for.
    Rewinds(Mutex<Vec<u64>>),
    AnswersAfter(Duration),
    /// Stops its whole server, sockets open, until the test ends.
    Freezes(Mutex<mpsc::Receiver<()>>),
}

fn tip(height: u64) -> Response {
    let network = TestNetwork::default();
    Response {
        height,
        answer: Answer::Header(network.sign(Header {
            height,
            ..network.genesis.header()
        })),
    }
}

impl Handler for Script {
    fn handle(self: &Arc<Self>, _: Option<SocketAddr>, call: CallBody, responder: Responder) {
        let min_height = match Request::try_from(call) {
            Ok(request) => request.min_height,
            Err(error) => return responder.refuse(error),
        };
        match &**self {
            Self::At(height) if *height < min_height => {
                responder.refuse(Refusal::new(Cause::Behind, "behind"))
            }
            Self::At(height) => responder.respond(Ok(tip(*height))),
            Self::Rewinds(heights) => {
                responder.respond(Ok(Response {
                    height: min_height,
                    ..tip(heights.lock().unwrap().remove(0))
                }));
            }
            &Self::AnswersAfter(wait) => drop(tokio::spawn(async move {
                tokio::time::sleep(wait).await;
                responder.respond(Ok(tip(1)));
            })),
            Self::Freezes(thaw) => _ = thaw.lock().unwrap().recv(),
        }
    }
}

/// Each server has a thread of its own. Returns the authority's certificate and their addresses.
fn serve(scripts: impl IntoIterator<Item = Script>) -> (String, Vec<String>) {
    let tls = TestAuthority::new().identity(Peer::gateway(0));
    let start = |script| {
        let (tls, listener) = (
            tls.clone(),
            std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let address = listener.local_addr().unwrap().to_string();
        listener.set_nonblocking(true).unwrap();
        let routes = tonic::service::Routes::new(service(Arc::new(script)));
        let serving = async move {
            serve_public(
                &tls,
                routes,
                listener.try_into().unwrap(),
                CancellationToken::new(),
            )
            .await
        };
        std::thread::spawn(|| {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap()
                .block_on(serving)
        });
        address
    };
    (
        tls.authority_pem().to_owned(),
        scripts.into_iter().map(start).collect(),
    )
}

async fn connect(scripts: impl IntoIterator<Item = Script>) -> Client {
    let (authority, addresses) = serve(scripts);
    let client = Client::to_gateways(&authority, &addresses).unwrap();
    for link in client.links() {
        link.wait_until_up().await;
    }
    client
}

async fn height_starting_at_first(client: &Client, min_height: u64) -> Result<u64, Cause> {
    let (sender, reply) = tokio::sync::oneshot::channel();
    client.send_from(0, Call::TIP.at_least(min_height).into(), |body| {
        _ = sender.send(body)
    });
    reply
        .await
        .unwrap()
        .into_response()
        .map(|response| response.height)
        .map_err(|refusal| refusal.cause())
}

#[tokio::test]
async fn a_call_moves_past_a_server_that_is_behind() {
    let client = connect([Script::At(3), Script::At(9)]).await;
    assert_eq!(height_starting_at_first(&client, 3).await, Ok(3));
    assert_eq!(height_starting_at_first(&client, 5).await, Ok(9));
    assert_eq!(
        height_starting_at_first(&client, 10).await,
        Err(Cause::Behind)
    );
}

#[tokio::test]
async fn a_call_moves_past_a_server_that_goes_silent() {
    let (_thaw, frozen) = mpsc::channel();
    let client = connect([Script::Freezes(frozen.into()), Script::At(9)]).await;
    assert_eq!(height_starting_at_first(&client, 0).await, Ok(9));
    assert!(!client.links()[0].is_up());
}

#[tokio::test]
async fn a_long_poll_alone_moves_past_a_server_that_goes_silent() {
    let (_thaw, frozen) = mpsc::channel();
    let client = connect([Script::Freezes(frozen.into()), Script::At(9)]).await;
    let poll = Call::Notes {
        tag: Tag(Default::default()),
        from_position: 0,
        limit: 1,
        wait_ms: MAX_WAIT_MS,
    };
    let (sender, reply) = tokio::sync::oneshot::channel();
    client.send_from(0, poll.at_least(0).into(), |body| _ = sender.send(body));
    assert_eq!(reply.await.unwrap().into_response().unwrap().height, 9);
}

#[tokio::test]
async fn a_slow_answer_from_a_live_server_is_waited_for() {
    let client = connect([Script::AnswersAfter(Duration::from_secs(3)), Script::At(9)]).await;
    assert_eq!(height_starting_at_first(&client, 0).await, Ok(1));
}

#[tokio::test]
async fn calls_past_a_servers_limit_wait_their_turn_and_then_move_to_the_next_server() {
    const LIMIT: u32 = 4;
    let (authority, addresses) = serve([Script::At(3), Script::At(9)]);
    let channel = |address: &String| public_channel(&authority, address).unwrap();
    let patience = Patience {
        calls_per_second: Some(LIMIT),
        ..Patience::WALLET
    };
    let client = Client::new(addresses.iter().map(channel).collect(), patience).unwrap();
    for link in client.links() {
        link.wait_until_up().await;
    }
    let start = Instant::now();
    let calls = (0..10 * LIMIT).map(|_| height_starting_at_first(&client, 0));
    let answers = futures::future::join_all(calls).await;

    // Each link takes a burst of half a second, and holds two seconds more.
    let taken = LIMIT as usize * 5 / 2;
    assert!(answers[..taken].iter().all(|answer| *answer == Ok(3)));
    assert!(answers.contains(&Ok(9)) && answers.contains(&Err(Cause::Unavailable)));
    assert!(start.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_reader_is_never_shown_an_older_tip() {
    let client = connect([Script::Rewinds(vec![9, 8].into())]).await;
    let reader = CheckedReader::new(client, TestNetwork::default().genesis);
    assert_eq!(reader.tip().await.unwrap().height, 9);
    assert_eq!(reader.tip().await, Err(ReadError::WrongBlock));
}

#[tokio::test]
async fn a_unary_refusal_has_a_standard_code_and_a_retry_hint() {
    let (authority, addresses) = serve([Script::At(3)]);
    let mut client = TallyClient::new(public_channel(&authority, &addresses[0]).unwrap());
    let behind = client
        .get_header(GetHeaderRequest {
            min_height: 4,
            block: None,
        })
        .await
        .unwrap_err();
    assert_eq!(behind.code(), tonic::Code::Unavailable);
    assert_eq!(
        behind.metadata().get("grpc-retry-pushback-ms").unwrap(),
        "200"
    );
    assert_eq!(Refusal::from(behind).cause(), Cause::Behind);
    let short = client
        .get_account(GetAccountRequest {
            min_height: 0,
            account: vec![1; 31].into(),
        })
        .await
        .unwrap_err();
    assert_eq!(short.code(), tonic::Code::InvalidArgument);
    assert!(short.message().contains("account id"));
}
