//! What a caller asks of a wallet, and the ways it can go wrong.

use std::{io, str::FromStr, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Address, AddressError, Forbidden, MAX_MEMO_BYTES, PolicyError};
use tally_protocol::{AccountId, Genesis, Keyring};

use crate::{Authorisation, Capture, MAX_PERIODS};

/// The device's clock. It never falls while a wallet is loaded, and it runs on while the device
/// sleeps. Across restarts it should count from the same epoch, and may be wrong.
pub type Time = Duration;

pub const MAX_KEY_BYTES: usize = 64;
/// The most unfinished orders that a wallet holds: ten of the largest payrolls.
pub const MAX_ORDERS: usize = 1_000_000;

/// An idempotency key. An account carries out at most one order under each.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Debug, derive_more::Display)]
#[debug("{_0:?}")]
pub struct Key(Arc<str>);

impl Key {
    pub fn new(text: &str) -> Result<Self, OrderError> {
        if text.is_empty() || text.len() > MAX_KEY_BYTES || text.contains(char::is_control) {
            return Err(OrderError::BadKey);
        }
        Ok(Self(text.into()))
    }

    /// For a caller that will not repeat its order.
    pub fn random() -> Self {
        Self::from(rand::random::<u64>())
    }

    /// Records and old files may hold such a key, but no new order does.
    pub fn check_unreserved(&self) -> Result<(), OrderError> {
        (!self.is_made_up())
            .then_some(())
            .ok_or(OrderError::ReservedKey)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// Sixteen hex digits.
impl From<u64> for Key {
    fn from(number: u64) -> Self {
        Self(format!("{number:016x}").into())
    }
}

impl FromStr for Key {
    type Err = OrderError;

    fn from_str(text: &str) -> Result<Self, OrderError> {
        Self::new(text)
    }
}

impl BorshSerialize for Key {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_short_text(&self.0, writer)
    }
}

impl BorshDeserialize for Key {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(&read_short_text(reader)?).map_err(io::Error::other)
    }
}

/// Text behind a one-byte length: Borsh's four would be paid for in every transaction.
pub(crate) fn write_short_text(text: &str, writer: &mut impl io::Write) -> io::Result<()> {
    let length = u8::try_from(text.len()).map_err(io::Error::other)?;
    writer.write_all(&[length])?;
    writer.write_all(text.as_bytes())
}

pub(crate) fn read_short_text(reader: &mut impl io::Read) -> io::Result<String> {
    let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map_err(io::Error::other)
}

#[derive(Clone, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
// Leaves out the amount and the memo, so that no log can hold them.
#[debug("Payment(to {})", to.account)]
pub struct Payment {
    pub to: Address,
    pub amount: u64,
    pub memo: String,
    /// Whether the recipient is told the payer's address.
    pub return_address: bool,
    /// Lets the payer take back an unclaimed note, this many `Genesis::reclaim_block`s after the
    /// payment commits, or later.
    pub reclaim_after: Option<u64>,
}

impl PartialEq for Payment {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            to,
            amount,
            memo,
            return_address,
            reclaim_after,
        } = self;
        (*to, *amount) == (other.to, other.amount)
            && (*return_address, *reclaim_after) == (other.return_address, other.reclaim_after)
            && crate::PaymentRequest::is_same_memo(memo, &other.memo)
    }
}

impl Payment {
    /// A final payment with no memo.
    pub fn new(to: Address, amount: u64) -> Self {
        Self {
            to,
            amount,
            memo: String::new(),
            return_address: false,
            reclaim_after: None,
        }
    }

    /// The `reclaim_after` that leaves a recipient at least `window`.
    pub fn reclaim_blocks(genesis: &Genesis, window: Duration) -> u64 {
        let blocks = window
            .as_nanos()
            .div_ceil(genesis.reclaim_block().as_nanos());
        blocks.try_into().unwrap_or(u64::MAX)
    }

    /// Refuses an address whose key has small order.
    pub fn check_sealable(&self) -> Result<(), Failure> {
        (self.to.is_sealable())
            .then_some(())
            .ok_or(Failure::UnusableAddress)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Pay(Payment),
    Mint(u64),
    Redeem(u64),
    /// Moves the account to the next generation of keys. It needs `Wallet::lend_seed` first.
    Rotate,
    Hold(Authorisation),
    Capture(Capture),
    Govern(crate::Governance),
    /// Nobody orders this. A key of the account's policy sent so much, and its record does not say where.
    Unexplained(u64),
    /// Nor this: what the account's tier charged for the payments that a transaction took in.
    Fee(u64),
    /// The issuer pays with money that the same transaction mints. Records and the history have it as that
    /// payment, beside one mint for all of the transaction's top-ups, which is a form that every release reads.
    TopUp(Payment),
    /// Nobody orders this. Mints or redemptions that share a transaction each pay the issuer itself 1, which
    /// its next claim brings back.
    Lent(u64),
}

impl Action {
    /// Refuses what no state of the account could make right.
    pub fn check(&self, keyring: &Keyring, account: &AccountId) -> Result<(), OrderError> {
        match self {
            Self::Pay(Payment { amount: 0, .. }) | Self::Mint(0) | Self::Redeem(0) => {
                Err(OrderError::ZeroAmount)
            }
            Self::Pay(payment) if payment.memo.len() > MAX_MEMO_BYTES => {
                Err(OrderError::MemoTooLong(payment.memo.len()))
            }
            Self::Pay(payment) => Ok(payment.to.check_network(&keyring.network())?),
            Self::Hold(it) => it.check(&keyring.network(), account),
            Self::Mint(_) | Self::Redeem(_) | Self::TopUp(_)
                if *account != keyring.issuer_account() =>
            {
                Err(OrderError::NotIssuer)
            }
            Self::TopUp(payment) if payment.reclaim_after.is_some() => {
                Err(OrderError::RevocableTopUp)
            }
            Self::TopUp(payment) => Self::Pay(payment.clone()).check(keyring, account),
            Self::Govern(crate::Governance::SetPolicy(terms)) => Ok(terms.check()?),
            Self::Unexplained(_) | Self::Fee(_) | Self::Lent(_) => Err(Forbidden::NoPower.into()),
            _ => Ok(()),
        }
    }

    pub fn payment(&self) -> Option<&Payment> {
        match self {
            Self::Pay(payment) | Self::TopUp(payment) => Some(payment),
            _ => None,
        }
    }

    pub fn capture(&self) -> Option<&Capture> {
        match self {
            Self::Capture(capture) => Some(capture),
            _ => None,
        }
    }

    /// How many of its transaction's outputs are its own.
    pub(crate) fn output_count(&self) -> usize {
        match self {
            Self::Pay(_) | Self::TopUp(_) | Self::Capture(_) => 1,
            Self::Hold(it) => it.schedule.parts().1.into(),
            _ => 0,
        }
    }

    /// What it takes from the balance.
    pub fn cost(&self) -> u64 {
        match self {
            Self::Pay(Payment { amount, .. })
            | Self::Redeem(amount)
            | Self::Unexplained(amount)
            | Self::Lent(amount)
            | Self::Fee(amount) => *amount,
            Self::Hold(it) => it.total(),
            Self::Mint(_) | Self::TopUp(_) | Self::Rotate | Self::Capture(_) | Self::Govern(_) => 0,
        }
    }

    /// What it adds to the supply.
    pub(crate) fn minted(&self) -> Option<u64> {
        match self {
            Self::Mint(amount) | Self::TopUp(Payment { amount, .. }) => Some(*amount),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Order {
    pub key: Key,
    pub action: Action,
    /// Each attempt carries this as its deadline, on the chain clock as the wallet reckons it.
    pub give_up_at: Time,
}

/// The wallet did not take the order, and nothing has changed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("an idempotency key is 1 to {MAX_KEY_BYTES} bytes of text, with no control characters")]
    BadKey,
    #[error(
        "an idempotency key must not begin with the character U+FDD0, which wallets keep for their own use"
    )]
    ReservedKey,
    #[error("idempotency key {0:?} was already used with other details")]
    KeyReused(Key),
    #[error("an amount must be at least 1")]
    ZeroAmount,
    #[error("a memo may have at most {MAX_MEMO_BYTES} bytes, and this has {0}")]
    MemoTooLong(usize),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(transparent)]
    Policy(#[from] PolicyError),
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    #[error("only the issuer mints and redeems")]
    NotIssuer,
    #[error("a top-up is final, so it takes no time for reclaiming")]
    RevocableTopUp,
    #[error("this recovery phrase belongs to another account")]
    WrongPhrase,
    #[error(
        "that payment cannot be reclaimed: it is final, or has been claimed or reclaimed already"
    )]
    NotReclaimable,
    #[error("the wallet already has {MAX_ORDERS} unfinished orders")]
    TooManyOrders,
    #[error("this wallet can only read the account, since it has no key that signs")]
    ViewOnly,
    #[error("a hold is for another account")]
    HoldForItself,
    #[error(
        "a hold or a period lasts from a second to a year, and is written like 90s, 15min, 2h, 3days, 1week or 1month"
    )]
    BadPeriod,
    #[error("a mandate has 1 to {MAX_PERIODS} periods, whose amounts add up to less than 2^64")]
    BadPeriodCount,
}

/// Why an order will never commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Failure {
    #[error("overdraft: the account and the notes waiting for it do not hold enough")]
    Overdraft,
    #[error("overflow: the supply would pass 2^64 - 1")]
    Overflow,
    #[error("it was not committed by its give-up time")]
    GaveUp,
    #[error("its idempotency key was already used with other details")]
    KeyReused,
    #[error("nothing can be sealed to the key in that address")]
    UnusableAddress,
    #[error("the account is not open yet: it must receive a payment first")]
    NotOpen,
    #[error("rotating needs the recovery phrase, and works at most 255 times")]
    NoNextKey,
    #[error("it was cancelled")]
    Cancelled,
    #[error("it was cancelled, or has failed, on another device")]
    Voided,
    /// See `Wallet::withdraw`. It is no final answer.
    #[error("it was stopped, since the history that it was checked against has changed")]
    Withdrawn,
    /// No final answer either: such an account can make no transaction, and so void no key.
    #[error("the account has never had money")]
    Unfunded,
    /// Nor is this: another role, another day or more approvals may allow the order.
    #[error(transparent)]
    Forbidden(Forbidden),
    #[error("the hold had ended: it expired, or was captured, released or cancelled")]
    HoldEnded,
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use tally_protocol::{SealingKey, hpke, testing::TestNetwork};

    use super::*;
    use crate::{Keys, Seed};

    #[test]
    fn an_address_is_refused_exactly_when_nothing_can_be_sealed_to_it() {
        let network = TestNetwork::default().genesis.network();
        let own = Keys::new(&Seed::from_bytes([1; 32]), &network).address();
        let mut keys: Vec<_> = EIGHT_TORSION.map(|it| it.to_montgomery().0).into();
        for low in 0..=u8::MAX {
            // Small numbers, and those around the field's prime.
            for (middle, high) in [(0, 0), (0xff, 0x7f)] {
                let mut key = [middle; 32];
                (key[0], key[31]) = (low, high);
                keys.push(key);
            }
        }
        for (mut key, unused_bit) in keys.into_iter().flat_map(|it| [(it, 0), (it, 0x80)]) {
            key[31] |= unused_bit;
            let sealing_key = SealingKey(key);
            let payment = Payment::new(Address { sealing_key, ..own }, 1);
            let seals = hpke::seal(&sealing_key, b"", b"", b"").is_ok();
            assert_eq!(payment.check_sealable().is_ok(), seals, "{key:?}");
        }
    }
}
