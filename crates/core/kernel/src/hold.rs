//! A hold is a note of which its payee may take a part, for a time. The rest goes back to its sender.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, ChainTime, Genesis, Intent, Namespace, Nullifier};

use crate::{Address, Condition, Note, Witness};

/// Its sender is the account of the note's return address. Times count the chain clock's measured
/// milliseconds, so a leap ends no hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// From then on, the payee can take money.
    pub opens_ms: u64,
    /// From then on, only the sender can consume it.
    pub expires_ms: u64,
    /// The sender can also consume it before.
    pub is_cancellable: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HoldError {
    #[error("a hold must be for another account, and carry a usable address of its sender's")]
    WrongReturnAddress,
    #[error("the hold cannot be captured yet")]
    NotOpen,
    #[error("the transaction could commit after the hold's expiry")]
    Expired,
    #[error("what is left of a hold must go back to its sender, as change that is sealed to it")]
    WrongChange,
    #[error("only a consumed hold makes change")]
    StrayChange,
}

impl Note {
    /// What goes back when this hold, at `position`, is consumed and `rest` is left of it.
    pub fn change(&self, position: u64, rest: u64) -> Option<(Self, Address)> {
        let to = self.hold().and(self.return_address)?;
        let serial = Namespace::Change.hash(&(self.serial, position));
        let change = Self {
            recipient: to.account,
            amount: rest,
            serial: *serial.0.first_chunk().expect("a hash is longer"),
            memo: String::new(),
            return_address: None,
            condition: Condition::Change { hold: position },
        };
        Some((change, to))
    }
}

/// `spent` has each input's position. Who may consume each input has been checked, and so has that the
/// witness's outputs are the intent's.
pub(crate) fn check(
    genesis: &Genesis,
    intent: &Intent,
    witness: &Witness,
    spent: &[(u64, Nullifier)],
    reference: ChainTime,
) -> Result<(), HoldError> {
    let account = intent.account();
    let made = || witness.outputs.iter().map(|it| &it.note);
    for note in made().filter(|it| it.hold().is_some()) {
        check_new(genesis, &account, note)?;
    }
    let changes = made().zip(intent.outputs());
    let mut changes = changes
        .filter(|(it, _)| it.change_of().is_some())
        .peekable();
    for (input, &(position, _)) in witness.inputs.iter().zip(spent) {
        let (note, Some(hold)) = (&input.note, input.note.hold()) else {
            continue;
        };
        let is_payee = note.recipient == account;
        let Some((change, output)) = changes.next_if(|(it, _)| it.change_of() == Some(position))
        else {
            require(!is_payee, HoldError::WrongChange)?;
            continue;
        };
        // What a sender kept back would read, on its other devices, as taken by the payee.
        let least = if is_payee { 0 } else { note.amount };
        require(
            (least..=note.amount).contains(&change.amount),
            HoldError::WrongChange,
        )?;
        let due = note.change(position, change.amount);
        let due = due.and_then(|(change, to)| change.seal(&to).ok());
        require(due == Some(output.to_owned()), HoldError::WrongChange)?;
        if is_payee {
            let expiry =
                ChainTime::from(hold.expires_ms).postponed(ChainTime::default(), reference);
            require(intent.deadline() < expiry.into(), HoldError::Expired)?;
            let takes_nothing = change.amount == note.amount;
            require(
                takes_nothing || hold.opens_ms <= reference.measured_ms(),
                HoldError::NotOpen,
            )?;
        }
    }
    require(changes.next().is_none(), HoldError::StrayChange)
}

/// If no change could be sealed to its sender, a hold that looks firm could never be captured.
fn check_new(genesis: &Genesis, account: &AccountId, hold: &Note) -> Result<(), HoldError> {
    let is_usable = |it: Address| {
        it.account == *account && it.check_network(&genesis.network()).is_ok() && it.is_sealable()
    };
    let is_sound = hold.recipient != *account && hold.return_address.is_some_and(is_usable);
    require(is_sound, HoldError::WrongReturnAddress)
}

fn require(is_true: bool, otherwise: HoldError) -> Result<(), HoldError> {
    is_true.then_some(()).ok_or(otherwise)
}
