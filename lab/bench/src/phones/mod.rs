//! Phones with connections of their own.
//!
//! Their wallets live in the generator like any other. So do the links of the bulk's cold phones, in a
//! [`crowd`]. Other phones' clients are in child processes, since one process may not be allowed as
//! many sockets as a workload needs. This is the parent's side.

mod crowd;
mod delay;
mod network;
mod news;
mod process;
mod visit;

use std::{process::Stdio, sync::Arc};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt};
use tally_client::Patience;
use tally_node::ClientFile;
use tally_protocol::{decode, encode};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    process::{Child, Command},
    sync::mpsc,
};
use tokio_util::codec::LengthDelimitedCodec;

pub(crate) use crowd::Crowd;
pub use process::run;
pub(crate) use visit::Visit;

use crate::workload::Ms;

/// A cold phone's app counts as closed once it has been out of use for this long.
pub(crate) const APP_CLOSES_AFTER_MS: Ms = 10_000;

/// How all phones' own links behave.
#[derive(Debug, Clone, Copy, Default, clap::Args, BorshSerialize, BorshDeserialize)]
pub(crate) struct Links {
    /// Lose every datagram of the cold and listening phones, as some networks do.
    #[arg(long)]
    pub block_udp: bool,
    /// Cold and listening phones probe and ask for copies as release 0.6.0 does.
    #[arg(long)]
    pub old_links: bool,
}

impl Links {
    pub fn patience(self) -> Patience {
        match self.old_links {
            false => Patience::PHONE,
            true => Patience::PHONE_OF_0_6,
        }
    }
}

/// One life of one device's client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Connection {
    pub device: u64,
    pub life: u32,
    pub rtt_ms: Ms,
    pub drift_ms: i16,
    pub expects_money: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum PhoneCommand {
    /// The first order. `network` is `client.json`.
    Join { network: String, links: Links },
    /// Makes the client if there is none. `call` is a protobuf `Call`, and `unix_ms` when it was made.
    Call {
        on: Connection,
        call: Bytes,
        unix_ms: u64,
    },
    /// Withdraws the call with this id.
    Cancel { on: Connection, id: u64 },
    /// The app has come to the front.
    Woke(Connection),
    /// Drops the client and its calls.
    Close(Connection),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum News {
    /// A protobuf `Reply`.
    Reply(Bytes),
    /// A timer or an order of the process was this late.
    Late(Ms),
    /// What its clients have sent since it last said.
    Sent { calls: u32, handshakes: u32 },
    /// So many more times, the machine had no socket for a phone.
    Shortages(u32),
}

/// Dropping it ends the processes.
pub(crate) struct Phones {
    processes: Vec<(Child, mpsc::UnboundedSender<PhoneCommand>)>,
}

impl Phones {
    /// `hear` gets `None` if a process ends.
    pub fn start(
        network: &ClientFile,
        links: Links,
        pace_ms: Ms,
        processes: usize,
        hear: impl Fn(Option<News>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let hear = Arc::new(hear);
        let start = |_| {
            let mut child = Command::new(std::env::current_exe()?)
                .args(["bench-phones", &pace_ms.to_string()])
                .env("TOKIO_WORKER_THREADS", "1")
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()
                .context("cannot start a process for the phones' connections")?;
            let orders = write_to(child.stdin.take().expect("it is piped"));
            let from_child = child.stdout.take().expect("it is piped");
            let mut news = news::hear(from_child, network.keyring.clone());
            let hear = hear.clone();
            tokio::spawn(async move {
                while let Some(news) = news.next().await {
                    hear(Some(news));
                }
                hear(None);
            });
            let network = serde_json::to_string(network)?;
            _ = orders.send(PhoneCommand::Join { network, links });
            Ok((child, orders))
        };
        let processes = (0..processes).map(start).collect::<Result<_>>()?;
        Ok(Self { processes })
    }

    pub fn pids(&self) -> Vec<u32> {
        let children = self.processes.iter();
        children.filter_map(|(child, _)| child.id()).collect()
    }

    /// Orders with the same `slot` go to the same process.
    pub fn send(&self, slot: usize, order: PhoneCommand) {
        _ = self.processes[slot % self.processes.len()].1.send(order);
    }
}

/// Writes all that is waiting at once.
fn write_to<T: BorshSerialize + Send + 'static>(
    pipe: impl AsyncWrite + Unpin + Send + 'static,
) -> mpsc::UnboundedSender<T> {
    let (sender, mut queue) = mpsc::unbounded_channel();
    let mut frames = codec().new_write(pipe);
    tokio::spawn(async move {
        let items = futures::stream::poll_fn(|cx| queue.poll_recv(cx));
        let mut items = items.map(|item: T| Ok(Bytes::from(encode(&item))));
        _ = frames.send_all(&mut items).await;
    });
    sender
}

fn read_from<T: BorshDeserialize>(pipe: impl AsyncRead + Unpin) -> impl Stream<Item = T> + Unpin {
    let frames = tokio_stream::StreamExt::map_while(codec().new_read(pipe), Result::ok);
    frames.map(|frame| decode("message", &frame).expect("this program wrote it"))
}

fn codec() -> tokio_util::codec::length_delimited::Builder {
    let mut codec = LengthDelimitedCodec::builder();
    codec.max_frame_length(2 * tally_api::MAX_MESSAGE_BYTES);
    codec
}
