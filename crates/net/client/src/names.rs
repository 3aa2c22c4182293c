//! The process's look-ups of host names. As in RFC 8767, earlier addresses are used whenever the name
//! servers are slow or fail. That is safe, because a server proves itself by its keys.
//!
//! A look-up has its own thread and outlives whoever asked, so no caller's time-out can starve it.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    process, thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_timing::{HICCUP, READING_LIFE};
use tokio::{sync::watch, time::timeout};

/// How long a look-up may hold up a caller who could use the earlier addresses.
const WAIT_FOR_NEWER: Duration = HICCUP;
/// The same with none to use. A resolver spends 5 s on each silent name server, and has up to three.
const WAIT_FOR_FIRST: Duration = Duration::from_secs(15);

static NAMES: Names = Names::new(|host| Ok((host, 0).to_socket_addrs()?.collect()));

/// The addresses of `host`, each with port 0.
pub async fn of_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.resolve(host).await
}

/// The same for a `host:port`. Call it before a time-out on connecting begins: the next call then
/// has addresses to use.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let malformed = || io::Error::other(format!("{address:?} is not a host:port address"));
    let (host, port) = split(address).ok_or_else(malformed)?;
    let mut found = of_host(host).await?;
    found.iter_mut().for_each(|it| it.set_port(port));
    Ok(found)
}

/// What was last found for the host of `address`, for a later process to [`remember`].
pub(crate) fn known(address: &str) -> Vec<SocketAddr> {
    let host = split(address).filter(|_| address.parse::<SocketAddr>().is_err());
    let found = host.map(|(host, _)| NAMES.entry(host).borrow().addresses.clone());
    found.unwrap_or_default()
}

pub(crate) fn remember(address: &str, earlier: &[SocketAddr]) {
    if let Some((host, _)) = split(address) {
        NAMES.entry(host).send_modify(|name| {
            if name.addresses.is_empty() {
                name.addresses = earlier.to_vec();
            }
        });
    }
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

/// What is known of one name. It does no I/O.
#[derive(Default)]
struct Name {
    /// From the last look-up that found any.
    addresses: Vec<SocketAddr>,
    latest: Option<LookUp>,
}

enum LookUp {
    /// A forked child has its parent's memory, but not the thread.
    Running {
        since: Instant,
        process: u32,
    },
    Found(Instant),
    Failed(String),
}

impl Name {
    /// Returns whether the caller must run a look-up. Only one runs at a time.
    fn begin(&mut self, now: Instant, asker: u32) -> bool {
        let is_due = match self.latest {
            Some(LookUp::Running { process, .. }) => process != asker,
            Some(LookUp::Found(at)) => now >= at + READING_LIFE,
            Some(LookUp::Failed(_)) | None => true,
        };
        if is_due {
            self.latest = Some(LookUp::Running {
                since: now,
                process: asker,
            });
        }
        is_due
    }

    fn end(&mut self, now: Instant, found: io::Result<Vec<SocketAddr>>) {
        self.latest = Some(match found {
            Ok(found) if found.is_empty() => LookUp::Failed("it has no address".to_owned()),
            Ok(found) => {
                self.addresses = found;
                LookUp::Found(now)
            }
            Err(error) => LookUp::Failed(error.to_string()),
        });
    }

    /// How much longer a caller should wait. `None` unless a look-up is running.
    fn wait(&self, now: Instant) -> Option<Duration> {
        let Some(LookUp::Running { since, .. }) = self.latest else {
            return None;
        };
        let longest = match self.addresses.is_empty() {
            true => WAIT_FOR_FIRST,
            false => WAIT_FOR_NEWER,
        };
        Some((since + longest).saturating_duration_since(now))
    }

    fn answer(&self) -> Result<Vec<SocketAddr>, &str> {
        match &self.latest {
            _ if !self.addresses.is_empty() => Ok(self.addresses.clone()),
            Some(LookUp::Failed(why)) => Err(why),
            _ => Err("no name server has answered"),
        }
    }
}

struct Names {
    hosts: Mutex<BTreeMap<String, watch::Sender<Name>>>,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self {
            hosts: Mutex::new(BTreeMap::new()),
            look_up,
        }
    }

    fn entry(&self, host: &str) -> watch::Sender<Name> {
        self.hosts
            .lock()
            .entry(host.to_owned())
            .or_default()
            .clone()
    }

    async fn resolve(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        let name = self.entry(host);
        if name.send_if_modified(|it| it.begin(Instant::now(), process::id())) {
            let (told, host, look_up) = (name.clone(), host.to_owned(), self.look_up);
            let run = move || {
                let found = look_up(&host);
                told.send_modify(|it| it.end(Instant::now(), found));
            };
            if let Err(error) = thread::Builder::new().name("look-up".into()).spawn(run) {
                name.send_modify(|it| it.end(Instant::now(), Err(error)));
            }
        }
        let wait = name.borrow().wait(Instant::now()).unwrap_or_default();
        if !wait.is_zero() {
            let mut changes = name.subscribe();
            let ended = changes.wait_for(|it| it.wait(Instant::now()).is_none());
            _ = timeout(wait, ended).await;
        }
        let explain = |why: &str| io::Error::other(format!("cannot look up {host}: {why}"));
        name.borrow().answer().map_err(explain)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Barrier,
        atomic::{AtomicU32, Ordering::SeqCst},
    };

    use super::*;

    fn at(host: u8) -> Vec<SocketAddr> {
        vec![([192, 0, 2, host], 0).into()]
    }

    #[test]
    fn earlier_addresses_serve_while_look_ups_hang_or_fail_and_until_the_host_moves() {
        let (start, mut name) = (Instant::now(), Name::default());
        let after = |seconds| start + Duration::from_secs(seconds);
        assert!(name.begin(start, 1));
        assert_eq!(name.wait(start), Some(WAIT_FOR_FIRST));
        assert_eq!(name.answer(), Err("no name server has answered"));
        name.end(after(5), Ok(at(1)));
        assert!(!name.begin(after(5), 1));

        assert!(name.begin(after(9), 1));
        assert_eq!(name.wait(after(9)), Some(WAIT_FOR_NEWER));
        assert!(!name.begin(after(10), 1));
        assert_eq!(name.wait(after(10)), Some(Duration::ZERO));
        assert_eq!(name.answer(), Ok(at(1)));
        name.end(after(30), Err(io::Error::other("refused")));
        assert_eq!(name.answer(), Ok(at(1)));

        assert!(name.begin(after(30), 1));
        name.end(after(30), Ok(at(2)));
        assert_eq!(name.answer(), Ok(at(2)));
    }

    #[test]
    fn a_forked_child_does_not_wait_for_its_parents_look_up() {
        let (now, mut name) = (Instant::now(), Name::default());
        assert_eq!([1, 1, 2].map(|it| name.begin(now, it)), [true, false, true]);
    }

    #[tokio::test]
    async fn callers_that_give_up_leave_one_look_up_running_for_the_next() {
        static ANSWER: Barrier = Barrier::new(2);
        static ASKED: AtomicU32 = AtomicU32::new(0);
        let names = Names::new(|_| {
            if ASKED.fetch_add(1, SeqCst) > 0 {
                return Err(io::Error::other("asked twice"));
            }
            ANSWER.wait();
            Ok(at(1))
        });
        for _ in 0..5 {
            assert!(timeout(HICCUP / 10, names.resolve("slow")).await.is_err());
        }
        ANSWER.wait();
        assert_eq!(names.resolve("slow").await.unwrap(), at(1));
        let refused = names.resolve("other").await.unwrap_err();
        assert_eq!(refused.to_string(), "cannot look up other: asked twice");
    }
}
