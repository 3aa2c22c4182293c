//! Serves HTTP/1 so that no caller can use up the process's open files, or keep its place for ever.

use std::{sync::Arc, time::Duration};

use axum::{Router, serve::Listener};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tally_timing::SLOWEST_ANSWER;
use tokio::{sync::Semaphore, time::timeout};

/// A monitor asks one thing at a time, and a browser a handful.
const MONITORS: usize = 32;
/// For a monitor's request and its answer, on the slowest link.
const LONGEST_LOOK: Duration = Duration::from_secs(30);
/// A client that keeps connections must drop its idle ones sooner, or it may send on one that is closing.
pub const LONGEST_IDLE: Duration = Duration::from_secs(120);

/// Who calls a port.
#[derive(Clone, Copy)]
pub enum Callers {
    /// They ask now and then. A connection is closed after one answer, so one that is leaked costs nothing.
    Monitors,
    /// They keep up to so many connections, each until it has been idle for [`LONGEST_IDLE`].
    Programs(usize),
}

/// Serves for ever. A connection that finds no place waits in the kernel's queue.
pub async fn serve(
    mut listener: impl Listener,
    routes: Router,
    callers: Callers,
) -> anyhow::Result<()> {
    let (most, idle, life) = match callers {
        Callers::Monitors => (MONITORS, SLOWEST_ANSWER, Some(LONGEST_LOOK)),
        Callers::Programs(most) => (most, LONGEST_IDLE, None),
    };
    let (places, mut http) = (Arc::new(Semaphore::new(most)), http1::Builder::new());
    (http.timer(TokioTimer::new()).header_read_timeout(idle)).keep_alive(life.is_none());
    loop {
        let place = places.clone().acquire_owned().await?;
        let (stream, _) = listener.accept().await;
        let service = TowerToHyperService::new(routes.clone());
        let served = http.serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            _ = timeout(life.unwrap_or(Duration::MAX), served).await;
            drop(place);
        });
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
        sync::mpsc,
        time::Instant,
    };

    use super::*;

    struct Pipes(mpsc::UnboundedReceiver<DuplexStream>);

    impl Listener for Pipes {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            (self.0.recv().await.unwrap(), ())
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    /// How long a call waits behind so many connections that are never closed, and that ask once if they `ask`.
    async fn wait_behind(callers: Callers, leaked: usize, ask: bool) -> Duration {
        const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: node\r\n\r\n";
        let (dial, dialled) = mpsc::unbounded_channel();
        let routes = Router::new().route("/", get(async || "well"));
        let server = tokio::spawn(serve(Pipes(dialled), routes, callers));
        let (began, mut open) = (Instant::now(), Vec::new());
        for number in 0..=leaked {
            let (mut near, far) = duplex(1024);
            if ask || number == leaked {
                near.write_all(REQUEST).await.unwrap();
            }
            dial.send(far).unwrap();
            open.push(near);
        }
        let mut answer = [0; 12];
        open[leaked].read_exact(&mut answer).await.unwrap();
        assert_eq!(&answer, b"HTTP/1.1 200");
        server.abort();
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn leaked_connections_are_bounded_and_give_up_their_places() {
        let (monitors, programs) = (Callers::Monitors, Callers::Programs(4));
        assert_eq!(wait_behind(monitors, 1000, true).await, Duration::ZERO);
        assert_eq!(wait_behind(monitors, MONITORS, false).await, SLOWEST_ANSWER);
        assert_eq!(wait_behind(programs, 3, true).await, Duration::ZERO);
        for ask in [false, true] {
            assert_eq!(wait_behind(programs, 4, ask).await, LONGEST_IDLE);
        }
    }
}
