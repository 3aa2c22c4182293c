//! What the system has counted of a TCP connection's packets.

#[cfg(not(target_family = "wasm"))]
use tokio::net::TcpStream;

/// Both count from the start of the connection, and wrap.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Segments {
    /// Those with data, repeats included.
    pub sent: u32,
    pub resent: u32,
}

#[cfg(not(target_family = "wasm"))]
impl Segments {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
    pub(crate) fn of(stream: &TcpStream) -> Option<Self> {
        use std::os::fd::AsRawFd;

        // SAFETY: it holds only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (socket, space) = (stream.as_raw_fd(), (&raw mut info).cast());
        // SAFETY: the system writes at most `length` bytes to `info`.
        let result =
            unsafe { libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, space, &mut length) };
        (result == 0).then_some(Self {
            sent: info.tcpi_data_segs_out,
            resent: info.tcpi_total_retrans,
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn of(_: &TcpStream) -> Option<Self> {
        None
    }
}
