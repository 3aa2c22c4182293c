//! Shows a third party, offline, what one payment paid and to whom.

use serde::{Deserialize, Serialize};
use tally_api::CommittedTransaction;
use tally_kernel::{Address, Note};
use tally_protocol::{
    AccountId, DecodeError, FIRST_VERSION, Hash, HeaderChecker, Intent, IntentId, Keyring, Output,
    Receipt, ReceiptError, SignedCharter, decode, encode,
};

use crate::HeldNote;

const VERSION: u32 = 1;

/// A receipt with one note's opening. The transaction's other notes stay sealed. Its JSON form
/// holds each part's canonical bytes in hex, so that nothing in it can be read without a check.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentProof {
    version: u32,
    #[serde(rename = "statement", with = "hex")]
    intent: Vec<u8>,
    #[serde(with = "hex")]
    receipt: Vec<u8>,
    #[serde(with = "hex")]
    note: Vec<u8>,
    /// Only if genesis's keys do not prove the receipt, since older programs refuse it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    charter: Option<SignedCharter>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("not a Tally receipt: {0}")]
    NotAReceipt(String),
    #[error("the receipt has version {0}, and this program reads version {VERSION}")]
    UnknownVersion(u32),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error("the transaction did not make this note")]
    OtherNote,
    #[error("a hold or its change is no payment, and has no receipt")]
    NoPayment,
    #[error("the payment is to another address")]
    OtherRecipient,
    #[error(
        "the payment is to that address's account, but its wallet will not find it. It can be claimed from this receipt"
    )]
    NotDelivered,
    /// A receipt cannot show whose key that is.
    #[error(
        "the payment is in that address's mailbox, but is not sealed to its key. If the account has rotated, check against its earlier addresses too. If it is sealed to none, it can be claimed from this receipt"
    )]
    OtherSeal,
}

#[derive(Debug, Clone)]
pub struct ProvedPayment {
    pub transaction: IntentId,
    pub payer: AccountId,
    pub nonce: u64,
    pub height: u64,
    /// The hash of that block's header.
    pub block: Hash,
    pub time_ms: u64,
    pub clock_ms: u64,
    pub note: Note,
    /// Among the transaction's outputs.
    index: usize,
    first_output: Hash,
    output: Output,
    is_version_1: bool,
}

impl PaymentProof {
    pub fn new(intent: Vec<u8>, receipt: &Receipt, note: &Note) -> Self {
        Self {
            version: VERSION,
            intent,
            receipt: encode(receipt),
            note: encode(note),
            charter: None,
        }
    }

    /// Adds what a verifier needs who knows nothing but genesis.
    #[must_use]
    pub fn under(mut self, keyring: &Keyring) -> Self {
        let is_enough = self.verify(&HeaderChecker::new(keyring.afresh())).is_ok();
        self.charter = keyring.charter().filter(|_| !is_enough);
        self
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a proof is plain data")
    }

    pub fn from_json(text: &str) -> Result<Self, ProofError> {
        let text = text.trim_start_matches('\u{feff}');
        serde_json::from_str(text).map_err(|why| ProofError::NotAReceipt(why.to_string()))
    }

    pub fn verify(&self, headers: &HeaderChecker) -> Result<ProvedPayment, ProofError> {
        if self.version != VERSION {
            return Err(ProofError::UnknownVersion(self.version));
        }
        if let Some(charter) = &self.charter {
            // A false one changes nothing, and the receipt then fails its own check.
            _ = headers.keyring().adopt(charter);
        }
        let network = headers.genesis().network();
        let intent = Intent::decode(&network, self.intent.clone().into())?;
        let receipt: Receipt = decode("receipt", &self.receipt)?;
        let receipt = receipt.check(headers, intent.id())?;
        let note: Note = decode("note", &self.note)?;
        if note.hold().is_some() || note.change_of().is_some() {
            return Err(ProofError::NoPayment);
        }
        let commitment = note.commitment();
        let mut outputs = intent.outputs().enumerate().peekable();
        let first_output = outputs.peek().ok_or(ProofError::OtherNote)?.1.commitment;
        let found = outputs.find(|(_, output)| output.commitment == commitment);
        let (index, output) = found.ok_or(ProofError::OtherNote)?;
        Ok(ProvedPayment {
            transaction: intent.id(),
            payer: intent.account(),
            nonce: intent.nonce(),
            height: receipt.header().height,
            block: receipt.header().hash(),
            time_ms: receipt.header().time_ms,
            index,
            clock_ms: headers.genesis().clock_at(receipt.header()),
            first_output,
            output: output.to_owned(),
            is_version_1: intent.version() == FIRST_VERSION,
            note,
        })
    }
}

impl ProvedPayment {
    /// The note with its position, if `listed` proves where the transaction's notes are.
    pub fn locate(
        &self,
        headers: &HeaderChecker,
        listed: &CommittedTransaction,
    ) -> Option<HeldNote> {
        let receipt = listed
            .receipt
            .clone()
            .check(headers, self.transaction)
            .ok()?;
        let path = listed.first_note.as_ref()?;
        let first = path.check(receipt.header(), &self.first_output).ok()?;
        Some(HeldNote {
            position: first + self.index as u64,
            height: self.height,
            time_ms: self.time_ms,
            clock_ms: self.clock_ms,
            commitment: self.note.commitment(),
            note: self.note.clone(),
        })
    }

    /// Whether `account` can claim the note, if it is given this receipt.
    pub fn check_account(&self, account: &AccountId) -> Result<(), ProofError> {
        let same = self.note.recipient == *account;
        same.then_some(()).ok_or(ProofError::OtherRecipient)
    }

    /// Whether the note went to the mailbox of `address`, sealed so that its wallet can read it.
    pub fn check_recipient(&self, address: &Address) -> Result<Delivery, ProofError> {
        self.check_account(&address.account)?;
        let is_as_sealed = || self.note.seal(address).is_ok_and(|it| it == self.output);
        match self.is_version_1 {
            true if self.output.tag == address.tag => Ok(Delivery::SealNotShown),
            false if is_as_sealed() => Ok(Delivery::Readable),
            false if self.output.tag == address.mailbox() => Err(ProofError::OtherSeal),
            _ => Err(ProofError::NotDelivered),
        }
    }
}

/// What a receipt shows of its note's way to an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Readable,
    /// The mailbox is right. Version 1 sealed with a random key, so only the recipient can tell
    /// whether the note can be read.
    SealNotShown,
}
