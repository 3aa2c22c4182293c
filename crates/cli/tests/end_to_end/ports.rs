//! Who may call what on the ports between servers.

use tally_api::pb::{OrderRequest, replica_client::ReplicaClient};
use tally_node::{Peer, Role};
use tonic::{
    Code, Request,
    client::Grpc,
    transport::{Certificate, Channel, ClientTlsConfig},
};
use tonic_prost::ProstCodec;

use crate::harness::{Network, eventually};

const SERVICES: [(Role, &str, &[Role]); 7] = [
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
        ],
    ),
    (Role::Replica, "tally.peer.v1.Blocks", &[Role::Replica]),
    (
        Role::Replica,
        "tally.v1.Tally",
        &[Role::Gateway, Role::Dispatcher, Role::Operator],
    ),
    (Role::Dispatcher, "tally.pool.v1.Jobs", &[Role::Gateway]),
    (Role::Dispatcher, "tally.pool.v1.Work", &[Role::Prover]),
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
    grpc.ready().await.is_ok()
        && grpc
            .unary(Request::new(()), path, codec)
            .await
            .unwrap_err()
            .code()
            == Code::Unimplemented
}

#[tokio::test]
async fn every_internal_port_refuses_wrong_roles_and_callers_without_a_certificate() {
    let network = Network::start().await;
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
