//! What a gateway answers by itself, without asking a replica.

use std::sync::Arc;

use futures::{future::join_all, stream};
use tally_api::{
    Answer, Call, Response,
    serve::{Handler, Incoming},
};
use tally_node::{InternalServer, Peer, Role};
use tally_protocol::CheckedHeader;
use tokio_util::sync::CancellationToken;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

use crate::harness::{Network, eventually};

#[tokio::test]
async fn a_gateway_that_is_behind_its_caller_never_answers_from_its_own_tip() {
    let network = Network::start().await;
    let gateway = network.gateway(0);
    // A bare link checks nothing, so what it returns is what the gateway said.
    let link = &gateway.links()[0];
    let assert_not_older = async |call: Call, seen: u64| match link.call(call.at_least(seen)).await
    {
        Ok(response) => assert!(response.height >= seen, "{response:?} is before {seen}"),
        Err(refusal) => assert!(refusal.cause().is_temporary(), "{refusal}"),
    };
    for ahead in [1, 2, 9, 1000] {
        link.wait_until_up().await;
        let payment = (network.account()).payment(&network.tip().await, &network.account(), 1);
        let seen = network.tip().await.height + ahead;
        let calls = [Call::TIP, Call::Genesis, network.submit(&payment.intent)];
        join_all(calls.map(|call| assert_not_older(call, seen))).await;
    }
    network.finish().await;
}

#[tokio::test]
async fn standard_tools_can_list_the_api_and_see_whether_a_gateway_is_of_use() {
    let network = Network::start().await;
    let file = network.client_file();
    let channel =
        tally_client::channel::public_channel(&file.authority_pem, &file.gateways[0]).unwrap();
    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut reflection = ServerReflectionClient::new(channel.clone());
    let answers = reflection.server_reflection_info(stream::iter([request]));
    let answer = answers.await.unwrap().into_inner().message().await;
    let answer = answer.unwrap().unwrap().message_response;
    let Some(MessageResponse::ListServicesResponse(list)) = answer else {
        panic!("no list of services: {answer:?}");
    };
    let lists = |name| list.service.iter().any(|service| service.name == name);
    assert!(lists("tally.v1.Tally") && !lists("tally.v1.Replica"));

    let health_becomes = async |wanted: ServingStatus| {
        let check = async || {
            let service = "tally.v1.Tally".to_owned();
            let mut health = HealthClient::new(channel.clone());
            let answer = health.check(HealthCheckRequest { service }).await.ok()?;
            (answer.into_inner().status() == wanted).then_some(())
        };
        eventually(&format!("the gateway is {wanted:?}"), check).await;
    };
    health_becomes(ServingStatus::Serving).await;
    let majority = [0, 1].map(Peer::replica);
    majority.iter().for_each(|it| network.pause(*it).unwrap());
    health_becomes(ServingStatus::NotServing).await;
    majority.iter().for_each(|it| network.resume(*it).unwrap());
    health_becomes(ServingStatus::Serving).await;
    network.finish().await;
}

#[tokio::test]
async fn a_gateway_warns_exactly_when_its_machine_caps_its_receive_buffer() {
    let network = Network::start().await;
    let cap = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap();
    let is_capped = cap.trim().parse::<usize>().unwrap() < 4 << 20;
    let log = std::fs::read_to_string(network.log_path(Peer::gateway(0))).unwrap();
    assert_eq!(log.contains("set net.core.rmem_max to 4194304"), is_capped);
    network.finish().await;
}

/// As one of release 0.6.0 is to a new gateway: it answers probes, and does not know `Watch`.
struct OlderReplica(CheckedHeader);

impl Handler for OlderReplica {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        for Incoming { responder, .. } in calls {
            let tip = Answer::Header(self.0.signed().clone());
            responder.respond(Ok(Response::new(self.0.height, tip)));
        }
    }
}

#[tokio::test]
async fn a_gateway_that_is_upgraded_before_the_replicas_says_so_until_they_are() {
    let network = Network::start().await;
    let (gateway, replicas) = (Peer::gateway(0), network.nodes_of(Role::Replica));
    let (older, stop) = (
        Arc::new(OlderReplica(network.tip().await)),
        CancellationToken::new(),
    );
    network.kill(gateway);
    let servers = Vec::from_iter(replicas.iter().map(|replica| {
        network.kill(*replica);
        let folder = network.folder(*replica).unwrap();
        let server = InternalServer::new(&folder.tls).calls(older.clone(), &[Role::Gateway]);
        tokio::spawn(server.serve(folder.bind().unwrap(), stop.clone()))
    }));
    network.start(gateway).unwrap();
    let alarm = async || network.status(gateway).await.ok()?.alarm;
    let said = eventually("the gateway raises an alarm", alarm).await;
    assert!(said.contains("upgrade the replicas"), "{said}");

    stop.cancel();
    join_all(servers).await;
    replicas.iter().for_each(|it| network.start(*it).unwrap());
    network.wait_ready(&network.nodes()).await.unwrap();
    assert_eq!(alarm().await, None);
    network.finish().await;
}
