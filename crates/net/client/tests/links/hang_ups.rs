//! Callers who hang up, over each kind of connection.

use futures::{SinkExt, StreamExt, channel::mpsc};
use tally_api::{
    Call, CallBody,
    pb::{self, tally_client::TallyClient},
};
use tally_client::channel::public_channel;

use crate::servers::{Network, Script, Server, eventually, subscription};

async fn holding(server: &Server, calls: usize) {
    eventually("the calls arrive", || server.held.lock().len() == calls).await;
}

/// Both ways of learning it agree.
async fn gone(server: &Server, expected: &[bool]) {
    let count = expected.iter().filter(|&&gone| gone).count();
    eventually("the handler is told", || server.gone.lock().len() == count).await;
    for (responder, &expected) in server.held.lock().iter().zip(expected) {
        assert_eq!(server.gone.lock().contains(&responder.caller()), expected);
        assert_eq!(responder.is_gone(), expected);
    }
}

#[tokio::test]
async fn a_handler_learns_of_a_cancelled_call_and_of_a_closed_connection() {
    let network = Network::serve([Script::Holds]).await;
    let (server, client) = (&network.servers[0], network.back_end().await);
    let [_, second, _] = [(); 3].map(|()| client.send(subscription().into(), drop));
    holding(server, 3).await;
    second.cancel();
    gone(server, &[false, true, false]).await;
    drop(client);
    gone(server, &[true; 3]).await;
}

#[tokio::test]
async fn a_handler_learns_of_an_abandoned_unary_call() {
    let network = Network::serve([Script::Holds]).await;
    let channel = public_channel(&network.authority, &network.addresses[0]).unwrap();
    let mut client = TallyClient::new(channel);
    tokio::select! {
        reply = client.get_header(pb::GetHeaderRequest::default()) => panic!("{reply:?}"),
        () = holding(&network.servers[0], 1) => {}
    }
    gone(&network.servers[0], &[true]).await;
}

#[tokio::test]
async fn a_grpc_session_names_its_version_shares_its_connection_and_can_be_abandoned() {
    let network = Network::serve([Script::Holds]).await;
    let server = &network.servers[0];
    let channel = public_channel(&network.authority, &network.addresses[0]).unwrap();
    let mut sessions = Vec::new();
    for version in [None, Some(2)] {
        let (mut calls, stream) = mpsc::unbounded();
        let mut request = tonic::Request::new(stream);
        if let Some(version) = version {
            request
                .metadata_mut()
                .insert("tally-version", version.into());
        }
        let replies = TallyClient::new(channel.clone())
            .session(request)
            .await
            .unwrap();
        calls.send(calls_of([subscription().into()])).await.unwrap();
        sessions.push((calls, replies));
        holding(server, sessions.len()).await;
    }
    let [old, new] = [0, 1].map(|index| {
        let responder = &server.held.lock()[index];
        (responder.version(), responder.connection())
    });
    assert!((old.0, new.0) == (1, 2) && old.1 == new.1);
    sessions.remove(0);
    eventually("the first is gone", || server.held.lock()[0].is_gone()).await;
    assert!(!server.held.lock()[1].is_gone());
}

#[tokio::test]
async fn a_grpc_session_answers_pings_and_repeated_ids_after_its_client_has_finished() {
    let network =
        Network::serve([Script::AnswersAfter(std::time::Duration::from_millis(50))]).await;
    let channel = public_channel(&network.authority, &network.addresses[0]).unwrap();
    let tip = || Call::TIP.at_least(0).into();
    let messages = futures::stream::iter([calls_of([]), calls_of([tip(), tip()])]);
    let replies = TallyClient::new(channel)
        .session(messages)
        .await
        .unwrap()
        .into_inner();
    let counts: Vec<_> = replies.map(|it| it.unwrap().replies.len()).collect().await;
    assert!(
        counts[0] == 0 && counts.iter().sum::<usize>() == 2,
        "{counts:?}"
    );
}

fn calls_of(bodies: impl IntoIterator<Item = CallBody>) -> pb::Calls {
    let call = |body| pb::Call {
        id: 0,
        body: Some(body),
    };
    pb::Calls {
        calls: bodies.into_iter().map(call).collect(),
        ..Default::default()
    }
}
