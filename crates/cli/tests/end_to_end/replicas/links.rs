//! Proxies between one replica and the others.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_node::Peer;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

use super::{ALL, Replicas};

const PACKET_BYTES: usize = 16 << 10;
const PACKETS_UNDER_WAY: usize = 64;

#[derive(Clone, Copy, Default)]
pub enum Trouble {
    #[default]
    None,
    /// All of this replica's links share the rate, each way.
    Slow {
        replica: Peer,
        bytes_per_second: u32,
        delay: Duration,
    },
    /// Nothing passes between these two.
    Cut([Peer; 2]),
}

#[derive(Default)]
pub struct Links {
    trouble: watch::Sender<Trouble>,
    /// When the slow replica's link is next free, out and in.
    free_at: Mutex<[Option<Instant>; 2]>,
}

impl Links {
    /// Restarts the replicas, with a proxy on every link between them.
    pub async fn install(replicas: &Replicas) -> Arc<Self> {
        let links = Arc::<Self>::default();
        replicas.kill_all();
        for caller in ALL {
            let mut folder = replicas.folder(caller).unwrap();
            for (callee, address) in ALL.into_iter().zip(&mut folder.config.replicas) {
                *address = links.proxy([caller, callee], address.clone()).await;
            }
            folder.save_config().unwrap();
            replicas.start(caller).unwrap();
        }
        replicas.wait_ready(&ALL).await.unwrap();
        links
    }

    pub fn set(&self, trouble: Trouble) {
        *self.free_at.lock() = [None; 2];
        self.trouble.send_replace(trouble);
    }

    async fn proxy(self: &Arc<Self>, [from, to]: [Peer; 2], target: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, links) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let Ok(callee) = TcpStream::connect(&target).await else {
                    continue;
                };
                _ = caller.set_nodelay(true).and(callee.set_nodelay(true));
                let (caller, callee) = (caller.into_split(), callee.into_split());
                tokio::spawn(links.clone().carry([from, to], caller.0, callee.1));
                tokio::spawn(links.clone().carry([to, from], callee.0, caller.1));
            }
        });
        address
    }

    async fn carry(
        self: Arc<Self>,
        ends: [Peer; 2],
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) {
        let (packets, mut under_way) =
            mpsc::channel::<(Option<Instant>, Vec<u8>)>(PACKETS_UNDER_WAY);
        tokio::spawn(async move {
            while let Some((arrives, packet)) = under_way.recv().await {
                if let Some(arrives) = arrives {
                    sleep_until(arrives).await;
                }
                to.write_all(&packet).await.ok()?;
            }
            Some(())
        });
        let (mut trouble, mut packet) = (self.trouble.subscribe(), [0; PACKET_BYTES]);
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            let is_cut = |it: &Trouble| matches!(it, Trouble::Cut(cut) if ends.iter().all(|end| cut.contains(end)));
            let now = *trouble.wait_for(|it| !is_cut(it)).await.unwrap();
            let mut arrives = None;
            if let Trouble::Slow {
                replica,
                bytes_per_second,
                delay,
            } = now
                && let Some(way) = ends.iter().position(|end| *end == replica)
            {
                let takes = Duration::from_secs(length as u64) / bytes_per_second;
                let sent = {
                    let free_at = &mut self.free_at.lock()[way];
                    *free_at.insert(free_at.unwrap_or(Instant::now()).max(Instant::now()) + takes)
                };
                tokio::select! {
                    () = sleep_until(sent) => arrives = Some(sent + delay),
                    _ = trouble.changed() => {}
                }
            }
            if packets
                .send((arrives, packet[..length].to_vec()))
                .await
                .is_err()
            {
                break;
            }
        }
    }
}
