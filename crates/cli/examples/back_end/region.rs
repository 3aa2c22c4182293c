//! Puts the gateways a round trip away, for streams and for datagrams.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use tally_node::{
    ClientFile,
    testing::relay::{Way, relay},
};
use tokio::{
    net::{TcpListener, UdpSocket},
    time::{Instant, sleep},
};

#[derive(Clone, Copy)]
struct Far(Duration);

impl Way for Far {
    const PIECE_BYTES: usize = 64 << 10;

    async fn take(&mut self, _: usize) -> Option<Instant> {
        Some(Instant::now() + self.0)
    }
}

pub async fn away(network: &ClientFile, round_trip: Duration) -> Result<ClientFile> {
    let (mut far, delay) = (network.clone(), round_trip / 2);
    for gateway in &mut far.gateways {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let socket = UdpSocket::bind(listener.local_addr()?).await?;
        let target = std::mem::replace(gateway, listener.local_addr()?.to_string());
        tokio::spawn(carry_datagrams(socket.into(), target.clone(), delay));
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let target = target.clone();
                tokio::spawn(async move { relay(caller, &target, [Far(delay); 2]).await });
            }
        });
    }
    Ok(far)
}

async fn carry_datagrams(near: Arc<UdpSocket>, target: String, delay: Duration) -> Result<()> {
    let (mut callers, mut buffer) = (HashMap::new(), [0; 2048]);
    loop {
        let (length, caller) = near.recv_from(&mut buffer).await?;
        if let std::collections::hash_map::Entry::Vacant(place) = callers.entry(caller) {
            let far = Arc::new(UdpSocket::bind("127.0.0.1:0").await?);
            far.connect(&target).await?;
            let (near, far) = (near.clone(), place.insert(far).clone());
            tokio::spawn(async move {
                let mut buffer = [0; 2048];
                while let Ok(length) = far.recv(&mut buffer).await {
                    let (near, answer) = (near.clone(), buffer[..length].to_vec());
                    tokio::spawn(async move {
                        sleep(delay).await;
                        near.send_to(&answer, caller).await
                    });
                }
            });
        }
        let (far, call) = (callers[&caller].clone(), buffer[..length].to_vec());
        tokio::spawn(async move {
            sleep(delay).await;
            far.send(&call).await
        });
    }
}
