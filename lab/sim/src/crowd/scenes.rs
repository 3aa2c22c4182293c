//! The table of scenes. Rates, cores and links are those of the real network that a scene stands for.

use std::time::Duration;

use crate::network::{Capacity, Node};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Calm, then a trouble, then calm again.
#[derive(Clone, Debug)]
pub struct Scene {
    pub seed: u64,
    /// Each simulated tap stands for so many. It weighs that much on every link and core, and the pool
    /// has that many times fewer slots. Pings, headers and timers are as many and as dear as they really are.
    pub scale: usize,
    pub fleet: Fleet,
    pub mix: Mix,
    /// The most payments a second that this fleet pays with a p99 under a second.
    pub limit: f64,
    /// Taps a second, as multiples of the limit: outside the trouble, and during it.
    pub calm: f64,
    pub peak: f64,
    pub trouble: Trouble,
    /// How long the first calm, the trouble and the second calm last.
    pub lasts: [Duration; 3],
    /// In each 10 s of the trouble, payers must get this share of the limit, or of their taps if those are fewer.
    pub share: f64,
    /// From so long after the trouble, each second's taps must have a p99 under a second.
    pub calm_within: Duration,
    /// The share of the phones' reads that may fail.
    pub failed_reads: f64,
    /// Whether the second calm is long enough for all claims.
    pub finishes_claims: bool,
}

/// What happens beside the change of load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    None,
    /// For the first so much of it.
    MirrorsPause(Duration),
    /// No replica runs.
    Outage,
    /// Each tap comes with so many further reads, which cold phones send by datagram.
    Reads(f64),
    /// Every listener's connection breaks as it begins. They must all be back within so long.
    Reconnection(Duration),
    /// Every listener begins to expect money, and so holds two connections and pings them.
    Pings,
    /// From its third second on, the ledger has these troubles in turn, one in each `LIMP_PERIOD`.
    Ledger(&'static [Limp]),
}

pub(super) const LIMP_PERIOD: Duration = seconds(5);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Limp {
    /// For 4 s every disk takes 0.4 s for a write. The way is longer, and no narrower.
    Lags,
    /// For 4 s the replicas have two thirds of their cores.
    Slows,
    /// No replica runs for a second.
    Stalls,
    HandsOver,
}

/// How many machines each role has, and what one of them can carry.
#[derive(Clone, Debug)]
pub struct Fleet {
    pub zones: usize,
    pub gateways: (usize, Capacity),
    pub dispatchers: (usize, Capacity),
    pub replicas: (usize, Capacity),
    pub mirrors: (usize, Capacity),
    pub proofs_a_second: f64,
}

#[derive(Clone, Debug)]
pub struct Mix {
    pub deadline: Duration,
    /// Of phones. Such a one has no session, and runs the real client.
    pub cold_share: f64,
    /// Phones and wallets behave as those of 0.6.0 do.
    pub is_old: bool,
    pub reads_a_tap: f64,
    /// Phones that hold a session and wait for a note. One in ten expects money, and so holds two.
    pub listeners: usize,
    /// Payees that always listen and claim, and their share of the payments.
    pub shops: usize,
    pub shops_share: f64,
    /// Of the payments to phones. These are claimed within 3 s.
    pub claimed_share: f64,
}

/// What is too small for the peak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Narrow {
    Pool,
    Dispatchers,
    ReplicaCores,
    ReplicaLinks,
    GatewayCores,
    GatewayPackets,
}

impl Narrow {
    pub fn is_gateway(self) -> bool {
        matches!(self, Self::GatewayCores | Self::GatewayPackets)
    }
}

impl Fleet {
    pub(super) fn machines(&self) -> impl Iterator<Item = (Node, Capacity)> {
        let roles = [Node::Gateway, Node::Dispatcher, Node::Replica, Node::Mirror];
        let sizes = [self.gateways, self.dispatchers, self.replicas, self.mirrors];
        let all = roles.into_iter().zip(sizes);
        all.flat_map(|(role, (count, capacity))| (0..count).map(move |it| (role(it), capacity)))
    }
}

impl Scene {
    /// One stage is offered `peak` times its limit for 20 s. That limit is a guess, until it is measured.
    pub fn past_the_limit(narrow: Narrow, peak: f64, cold_share: f64, deadline: Duration) -> Self {
        let wide = Capacity::SERVER;
        let mut fleet = Fleet {
            zones: 1,
            gateways: (2, wide),
            dispatchers: (2, wide),
            replicas: (3, wide),
            mirrors: (0, wide),
            proofs_a_second: 10_000.0,
        };
        let by_cold_share = |tenth, four_fifths| match cold_share < 0.5 {
            true => tenth,
            false => four_fifths,
        };
        let limit = match narrow {
            Narrow::Pool => {
                fleet.proofs_a_second = 1000.0;
                950.0
            }
            Narrow::Dispatchers => {
                fleet.dispatchers.1.cores = 0.025;
                1330.0
            }
            Narrow::ReplicaCores => {
                fleet.replicas.1.cores = 0.05;
                1200.0
            }
            Narrow::ReplicaLinks => {
                fleet.replicas.1.bytes_a_second = 3e6;
                1100.0
            }
            Narrow::GatewayCores => {
                fleet.gateways.1.cores = 0.1;
                by_cold_share(1600.0, 680.0)
            }
            Narrow::GatewayPackets => {
                fleet.gateways.1.packets_a_second = 5000.0;
                by_cold_share(830.0, 720.0)
            }
        };
        let is_gateway = narrow.is_gateway();
        let calm_within = seconds(5) + deadline * u32::from(!is_gateway);
        Self {
            seed: 0,
            scale: 10,
            fleet,
            mix: Mix {
                deadline,
                cold_share,
                is_old: false,
                reads_a_tap: 3.0,
                listeners: 0,
                shops: 2,
                shops_share: 0.2,
                claimed_share: 0.8,
            },
            limit,
            calm: 0.5,
            peak,
            trouble: Trouble::None,
            lasts: [seconds(10), seconds(20), calm_within + seconds(10)],
            share: if is_gateway && peak > 4.0 { 0.5 } else { 0.9 },
            calm_within,
            // Reads go nowhere near the pool.
            failed_reads: f64::from(!matches!(narrow, Narrow::Pool | Narrow::Dispatchers)),
            finishes_claims: false,
        }
    }

    /// `workloads/rush.toml`: for 30 s a pool that cannot grow is offered five times what it can prove.
    pub fn rush() -> Self {
        let it = Self::past_the_limit(Narrow::Pool, 5.0, 0.3, seconds(8));
        Self {
            scale: 25,
            mix: Mix {
                reads_a_tap: 1.0,
                shops: 1,
                shops_share: 0.5,
                ..it.mix
            },
            // Claims can wait, so all of the pool is the payers' due.
            limit: it.fleet.proofs_a_second,
            lasts: [seconds(10), seconds(30), seconds(64)],
            finishes_claims: true,
            ..it
        }
    }

    /// The mirrors of 54 gateways pause for 3 s, under a steady load that the replicas' links could not
    /// carry alone. It is not scaled, since a gateway's least window of reads would not shrink with it.
    pub fn flight() -> Self {
        let wide = Capacity::SERVER;
        let narrow = Capacity {
            bytes_a_second: 1.2e6,
            ..wide
        };
        Self {
            seed: 0,
            scale: 1,
            fleet: Fleet {
                zones: 1,
                gateways: (54, wide),
                dispatchers: (2, wide),
                replicas: (3, narrow),
                mirrors: (2, wide),
                proofs_a_second: 500.0,
            },
            mix: Mix {
                deadline: seconds(20),
                cold_share: 0.0,
                is_old: false,
                reads_a_tap: 11.0,
                listeners: 0,
                shops: 54,
                shops_share: 0.2,
                claimed_share: 0.8,
            },
            limit: 100.0,
            calm: 1.0,
            peak: 1.0,
            trouble: Trouble::MirrorsPause(seconds(3)),
            lasts: [seconds(4), seconds(10), seconds(8)],
            share: 0.9,
            calm_within: Duration::ZERO,
            failed_reads: 1.0,
            finishes_claims: true,
        }
    }

    /// The spike of `workloads/country.toml` in three regions, on replicas that just carry it with its claims.
    /// Each gateway stands for six.
    pub fn country(limps: &'static [Limp]) -> Self {
        let it = Self::past_the_limit(Narrow::ReplicaCores, 1.0, 0.8, seconds(20));
        let times = |count: usize| Capacity {
            cores: Capacity::SERVER.cores * count as f64,
            bytes_a_second: Capacity::SERVER.bytes_a_second * count as f64,
            packets_a_second: Capacity::SERVER.packets_a_second * count as f64,
            socket_bytes: Capacity::SERVER.socket_bytes * count,
            ..Capacity::SERVER
        };
        let replica = Capacity {
            cores: 3.2,
            ..times(2)
        };
        Self {
            scale: 250,
            fleet: Fleet {
                zones: 3,
                gateways: (9, times(6)),
                dispatchers: (3, times(7)),
                replicas: (5, replica),
                proofs_a_second: 210_000.0,
                ..it.fleet
            },
            mix: Mix {
                reads_a_tap: 1.0,
                ..it.mix
            },
            limit: 100_000.0,
            calm: 0.3,
            trouble: Trouble::Ledger(limps),
            lasts: [seconds(4), seconds(20), seconds(10)],
            calm_within: seconds(5),
            ..it
        }
    }

    /// No replica runs for 45 s, while taps go on at 0.6 of a stage's limit.
    pub fn outage(narrow: Narrow, cold_share: f64, deadline: Duration) -> Self {
        let it = Self::past_the_limit(narrow, 0.6, cold_share, deadline);
        let calm_within = seconds(5) + deadline;
        Self {
            calm: it.peak,
            trouble: Trouble::Outage,
            lasts: [seconds(5), seconds(45), calm_within + seconds(10)],
            share: 0.0,
            calm_within,
            failed_reads: 1.0,
            ..it
        }
    }

    /// Reads rise elevenfold, while taps go on at half of a stage's limit.
    pub fn storm_of_reads(narrow: Narrow, cold_share: f64) -> Self {
        let it = Self::past_the_limit(narrow, 0.5, cold_share, seconds(8));
        Self {
            trouble: Trouble::Reads(10.0 * it.mix.reads_a_tap),
            lasts: [seconds(5), seconds(20), seconds(15)],
            calm_within: seconds(5),
            ..it
        }
    }

    /// 100,000 listeners lose their connections at once, while taps go on at half of the gateways' limit.
    /// Their handshakes and subscriptions alone take those cores 22 s.
    pub fn reconnection() -> Self {
        let mut it = Self::past_the_limit(Narrow::GatewayCores, 0.5, 0.8, seconds(8));
        it.fleet.gateways.1.cores = 0.25;
        it.mix.listeners = 100_000;
        Self {
            limit: 2.5 * it.limit,
            trouble: Trouble::Reconnection(seconds(90)),
            lasts: [seconds(5), seconds(90), seconds(10)],
            ..it
        }
    }

    /// The pings of 50,000 listeners would take the gateways' cores twice over, beside taps at half of
    /// their limit. They go on expecting money to the end.
    pub fn pings() -> Self {
        let mut it = Self::past_the_limit(Narrow::GatewayCores, 0.5, 0.8, seconds(8));
        it.mix.listeners = 50_000;
        Self {
            trouble: Trouble::Pings,
            lasts: [seconds(5), seconds(60), seconds(15)],
            ..it
        }
    }

    /// The same with wallets of 0.6.0, of which less is asked.
    #[must_use]
    pub fn with_old_clients(mut self) -> Self {
        self.mix.is_old = true;
        (self.share, self.calm_within) = (0.5, self.calm_within + seconds(10));
        self.lasts[2] += seconds(10);
        self
    }

    /// The same with no trouble, and a peak that fits.
    #[must_use]
    pub fn control(self, peak: f64) -> Self {
        Self {
            peak,
            trouble: Trouble::None,
            lasts: [seconds(2), seconds(10), seconds(5)],
            calm_within: Duration::ZERO,
            failed_reads: 0.0,
            finishes_claims: true,
            ..self
        }
    }
}
