//! How tests share a machine's cores and ports with those of other threads and processes.

use std::{
    cell::RefCell,
    env,
    fs::{self, File},
    io,
    net::{Ipv4Addr, UdpSocket},
    ops::Range,
    sync::{Arc, Weak},
    thread::available_parallelism,
    time::Duration,
};

use tokio::net::TcpSocket;

/// Below the default ports, those that networks draw, and those of outgoing connections.
const SPARE_PORTS: Range<u16> = 2000..7000;

/// Leave to run networks. It is a lock on a file, so a test that is killed gives it back.
pub struct Turn {
    _lock: Arc<File>,
}

/// Waits until few enough tests run networks on this set of cores. All of a test's networks share
/// one turn, since tests that each waited for a second would wait for each other.
pub async fn turn() -> Turn {
    thread_local!(static HELD: RefCell<Weak<File>> = const { RefCell::new(Weak::new()) });
    loop {
        let held = HELD.with_borrow(Weak::upgrade);
        if let Some(lock) = held.or_else(|| lock_a_turn().map(Arc::new)) {
            HELD.set(Arc::downgrade(&lock));
            return Turn { _lock: lock };
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn lock_a_turn() -> Option<File> {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let cores = (status.lines()).find_map(|line| line.strip_prefix("Cpus_allowed_list:\t"));
    let user = rustix::process::getuid().as_raw();
    let folder = env::temp_dir().join(format!("tally-turns-{user}/{}", cores.unwrap()));
    fs::create_dir_all(&folder).unwrap();
    (0..turns())
        .map(|index| File::create(folder.join(index.to_string())).unwrap())
        .find(|file| file.try_lock().is_ok())
}

/// `tests/run` sets it for each lane. The default leaves room for timed tests among the others.
fn turns() -> usize {
    match env::var("TALLY_TURNS") {
        Ok(count) => count.parse().expect("TALLY_TURNS is a number"),
        Err(_) => (available_parallelism().unwrap().get() / 3).max(4),
    }
}

/// The first of four, for nodes that are added later. They are ours until the process ends.
pub fn free_ports() -> u16 {
    let attempt = |_| {
        let first = rand::random_range(SPARE_PORTS);
        let held: io::Result<Vec<_>> = (first..first + 4).map(reserve).collect();
        held.ok()?.leak();
        Some(first)
    };
    (0..1000).find_map(attempt).expect("four free ports")
}

/// Reuse is allowed only once it is bound. So a node can listen there, and another search fails.
fn reserve(port: u16) -> io::Result<TcpSocket> {
    let (socket, address) = (TcpSocket::new_v4()?, (Ipv4Addr::LOCALHOST, port).into());
    socket.bind(address)?;
    socket.set_reuseaddr(true)?;
    UdpSocket::bind(address)?;
    Ok(socket)
}

#[test]
fn a_spare_port_takes_a_listener_and_is_not_given_again_once_that_has_closed() {
    let port = free_ports();
    drop(std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap());
    assert_eq!(reserve(port).unwrap_err().kind(), io::ErrorKind::AddrInUse);
}
