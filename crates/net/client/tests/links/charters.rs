//! Whom a wallet trusts as the network's charter changes.

use rustls::{
    client::danger::ServerCertVerifier,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
};
use tally_api::{Answer, Call, Cause, Refusal, Response};
use tally_client::{Client, Gateways, Trust};
use tally_node::{
    Certificate, CertificateAuthority, ClientFile, Peer, serve_public,
    testing::{TestAuthority, loopback_listener},
};
use tally_protocol::{
    Attestation, Charter, Directive, Header, ListedGateway, SignedHeader,
    hpke::SealingSecret,
    testing::{TestNetwork, key},
};
use tokio::sync::oneshot;

use crate::{
    clock,
    servers::{Network, Script, Server, eventually, tip},
};

fn amend(network: &TestNetwork, change: impl FnOnce(&mut Charter)) {
    let (keyring, mut charter) = (
        &network.keyring(),
        Charter::clone(&network.keyring().keys()),
    );
    charter.serial += 1;
    change(&mut charter);
    let signed = Directive::Charter(charter.into()).sign(&keyring.network(), &network.authority);
    assert!(keyring.adopt(&signed.to_charter().unwrap()).unwrap());
}

#[test]
fn a_charter_dated_1970_locks_no_wallet_out() {
    let (network, authority) = (TestNetwork::default(), TestAuthority::new());
    let trust = Trust::of_wallet(authority.certificate_pem()).unwrap();
    trust.follow(&network.keyring());
    amend(&network, |it| it.time_ms = 1000);

    let shown = authority.identity(Peer::gateway(0)).certificate();
    let shown = CertificateDer::from_pem_slice(shown.pem.as_bytes()).unwrap();
    let name = "gateway-0.tally.internal".try_into().unwrap();
    (trust.verify_server_cert(&shown, &[], &name, &[], UnixTime::now())).unwrap();
}

#[tokio::test]
async fn calls_under_way_outlive_the_authority_of_their_session() {
    clock::run_in_step();
    let (network, [old, new]) = (
        TestNetwork::default(),
        [(); 2].map(|()| TestAuthority::new()),
    );
    let (tls, server) = (old.identity(Peer::gateway(0)), Server::new(Script::Holds));
    let (listener, address) = loopback_listener();
    let (shown, handler) = (tls.clone(), server.clone());
    tokio::spawn(async move {
        let (secret, routes, stop) = (
            SealingSecret::new(&[1; 32]),
            Default::default(),
            Default::default(),
        );
        serve_public(&shown, secret, handler, routes, listener, stop).await
    });
    let client = Client::to_network(&ClientFile {
        version: 1,
        keyring: network.keyring(),
        authority_pem: old.certificate_pem().into(),
        gateways: vec![address],
        gateway_keys: Vec::new(),
    });
    let client = client.unwrap();
    let call = tokio::spawn(async move { client.call(Call::TIP.at_least(0)).await });
    eventually("the call came", || !server.held.lock().is_empty()).await;

    let renewed = new.identity(Peer::gateway(0)).certificate();
    tls.renew(Certificate::from_pem(&renewed.pem, &renewed.key_pem).unwrap())
        .unwrap();
    let authority = CertificateAuthority::der_of(new.certificate_pem()).unwrap();
    amend(&network, |it| it.tls_authorities = vec![authority]);

    // What comes on the old session is not believed.
    server.held.lock().pop().unwrap().respond(Ok(tip(1)));
    eventually("it came again", || {
        call.is_finished() || !server.held.lock().is_empty()
    })
    .await;
    server
        .held
        .lock()
        .drain(..)
        .for_each(|it| it.respond(Ok(tip(2))));
    assert_eq!(call.await.unwrap().unwrap().height, 2);
}

/// Relays a header that only a new charter accepts, from a replica whose replies name `serial`.
/// Gives the refusal, or whether the relaying side's charter then accepts the header.
async fn relay_a_new_header(serial: u32, tells_its_charter: bool) -> Result<bool, Cause> {
    let ([ours, theirs], keys) = ([(); 2].map(|()| TestNetwork::default()), [20, 21].map(key));
    amend(&theirs, |charter| {
        let mut replicas = charter.replicas.clone();
        for (member, key) in replicas.iter_mut().zip(&keys) {
            member.key = charter.add_key(key.public()).unwrap();
        }
        charter.set_replicas(replicas);
    });
    let header = Header {
        height: 1,
        ..theirs.keyring().header()
    };
    let attest = |(key, number)| Attestation::new(number, key, &header.hash());
    let signed = SignedHeader {
        attestations: keys.iter().zip(3..).map(attest).collect(),
        header,
    };
    signed.clone().check(&theirs.keyring()).unwrap();

    let network = Network::serve([Script::Holds]).await;
    let replica = &network.servers[0];
    *replica.charter.lock() = serial;
    let client = Client::to_network(&ClientFile {
        version: 1,
        keyring: ours.keyring(),
        authority_pem: network.authority.clone(),
        gateways: network.addresses.clone(),
        gateway_keys: Vec::new(),
    });
    let (client, (sender, relayed)) = (client.unwrap(), oneshot::channel());
    let link = &client.links()[0];
    link.wait_until_up().await;
    link.relay(Call::TIP.at_least(0).into(), |it| _ = sender.send(it));
    eventually("the reply is passed on", || {
        if let Some(held) = replica.held.lock().pop() {
            let answer = match replica.calls.lock().last().unwrap().0.call {
                Call::Genesis if tells_its_charter => Ok(Answer::Genesis(theirs.keyring())),
                Call::Genesis => Err(Refusal::new(Cause::Behind, "it has stopped serving")),
                _ => Ok(Answer::Header(signed.clone())),
            };
            held.respond(answer.map(|answer| Response::new(1, answer)));
        }
        !relayed.is_empty()
    })
    .await;
    let reply = relayed.await.unwrap().into_response();
    reply.map_err(|it| it.cause())?;
    Ok(signed.check(&ours.keyring()).is_ok())
}

#[tokio::test]
async fn a_reply_is_passed_on_with_the_charter_that_it_names() {
    assert_eq!(relay_a_new_header(1, true).await, Ok(true));
}

#[tokio::test]
async fn a_reply_is_not_passed_on_if_its_charter_cannot_be_had() {
    assert_eq!(relay_a_new_header(1, false).await, Err(Cause::Unavailable));
}

#[tokio::test]
async fn a_phone_stores_the_charter_that_changes_its_gateways() {
    let network = TestNetwork::default();
    let gateways = Gateways::of(&ClientFile {
        version: 1,
        keyring: network.keyring(),
        authority_pem: TestAuthority::new().certificate_pem().into(),
        gateways: vec!["127.0.0.1:1".into()],
        gateway_keys: Vec::new(),
    });
    let phone = Client::phone(&gateways.unwrap(), Default::default());
    phone.take_learned();

    let added = ListedGateway {
        address: "127.0.0.1:2".into(),
        datagram_key: None,
    };
    amend(&network, |it| it.added_gateways.push(added));
    let learned = phone.take_learned().expect("it has news");
    assert_eq!(learned.charter(), network.keyring().charter().as_ref());
    assert_eq!(phone.links().len(), 2);
    assert!(phone.take_learned().is_none());
}
