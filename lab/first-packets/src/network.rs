//! A network with delay and loss for every packet, TCP's included, made of one TUN device.
//!
//! The device swaps each packet's source and destination, so any address behind it leads back to
//! this machine. The address names the round trip.

use std::{
    collections::BTreeMap,
    mem,
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep_until};
use tun_rs::DeviceBuilder;

pub const SERVER: Ipv4Addr = Ipv4Addr::new(10, 255, 255, 1);
const MTU: u16 = 1500;
const UDP: u8 = 17;

/// Phones get different addresses, so that the kernel does not know their round trip beforehand.
pub fn address(round_trip_ms: u16, phone: usize) -> Ipv4Addr {
    let [high, low] = round_trip_ms.to_be_bytes();
    Ipv4Addr::new(10, high, low, 1 + (phone % 250) as u8)
}

/// Returns a count of the bytes sent, with their IP headers.
pub fn start(loss: f64, blocks_udp: bool) -> Result<Arc<AtomicU64>> {
    let device = DeviceBuilder::new()
        .ipv4(SERVER, 8, None)
        .mtu(MTU)
        .build_async();
    let device = device.context("cannot make a TUN device: run under `unshare -rn`")?;
    let bytes = Arc::<AtomicU64>::default();
    let count = bytes.clone();
    tokio::spawn(async move {
        // Packets keep their order, since QUIC takes overtaking for loss.
        let (mut space, mut flying) = ([0; MTU as usize], BTreeMap::<_, Vec<u8>>::new());
        loop {
            let next = flying.first_key_value().map(|(&(arrival, _), _)| arrival);
            tokio::select! {
                Ok(length) = device.recv(&mut space) => {
                    let serial = count.fetch_add(length as u64, Relaxed);
                    let mut packet = space[..length].to_vec();
                    if packet[0] >> 4 == 4 && !rand::random_bool(loss) && !(blocks_udp && packet[9] == UDP) {
                        let round_trip = u16::from_be_bytes([packet[17], packet[18]]);
                        // A swap leaves every checksum as it is.
                        packet[12..20].rotate_left(4);
                        let arrival = Instant::now() + Duration::from_millis(round_trip.into()) / 2;
                        flying.insert((arrival, serial), packet);
                    }
                }
                () = sleep_until(next.unwrap_or_else(Instant::now)), if next.is_some() => {
                    let later = flying.split_off(&(Instant::now(), 0));
                    for packet in mem::replace(&mut flying, later).into_values() {
                        _ = device.send(&packet).await;
                    }
                }
            }
        }
    });
    Ok(bytes)
}
