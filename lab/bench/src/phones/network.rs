//! A phone's network: real sockets, with half its round trip added to everything each way.

use std::{io, time::Duration};

use anyhow::Result;
use hyper_util::rt::TokioIo;
use tally_client::{Client, Patience, channel::public_endpoint};
use tally_node::ClientFile;
use tokio::{
    io::{DuplexStream, duplex, split},
    net::TcpStream,
    time::sleep,
};

use crate::delay::carry;

const BUFFER_BYTES: usize = 64 << 10;

/// The client that a wallet makes when it opens.
pub(super) fn client(network: &ClientFile, one_way: Duration) -> Result<Client> {
    let channel = |address: &String| {
        let endpoint = public_endpoint(&network.authority_pem, address)?;
        let address = address.clone();
        let connector = tower::service_fn(move |_| {
            let address = address.clone();
            async move { connect(&address, one_way).await.map(TokioIo::new) }
        });
        Ok(endpoint.connect_with_connector_lazy(connector))
    };
    let channels = network.gateways.iter().map(channel);
    Client::new(channels.collect::<Result<_>>()?, Patience::WALLET)
}

async fn connect(address: &str, one_way: Duration) -> io::Result<DuplexStream> {
    sleep(one_way).await;
    let socket = TcpStream::connect(address).await;
    sleep(one_way).await;
    let (mut socket, (near, far)) = (socket?, duplex(BUFFER_BYTES));
    socket.set_nodelay(true)?;
    tokio::spawn(async move {
        let ((from_phone, to_phone), (from_gateway, to_gateway)) = (split(far), socket.split());
        tokio::select! {
            _ = carry(from_phone, to_gateway, one_way) => {}
            _ = carry(from_gateway, to_phone, one_way) => {}
        }
    });
    Ok(near)
}
