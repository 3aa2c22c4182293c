//! The rival: each call on a QUIC stream, as early data if the client holds a ticket.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use prost::Message;
use quinn::{
    ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::{
    RootCertStore,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::ServerSessionMemoryCache,
};
use tally_api::{
    CallBody, MAX_MESSAGE_BYTES, ReplyBody, frames, pb,
    serve::{Handler, Incoming, Responder},
};
use tally_client::GATEWAY_NAME;
use tally_node::Tls;
use tokio::sync::oneshot;

/// A new one has forgotten every ticket, as a restarted gateway has.
pub fn server_config(tls: &Tls, phones: usize) -> Result<ServerConfig> {
    let certificate = CertificateDer::from_pem_slice(tls.certificate_pem().as_bytes())?;
    let key = PrivateKeyDer::from_pem_slice(tls.key_pem().as_bytes())?;
    let mut tls = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], key)?;
    tls.max_early_data_size = u32::MAX;
    tls.send_tls13_tickets = 1;
    tls.session_storage = ServerSessionMemoryCache::new(4 * phones);
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    config.transport_config(transport(tally_timing::PHONE_ROUND_TRIP / 2));
    Ok(config)
}

/// It keeps tickets in memory. rustls cannot save them, so a real new process would have none.
pub fn client_config(authority_pem: &str, round_trip: Duration) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
    let mut tls = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.enable_early_data = true;
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    config.transport_config(transport(round_trip));
    Ok(config)
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// Tuned for one small call: no probes for the MTU, and a good first guess of the round trip.
fn transport(round_trip: Duration) -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport.mtu_discovery_config(None).initial_rtt(round_trip);
    transport.into()
}

pub async fn serve<H: Handler>(endpoint: Endpoint, handler: Arc<H>) {
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(answer(incoming, handler.clone()));
    }
}

async fn answer<H: Handler>(incoming: quinn::Incoming, handler: Arc<H>) -> Result<()> {
    let (connection, _) = incoming
        .accept()?
        .into_0rtt()
        .ok()
        .context("a server always can")?;
    loop {
        let (mut output, mut input) = connection.accept_bi().await?;
        let request = frames::decode_call(input.read_to_end(MAX_MESSAGE_BYTES).await?.into())?.1?;
        let (responder, reply) = Responder::channel();
        handler.handle(vec![Incoming { request, responder }]);
        let reply = pb::Reply {
            id: 0,
            body: Some(reply.await?),
        };
        output.write_all(&reply.encode_to_vec()).await?;
        output.finish()?;
    }
}

/// Sends on `shaken` when the handshake is done.
pub async fn call(
    endpoint: Endpoint,
    config: ClientConfig,
    server: SocketAddr,
    body: CallBody,
    shaken: oneshot::Sender<()>,
) -> Result<ReplyBody> {
    let call = pb::Call {
        id: 0,
        body: Some(body),
    }
    .encode_to_vec();
    match endpoint
        .connect_with(config, server, GATEWAY_NAME)?
        .into_0rtt()
    {
        Ok((connection, handshake)) => {
            let handshake = async {
                let was_accepted = handshake.await;
                _ = shaken.send(());
                was_accepted
            };
            match tokio::join!(ask(&connection, &call), handshake) {
                (reply, true) => reply,
                (_, false) => ask(&connection, &call).await,
            }
        }
        Err(connecting) => {
            let connection = connecting.await?;
            _ = shaken.send(());
            ask(&connection, &call).await
        }
    }
}

async fn ask(connection: &Connection, call: &[u8]) -> Result<ReplyBody> {
    let (mut output, mut input) = connection.open_bi().await?;
    output.write_all(call).await?;
    output.finish()?;
    Ok(frames::decode_reply(input.read_to_end(MAX_MESSAGE_BYTES).await?.into())?.1)
}
