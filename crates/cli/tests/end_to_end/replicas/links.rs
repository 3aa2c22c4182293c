//! Proxies between one replica and the others.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_node::{
    Peer,
    testing::relay::{Bottleneck, Way, relay},
};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep_until},
};

use super::{ALL, Replicas};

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
    /// Nothing passes on the connections that the first of each pair makes to the second.
    CannotDial([[Peer; 2]; 2]),
}

#[derive(Default)]
pub struct Links {
    trouble: watch::Sender<Trouble>,
    /// The slow replica's link, out and in.
    bottlenecks: [Bottleneck; 2],
    /// By sender and receiver.
    silences: Mutex<HashMap<[Peer; 2], Silence>>,
}

struct Silence {
    since: Instant,
    longest: Duration,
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
        self.bottlenecks.iter().for_each(Bottleneck::clear);
        self.trouble.send_replace(trouble);
    }

    /// Forgets the silences so far.
    pub fn watch_silences(&self) {
        (self.silences.lock().values_mut()).for_each(|it| it.longest = Duration::ZERO);
    }

    /// The longest time in which one of the two sent the other nothing, of those that have ended.
    pub fn longest_silence(&self, [one, other]: [Peer; 2]) -> Duration {
        let silences = self.silences.lock();
        (silences[&[one, other]].longest).max(silences[&[other, one]].longest)
    }

    fn hear(&self, ends: [Peer; 2]) {
        let (since, mut silences) = (Instant::now(), self.silences.lock());
        let before = silences.get(&ends);
        let longest = before.map_or(Duration::ZERO, |it| it.longest.max(since - it.since));
        silences.insert(ends, Silence { since, longest });
    }

    async fn proxy(self: &Arc<Self>, [from, to]: [Peer; 2], target: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, links) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let ways =
                    [[from, to], [to, from]].map(|ends| Wire(links.clone(), ends, [from, to]));
                let target = target.clone();
                tokio::spawn(async move { relay(caller, &target, ways).await });
            }
        });
        address
    }
}

/// From one replica to another, on the connection from a caller to a callee.
struct Wire(Arc<Links>, [Peer; 2], [Peer; 2]);

impl Way for Wire {
    const PIECE_BYTES: usize = 16 << 10;
    const PIECES: usize = 64;

    async fn take(&mut self, bytes: usize) -> Option<Instant> {
        let (Self(links, ends, dialed), mut trouble) = (&*self, self.0.trouble.subscribe());
        links.hear(*ends);
        let is_cut = |it: &Trouble| match it {
            Trouble::Cut(cut) => ends.iter().all(|end| cut.contains(end)),
            Trouble::CannotDial(pairs) => pairs.contains(dialed),
            _ => false,
        };
        let Trouble::Slow {
            replica,
            bytes_per_second,
            delay,
        } = *trouble.wait_for(|it| !is_cut(it)).await.unwrap()
        else {
            return None;
        };
        let way = ends.iter().position(|end| *end == replica)?;
        let sent = links.bottlenecks[way].reserve(bytes, bytes_per_second);
        tokio::select! {
            () = sleep_until(sent) => Some(sent + delay),
            _ = trouble.changed() => None,
        }
    }
}
