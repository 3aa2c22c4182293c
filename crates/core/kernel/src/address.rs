use std::{fmt, str::FromStr, sync::LazyLock};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{MontgomeryPoint, constants::EIGHT_TORSION};
use tally_protocol::{AccountId, NetworkId, SealingKey, Tag, decode, encode};

const PREFIX: Hrp = Hrp::parse_unchecked("tally");
/// Of the text form, which no later version of the rules has changed.
const VERSION: u8 = 1;

/// The curve's points of small order, and its twist's, which adds only -1.
static SMALL_ORDER: LazyLock<Vec<MontgomeryPoint>> = LazyLock::new(|| {
    let mut minus_one = [0xff; 32];
    (minus_one[0], minus_one[31]) = (0xec, 0x7f);
    let on_the_curve = EIGHT_TORSION[..5].iter().map(|it| it.to_montgomery());
    on_the_curve.chain([MontgomeryPoint(minus_one)]).collect()
});

/// Where to send money. Its text form is Bech32m and starts with `tally1`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address {
    /// `NetworkId::prefix`.
    pub network: [u8; 4],
    pub account: AccountId,
    pub sealing_key: SealingKey,
    /// Version 1 blocks list notes under this. Later ones list them under [`Address::mailbox`].
    pub tag: Tag,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("not a Tally address: it must start with \"tally1\"")]
    NotAnAddress,
    #[error("the address is mistyped or cut short: its checksum does not match")]
    Mistyped,
    #[error("the address is of a version that this program does not know")]
    UnknownVersion,
    #[error("the address belongs to another network")]
    WrongNetwork,
}

impl Address {
    /// Parses text as a person gives it, and refuses another network's address.
    pub fn parse(network: &NetworkId, text: &str) -> Result<Self, AddressError> {
        let address: Self = text.parse()?;
        address.check_network(network)?;
        Ok(address)
    }

    /// The public tag of every note that is sent to this address.
    pub fn mailbox(&self) -> Tag {
        self.tag.mailbox_of(&self.account)
    }

    /// Nothing can be sealed to a key of small order.
    pub fn is_sealable(&self) -> bool {
        !SMALL_ORDER.contains(&MontgomeryPoint(self.sealing_key.0))
    }

    pub fn check_network(&self, network: &NetworkId) -> Result<(), AddressError> {
        if self.network == network.prefix() {
            Ok(())
        } else {
            Err(AddressError::WrongNetwork)
        }
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        // Spreadsheets and phones capitalize the first letter, which Bech32 would refuse.
        let text = text.trim().to_ascii_lowercase();
        if !text.starts_with("tally1") {
            return Err(AddressError::NotAnAddress);
        }
        let checked =
            CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| AddressError::Mistyped)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        match decode("address", &bytes) {
            Ok((VERSION, address)) if checked.hrp() == PREFIX => Ok(address),
            _ => Err(AddressError::UnknownVersion),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(f, PREFIX, &encode(&(VERSION, self)))
            .map_err(|_| fmt::Error)
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
