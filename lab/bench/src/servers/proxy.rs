//! A TCP proxy on each link between servers. A cut link keeps its sockets open and carries
//! nothing, not even a close, which is how a partition looks from inside.

use std::{collections::BTreeSet, io, sync::Arc};

use anyhow::Result;
use tally_cluster::Route;
use tally_node::Peer;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
};

/// Thousands of provers' links are open at once, so the buffers stay small.
const BUFFER_BYTES: usize = 32 << 10;
/// Every prover may connect in the same moment.
const BACKLOG: u32 = 4096;

#[derive(Default)]
pub struct Switchboard {
    cut_off: watch::Sender<BTreeSet<Peer>>,
}

#[derive(Clone)]
struct Wire {
    ends: [Peer; 2],
    cut_off: watch::Receiver<BTreeSet<Peer>>,
}

impl Switchboard {
    pub fn route(self: &Arc<Self>) -> Route {
        let board = self.clone();
        Box::new(move |from, to, address| board.add_link([from, to], address))
    }

    pub fn cut_off(&self, node: Peer) {
        self.cut_off.send_modify(|nodes| _ = nodes.insert(node));
    }

    pub fn heal(&self, node: Peer) {
        self.cut_off.send_modify(|nodes| _ = nodes.remove(&node));
    }

    pub fn heal_all(&self) {
        self.cut_off.send_modify(BTreeSet::clear);
    }

    /// Returns the address to dial in place of `target`.
    fn add_link(&self, ends: [Peer; 2], target: &str) -> Result<String> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((std::net::Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?.to_string();
        let wire = Wire {
            ends,
            cut_off: self.cut_off.subscribe(),
        };
        tokio::spawn(wire.serve(listener, target.into()));
        Ok(address)
    }
}

impl Wire {
    async fn serve(self, listener: TcpListener, target: Arc<str>) {
        loop {
            match listener.accept().await {
                Ok((caller, _)) => drop(tokio::spawn(self.clone().connect(caller, target.clone()))),
                Err(_) => tokio::task::yield_now().await,
            }
        }
    }

    async fn connect(mut self, mut caller: TcpStream, target: Arc<str>) -> io::Result<()> {
        self.whole().await?;
        let mut callee = TcpStream::connect(&*target).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        let ended = tokio::try_join!(
            self.clone().carry(from_caller, to_callee),
            self.clone().carry(from_callee, to_caller)
        );
        self.whole().await?;
        ended.map(drop)
    }

    async fn carry(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            let length = from.read_buf(&mut buffer).await?;
            self.whole().await?;
            if length == 0 {
                return to.shutdown().await;
            }
            to.write_all(&buffer).await?;
        }
    }

    /// Waits while either end is cut off.
    async fn whole(&mut self) -> io::Result<()> {
        let ends = self.ends;
        let whole = self
            .cut_off
            .wait_for(|cut_off| !ends.iter().any(|end| cut_off.contains(end)));
        whole.await.map(drop).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_cut_link_carries_neither_bytes_nor_a_close_until_it_heals() {
        let (board, server) = (
            Switchboard::default(),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        let ends = [Peer::replica(0), Peer::replica(1)];
        let proxy = board
            .add_link(ends, &server.local_addr().unwrap().to_string())
            .unwrap();
        let mut caller = TcpStream::connect(proxy).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();
        board.cut_off(Peer::replica(2));
        caller.write_u8(1).await.unwrap();
        assert_eq!(callee.read_u8().await.unwrap(), 1);

        board.cut_off(ends[1]);
        caller.write_u8(2).await.unwrap();
        drop(caller);
        let mut rest = Vec::new();
        let read = tokio::time::timeout(Duration::from_millis(200), callee.read_to_end(&mut rest));
        assert!(read.await.is_err() && rest.is_empty());
        board.heal(ends[1]);
        callee.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, [2]);
    }
}
