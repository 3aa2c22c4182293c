//! The UDP sockets of a process's phones. A call has one to itself, and then hands it on, since
//! opening and closing a socket costs the machine more than all of a payment's packets.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    mem::MaybeUninit,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use foldhash::HashMap;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tally_client::sockets::{Datagrams, Sockets};
use tokio::io::ReadBuf;
use tokio_util::task::AbortOnDropHandle;

use super::DelayLine;
use crate::own_address::OwnAddress;

/// No larger datagram crosses the internet whole.
const MAX_DATAGRAM_BYTES: usize = 1500;
/// For each gateway. About as many as one block's receipts set free.
const MAX_IDLE_PORTS: usize = 128;

type Idle = Arc<Mutex<VecDeque<Port>>>;

pub(in crate::phones) struct UdpPorts {
    pub line: Arc<DelayLine>,
    /// By the gateway's address.
    idle: Mutex<HashMap<String, Idle>>,
}

struct Port {
    wire: Arc<Mutex<Wire>>,
    _reading: AbortOnDropHandle<()>,
}

struct Wire {
    socket: Box<dyn Datagrams>,
    /// What comes late for an earlier holder reaches this one, whose client ignores it.
    holder: Weak<Mutex<Inbox>>,
}

#[derive(Default)]
struct Inbox {
    packets: VecDeque<io::Result<Vec<u8>>>,
    waker: Option<Waker>,
    one_way: Duration,
}

impl UdpPorts {
    pub fn new(line: Arc<DelayLine>) -> Self {
        let idle = Mutex::default();
        Self { line, idle }
    }

    pub fn lend(
        &self,
        address: &str,
        one_way: Duration,
    ) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let (line, address) = (self.line.clone(), address.to_owned());
        let idle = self.idle.lock().entry(address.clone()).or_default().clone();
        let lend = async move {
            let port = idle.lock().pop_front();
            let port = match port {
                Some(port) => port,
                None => Port::over(
                    OwnAddress(rand::random()).datagrams(&address).await?,
                    line.clone(),
                ),
            };
            let inbox = Arc::new(Mutex::new(Inbox {
                one_way,
                ..Inbox::default()
            }));
            port.wire.lock().holder = Arc::downgrade(&inbox);
            Ok(Box::new(Loan {
                port: Some(port),
                inbox,
                idle,
                line,
            }) as _)
        };
        lend.boxed()
    }
}

impl Port {
    fn over(socket: Box<dyn Datagrams>, line: Arc<DelayLine>) -> Self {
        let holder = Weak::new();
        let wire = Arc::new(Mutex::new(Wire { socket, holder }));
        let shared = wire.clone();
        let read = poll_fn(move |cx| {
            let (mut wire, mut space) =
                (shared.lock(), [MaybeUninit::uninit(); MAX_DATAGRAM_BYTES]);
            loop {
                let mut packet = ReadBuf::uninit(&mut space);
                let received = ready!(wire.socket.poll_recv(cx, &mut packet));
                wire.pass_down(&line, received.map(|()| packet.filled().to_vec()));
            }
        });
        let _reading = AbortOnDropHandle::new(tokio::spawn(read));
        Self { wire, _reading }
    }
}

impl Wire {
    fn pass_down(&self, line: &DelayLine, packet: io::Result<Vec<u8>>) {
        if let Some(inbox) = self.holder.upgrade() {
            let one_way = inbox.lock().one_way;
            line.after(one_way, move || {
                let mut inbox = inbox.lock();
                inbox.packets.push_back(packet);
                inbox.waker.take().into_iter().for_each(Waker::wake);
            });
        }
    }
}

struct Loan {
    /// Taken when the loan ends.
    port: Option<Port>,
    inbox: Arc<Mutex<Inbox>>,
    idle: Idle,
    line: Arc<DelayLine>,
}

impl Datagrams for Loan {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        let wire = self.port.as_ref().expect("it is on loan").wire.clone();
        let (packet, line) = (packet.to_vec(), self.line.clone());
        self.line.after(self.inbox.lock().one_way, move || {
            let mut wire = wire.lock();
            if let Err(error) = wire.socket.send(&packet) {
                wire.pass_down(&line, Err(error));
            }
        });
        Ok(())
    }

    fn poll_recv(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut inbox = self.inbox.lock();
        let Some(packet) = inbox.packets.pop_front() else {
            inbox.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(packet.map(|it| buffer.put_slice(&it)))
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.inbox.lock().waker = None;
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_PORTS {
            idle.extend(self.port.take());
        }
    }
}
