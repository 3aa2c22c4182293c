//! How large a TCP connection's packets may be. Some tunnels drop larger ones than they can carry,
//! and say nothing. The limit is told to the server in the first packet, so it binds both ways.

use std::{io, os::fd::AsRawFd};

use tokio::net::TcpSocket;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PacketSize {
    /// What the system works out for the path.
    Largest,
    /// At most 1,260 bytes, which any path that is fit for IPv6 or QUIC carries. Headers then take
    /// under 1% more of a link.
    Safe,
    /// The 576 bytes that every IPv4 host must take. Headers take about 6% more.
    Smallest,
}

/// What a link asks for at first, and once a connection or a call has met silence.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PacketSizes {
    pub usual: PacketSize,
    pub after_silence: PacketSize,
}

impl PacketSizes {
    pub const PHONE: Self = Self {
        usual: PacketSize::Safe,
        after_silence: PacketSize::Smallest,
    };
    pub const BACK_END: Self = Self {
        usual: PacketSize::Largest,
        after_silence: PacketSize::Safe,
    };
    /// Between servers, small packets would go on costing CPU after any fault.
    pub const SERVER: Self = Self {
        usual: PacketSize::Largest,
        after_silence: PacketSize::Largest,
    };
}

impl PacketSize {
    /// Call it before the socket connects.
    #[expect(unsafe_code, reason = "Tokio does not wrap TCP_MAXSEG")]
    pub(super) fn limit(self, socket: &TcpSocket) -> io::Result<()> {
        let segment: libc::c_int = match self {
            Self::Largest => return Ok(()),
            Self::Safe => 1200,
            Self::Smallest => 536,
        };
        let (value, length) = (
            (&raw const segment).cast(),
            size_of_val(&segment) as libc::socklen_t,
        );
        let (socket, level) = (socket.as_raw_fd(), libc::IPPROTO_TCP);
        // SAFETY: the system reads `length` bytes of `segment`.
        match unsafe { libc::setsockopt(socket, level, libc::TCP_MAXSEG, value, length) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
