//! Moving between servers.

use std::{sync::mpsc, time::Duration};

use tally_api::{
    Call, Cause, Refusal,
    pb::{GetAccountRequest, GetHeaderRequest, tally_client::TallyClient},
};
use tally_client::{CheckedReader, Client, ReadError, channel::public_channel};
use tally_protocol::testing::TestNetwork;

use crate::servers::{Network, Script, eventually, payment, receipt, send, subscription};

async fn connect(scripts: impl IntoIterator<Item = Script>) -> (Client, Network) {
    let network = Network::serve(scripts).await;
    (network.back_end().await, network)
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
    let (client, _network) = connect([Script::At(3), Script::At(9)]).await;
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
    let (client, _network) = connect([Script::Freezes(frozen.into()), Script::At(9)]).await;
    assert_eq!(height_starting_at_first(&client, 0).await, Ok(9));
    assert!(!client.links()[0].is_up());
}

#[tokio::test]
async fn a_long_poll_alone_moves_past_a_server_that_goes_silent() {
    let (_thaw, frozen) = mpsc::channel();
    let (client, _network) = connect([Script::Freezes(frozen.into()), Script::At(9)]).await;
    let (sender, reply) = tokio::sync::oneshot::channel();
    client.send_from(0, subscription().into(), |body| _ = sender.send(body));
    assert_eq!(reply.await.unwrap().into_response().unwrap().height, 9);
}

#[tokio::test]
async fn a_slow_answer_from_a_live_server_is_waited_for() {
    let (client, _network) =
        connect([Script::AnswersAfter(Duration::from_secs(3)), Script::At(9)]).await;
    assert_eq!(height_starting_at_first(&client, 0).await, Ok(1));
}

#[tokio::test]
async fn a_phone_leaves_a_frozen_gateway_and_stays_away() {
    let (_thaw, frozen) = mpsc::channel();
    let network = Network::serve([Script::Freezes(frozen.into()), Script::Pays(9)]).await;
    let phone = network.phone(&network.addresses, None);
    for _ in 0..2 {
        assert_eq!(send(&phone, payment(500)).await, receipt(9));
    }
    assert_eq!(phone.links()[0].calls_in_flight(), 0);
}

#[tokio::test]
async fn a_payment_that_a_live_gateway_sits_on_is_copied_to_another_and_then_withdrawn() {
    let network = Network::serve([Script::Holds, Script::Pays(9)]).await;
    let client = network.back_end().await;
    let (sender, reply) = tokio::sync::oneshot::channel();
    client.send_from(0, payment(500), |body| _ = sender.send(body));
    assert_eq!(reply.await.unwrap(), receipt(9));
    eventually("the first copy is cancelled", || {
        network.servers[0].gone.lock().len() == 1
    })
    .await;
}

#[tokio::test]
async fn reads_follow_payments_away_from_a_live_gateway_that_sits_on_both() {
    let network = Network::serve([Script::Holds, Script::Pays(9)]).await;
    let client = network.back_end().await;
    let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
    for call in [Call::TIP.at_least(0).into(), payment(500)] {
        let sender = sender.clone();
        client.send_from(0, call, move |body| _ = sender.send(body));
    }
    eventually("both are answered", || replies.len() == 2).await;
    assert_eq!(replies.recv().await, Some(receipt(9)));
}

#[tokio::test]
async fn a_call_on_one_link_fails_when_its_server_goes_silent_and_works_once_it_is_back() {
    let (thaw, frozen) = mpsc::channel();
    let (client, network) = connect([Script::Freezes(frozen.into())]).await;
    let link = &client.links()[0];
    let silent = link.call(Call::TIP.at_least(0)).await.unwrap_err();
    assert!(silent.cause() == Cause::Unavailable && silent.message.contains("silent"));
    drop(thaw);
    link.wait_until_up().await;
    _ = link.call(Call::TIP.at_least(0)).await;
    assert_eq!(network.servers[0].calls.lock().len(), 2);
}

#[tokio::test]
async fn with_no_server_listening_a_call_is_refused_with_the_cause_and_a_time() {
    let network = Network::serve([Script::At(1)]).await;
    // Bound, so that nothing else can take the port, but not listening.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let addresses = [closed.local_addr().unwrap().to_string()];
    let gateways = tally_client::Gateways::new(&network.authority, &addresses, &[]).unwrap();
    let back_end = Client::to_gateways(&network.authority, &addresses).unwrap();
    for client in [Client::phone(&gateways, Default::default()), back_end] {
        for _ in 0..2 {
            let refusal = client.call(Call::TIP.at_least(0)).await.unwrap_err();
            assert_eq!(refusal.cause(), Cause::Unavailable);
            assert!(
                refusal
                    .message
                    .starts_with("no server can be reached: Connection refused"),
                "{refusal}"
            );
            assert!(refusal.retry_after() > Duration::ZERO);
        }
    }
}

#[tokio::test]
async fn however_long_its_gateways_are_down_a_client_holds_no_caller_off_for_long() {
    let network = Network::serve([Script::At(1)]).await;
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let addresses = [closed.local_addr().unwrap().to_string()];
    let gateways = tally_client::Gateways::new(&network.authority, &addresses, &[]).unwrap();
    let back_end = Client::to_gateways(&network.authority, &addresses).unwrap();
    for client in [Client::phone(&gateways, Default::default()), back_end] {
        for _ in 0..10 {
            let refusal = client.call(Call::TIP.at_least(0)).await.unwrap_err();
            assert!(refusal.retry_after() <= Duration::from_millis(500));
            tokio::time::sleep(refusal.retry_after()).await;
        }
    }
}

#[tokio::test]
async fn a_reader_is_never_shown_an_older_tip() {
    let (client, _network) = connect([Script::Rewinds(vec![9, 8].into())]).await;
    let reader = CheckedReader::new(client, TestNetwork::default().keyring());
    assert_eq!(reader.tip().await.unwrap().height, 9);
    assert_eq!(reader.tip().await, Err(ReadError::WrongBlock));
}

#[tokio::test]
async fn a_unary_refusal_has_a_standard_code_and_a_retry_hint() {
    let network = Network::serve([Script::At(3)]).await;
    let mut client =
        TallyClient::new(public_channel(&network.authority, &network.addresses[0]).unwrap());
    let behind = client
        .get_header(GetHeaderRequest {
            min_height: 4,
            ..GetHeaderRequest::default()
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

/// Calls that pile up behind a frozen server are no sign of a slow upload.
#[tokio::test]
async fn a_busy_link_finds_a_frozen_server_as_soon_as_a_quiet_one() {
    let (_thaw, frozen) = mpsc::channel();
    let network = Network::serve([Script::Freezes(frozen.into())]).await;
    let (quiet, busy) = (network.back_end().await, network.back_end().await);
    quiet.send(payment(1000), drop);
    eventually("it freezes", || network.servers[0].calls.lock().len() == 1).await;
    let start = tokio::time::Instant::now();
    let mut found = [None; 2];
    while found.contains(&None) {
        busy.send(payment(1000), drop);
        tokio::time::sleep(Duration::from_millis(10)).await;
        for (found, client) in found.iter_mut().zip([&quiet, &busy]) {
            *found = found.or((!client.is_up()).then(|| start.elapsed()));
        }
    }
    let [quiet, busy] = found.map(Option::unwrap);
    assert!(busy < quiet + Duration::from_secs(2), "{quiet:?}, {busy:?}");
}
