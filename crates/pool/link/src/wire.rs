//! The messages of `pool.proto`.

include!(concat!(env!("OUT_DIR"), "/tally.pool.v2.rs"));

/// What a gateway's shares add up to.
pub const WHOLE_SHARE: u32 = 1_000_000;
/// Dispatchers are numbered below this.
pub const MAX_DISPATCHERS: u32 = 64;

/// The set that holds only this dispatcher.
pub fn bit(dispatcher: u32) -> u64 {
    1u64.checked_shl(dispatcher).unwrap_or(0)
}

impl Sealed {
    pub fn bytes(&self) -> usize {
        self.intent.len() + self.witness.len()
    }
}

impl std::fmt::Debug for Sealed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Sealed({} bytes)", self.bytes())
    }
}

macro_rules! envelope {
    ($($outer:ident holds $module:ident),*) => {$(
        impl From<$module::Message> for $outer {
            fn from(message: $module::Message) -> Self {
                Self { message: Some(message) }
            }
        }
    )*};
}

envelope!(
    FromGateway holds from_gateway,
    ToGateway holds to_gateway,
    FromProver holds from_prover,
    ToProver holds to_prover
);
