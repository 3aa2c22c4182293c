//! A network with delay and loss for every packet, TCP's included, made of one TUN device.
//!
//! The device swaps each packet's source and destination, so any address behind it leads back to
//! this machine. The address names the round trip.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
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
    let device = Arc::new(device.context("cannot make a TUN device: run under `unshare -rn`")?);
    let bytes = Arc::<AtomicU64>::default();
    let count = bytes.clone();
    tokio::spawn(async move {
        let mut space = [0; MTU as usize];
        while let Ok(length) = device.recv(&mut space).await {
            let mut packet = space[..length].to_vec();
            if packet[0] >> 4 != 4 {
                continue;
            }
            count.fetch_add(length as u64, Relaxed);
            if rand::random_bool(loss) || (blocks_udp && packet[9] == UDP) {
                continue;
            }
            let round_trip =
                Duration::from_millis(u16::from_be_bytes([packet[17], packet[18]]).into());
            // A swap leaves every checksum as it is.
            packet[12..20].rotate_left(4);
            let device = device.clone();
            tokio::spawn(async move {
                tokio::time::sleep(round_trip / 2).await;
                _ = device.send(&packet).await;
            });
        }
    });
    Ok(bytes)
}
