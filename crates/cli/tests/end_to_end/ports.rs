//! Who may call what on the ports between servers.

use tally_api::pb::{OrderRequest, replica_client::ReplicaClient};
use tally_dispatch::{dial::Dialer, frames::exchange};
use tally_node::{Peer, Role, Tls};
use tally_pool_link::wire::{self, from_gateway, from_prover, to_gateway, to_prover};
use tally_protocol::encode;
use tokio::sync::mpsc::unbounded_channel;
use tonic::{
    Code, Request,
    client::Grpc,
    transport::{Certificate, Channel, ClientTlsConfig},
};
use tonic_prost::ProstCodec;

use crate::harness::{Network, eventually};

const SERVICES: [(Role, &str, &[Role]); 9] = [
    (
        Role::Replica,
        "tally.replication.v1.Replication",
        &[Role::Replica],
    ),
    (
        Role::Replica,
        "tally.v1.Replica",
        &[
            Role::Gateway,
            Role::Dispatcher,
            Role::Operator,
            Role::Replica,
            Role::Officer,
            Role::Mirror,
        ],
    ),
    (
        Role::Replica,
        "tally.v1.Authority",
        &[Role::Operator, Role::Officer, Role::Monitor],
    ),
    (
        Role::Replica,
        "tally.peer.v1.Blocks",
        &[Role::Replica, Role::Mirror],
    ),
    (Role::Replica, "tally.peer.v1.Mirroring", &[Role::Mirror]),
    (
        Role::Mirror,
        "tally.v1.Replica",
        &[Role::Gateway, Role::Operator],
    ),
    (
        Role::Mirror,
        "tally.v1.Tally",
        &[Role::Gateway, Role::Operator],
    ),
    (
        Role::Replica,
        "tally.v1.Tally",
        &[Role::Gateway, Role::Dispatcher, Role::Operator],
    ),
    (
        Role::Dispatcher,
        "tally.pool.v1.Admin",
        &[Role::Scaler, Role::Operator],
    ),
];

/// Only a caller that gets past the guard learns that the service lacks this method.
async fn admitted(channel: Channel, service: &str) -> bool {
    let mut grpc = Grpc::new(channel);
    let path = format!("/{service}/NoSuchMethod").try_into().unwrap();
    let codec = ProstCodec::<(), ()>::default();
    if grpc.ready().await.is_err() {
        return false;
    }
    let status = grpc.unary(Request::new(()), path, codec).await.unwrap_err();
    status.code() == Code::Unimplemented || tally_api::Refusal::from(status).is_unknown_call()
}

#[tokio::test]
async fn every_internal_port_refuses_wrong_roles_and_callers_without_a_certificate() {
    let network = Network::start_with(|shape, _| shape.mirrors = 1).await;
    let operator = network.operator();
    let identities = Role::ALL.map(|role| operator.identity(Peer::new(role, 0)).unwrap());
    for (server_role, service, allowed) in SERVICES {
        for place in operator.layout().of(server_role) {
            let (server, address) = (place.node, place.address().unwrap());
            for tls in &identities {
                let call = async || admitted(tls.channel(server, &address).unwrap(), service).await;
                let role = tls.peer().role;
                if allowed.contains(&role) {
                    eventually(&format!("{role} reaches {service}"), async || {
                        call().await.then_some(())
                    })
                    .await;
                } else {
                    assert!(!call().await, "{server} let a {role} into {service}");
                }
            }

            let anonymous = ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(operator.folder().tls.authority_pem()))
                .domain_name(server.server_name());
            let endpoint = |scheme| Channel::from_shared(format!("{scheme}://{address}")).unwrap();
            for stranger in [
                endpoint("https").tls_config(anonymous).unwrap(),
                endpoint("http"),
            ] {
                assert!(
                    !admitted(stranger.connect_lazy(), service).await,
                    "{server} let a stranger in"
                );
            }
        }
    }
    // A dispatcher may follow the chain, but not add to it.
    let dispatcher = network.folder(Peer::dispatcher(0)).unwrap();
    for channel in dispatcher.replica_channels().unwrap() {
        let status = ReplicaClient::new(channel)
            .order(OrderRequest::default())
            .await
            .unwrap_err();
        assert_eq!(status.code(), Code::PermissionDenied, "{status}");
    }
    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    network.finish().await;
}

/// Whether a dispatcher answers `message` as `is_welcome` expects, before it closes the link.
async fn welcomed<In: prost::Message + Default>(
    tls: &Tls,
    address: &str,
    message: impl prost::Message,
    is_welcome: impl Fn(&In) -> bool,
) -> bool {
    let Ok(stream) = Dialer::new(tls).unwrap().dial(0, address).await else {
        return false;
    };
    let ((sender, mut outbox), mut welcomed) = (unbounded_channel(), false);
    sender.send(message).unwrap();
    let listen = exchange(stream, &mut outbox, |messages: &mut Vec<In>| {
        welcomed = messages.iter().any(&is_welcome);
        anyhow::bail!("the first answer tells")
    });
    // A link of another kind may take the message for one of its own, and have nothing to say.
    _ = tokio::time::timeout(tally_dispatch::frames::SILENCE, listen).await;
    welcomed
}

#[tokio::test]
async fn only_a_gateway_gives_a_dispatcher_jobs_and_only_a_prover_takes_them() {
    let network = Network::start_with(|shape, _| shape.dispatchers = 1).await;
    let operator = network.operator();
    let address = &operator.layout().addresses(Role::Dispatcher)[0];
    let credential = network
        .folder(Peer::prover(0))
        .unwrap()
        .credential()
        .unwrap();
    let try_both = async |role| {
        let tls = operator.identity(Peer::new(role, 0)).unwrap();
        let ping = wire::FromGateway::from(from_gateway::Message::Ping(Default::default()));
        let hello = wire::FromProver::from(from_prover::Message::Hello(wire::Hello {
            release: tally_protocol::RELEASE.into(),
            name: "borrowed".to_owned(),
            slots: 1,
            credential: encode(&credential).into(),
        }));
        let is_status =
            |it: &wire::ToGateway| matches!(it.message, Some(to_gateway::Message::Status(_)));
        let is_echo = |it: &wire::ToProver| matches!(it.message, Some(to_prover::Message::Echo(_)));
        let answers = tokio::join!(
            welcomed(&tls, address, ping, is_status),
            welcomed(&tls, address, hello, is_echo)
        );
        assert_eq!(
            answers,
            (role == Role::Gateway, role == Role::Prover),
            "{role}"
        );
    };
    futures::future::join_all(Role::ALL.map(try_both)).await;
    network.finish().await;
}
