//! Whom a wallet trusts as the network's charter changes.

use rustls::{
    client::danger::ServerCertVerifier,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
};
use tally_api::Call;
use tally_client::{Client, Trust};
use tally_node::{
    Certificate, CertificateAuthority, ClientFile, Peer, serve_public,
    testing::{TestAuthority, loopback_listener},
};
use tally_protocol::{Charter, Directive, hpke::SealingSecret, testing::TestNetwork};

use crate::{
    clock,
    servers::{Script, Server, eventually, tip},
};

fn amend(network: &TestNetwork, change: impl FnOnce(&mut Charter)) {
    let (genesis, mut charter) = (&network.genesis, Charter::clone(&network.genesis.keys()));
    charter.serial += 1;
    change(&mut charter);
    let signed = Directive::Charter(charter.into()).sign(&genesis.network(), &network.authority);
    assert!(genesis.adopt(&signed.to_charter().unwrap()).unwrap());
}

#[test]
fn a_charter_dated_1970_locks_no_wallet_out() {
    let (network, authority) = (TestNetwork::default(), TestAuthority::new());
    let trust = Trust::of_wallet(authority.certificate_pem()).unwrap();
    trust.follow(&network.genesis);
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
        genesis: network.genesis.clone(),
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
