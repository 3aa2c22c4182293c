//! How large a TCP connection's packets may be. Some tunnels drop larger ones than they can carry,
//! and say nothing. The limit is told to the server in the first packet, so it binds both ways.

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
