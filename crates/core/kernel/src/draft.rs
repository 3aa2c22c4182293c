//! Builds a transaction that the kernel will accept.

use tally_protocol::{
    AccountId, BlockPath, Genesis, Header, Intent, IntentFields, LIFETIME_BLOCKS, PublicKey,
    SigningKey, Supply,
};

use crate::{
    AccountState, Address, InputNote, KernelError, Note, Salt, Witness,
    execute::{check_output, new_balance, nullifiers},
};

/// What an owner wants one transaction to do.
#[derive(Debug, Clone)]
pub struct Draft {
    pub account: AccountId,
    pub old: AccountState,
    /// Differs from `old.owner` only to rotate the key.
    pub new_owner: PublicKey,
    pub new_salt: Salt,
    pub reference: Header,
    pub expiry: u64,
    /// The blocks that hold `inputs`, with their paths to `reference`. Order, repeats and blocks
    /// that hold no input do not matter.
    pub blocks: Vec<BlockPath>,
    pub inputs: Vec<InputNote>,
    pub outputs: Vec<(Note, Address)>,
    pub supply: Supply,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transaction {
    pub intent: Intent,
    pub witness: Witness,
}

impl Draft {
    /// A transaction that does nothing yet, with the longest lifetime.
    pub fn new(account: AccountId, old: AccountState, new_salt: Salt, reference: Header) -> Self {
        Self {
            account,
            old,
            new_owner: old.owner,
            new_salt,
            expiry: reference.height + LIFETIME_BLOCKS,
            reference,
            blocks: Vec::new(),
            inputs: Vec::new(),
            outputs: Vec::new(),
            supply: Supply::Unchanged,
        }
    }

    /// The state after this transaction, which the caller needs first, for the record.
    pub fn new_state(&self, genesis: &Genesis) -> Result<AccountState, KernelError> {
        let Self {
            account,
            old,
            supply,
            inputs,
            outputs,
            ..
        } = self;
        let made = outputs.iter().map(|(note, _)| note);
        Ok(AccountState {
            owner: self.new_owner,
            nonce: old.nonce + 1,
            balance: new_balance(genesis, account, old.balance, *supply, inputs, made)?,
            salt: self.new_salt,
        })
    }

    /// Seals the notes and signs. `record` is already sealed to the owner.
    pub fn sign(
        self,
        genesis: &Genesis,
        owner: &SigningKey,
        record: Vec<u8>,
    ) -> Result<Transaction, KernelError> {
        let new = self.new_state(genesis)?;
        let Self {
            account,
            old,
            reference,
            expiry,
            mut blocks,
            inputs,
            outputs,
            supply,
            ..
        } = self;
        if owner.public() != old.owner {
            return Err(KernelError::NotSignedByOwner);
        }
        blocks.sort_by_key(|block| block.header.height);
        blocks.dedup_by_key(|block| block.header.height);
        blocks.retain(|block| {
            inputs
                .iter()
                .any(|input| input.path.height == block.header.height)
        });

        let seal = |(note, to): &(Note, Address)| {
            check_output(&account, note)?;
            to.check_network(&genesis.network())?;
            if note.recipient != to.account {
                return Err(KernelError::Mismatch("output notes"));
            }
            Ok(note.seal(to)?)
        };
        let intent = IntentFields {
            account,
            nonce: new.nonce,
            old_commitment: old.commitment(&account),
            new_commitment: new.commitment(&account),
            reference_height: reference.height,
            reference_hash: reference.hash(),
            expiry,
            supply,
            nullifiers: nullifiers(genesis, &account, &reference, &blocks, &inputs)?,
            outputs: outputs.iter().map(seal).collect::<Result<_, _>>()?,
            record,
        }
        .encode(&genesis.network())?;

        let signature = owner.sign(&intent.id().into());
        let outputs = outputs.into_iter().map(|(note, _)| note).collect();
        let witness = Witness {
            old,
            new,
            reference,
            blocks,
            inputs,
            outputs,
            signature,
        };
        Ok(Transaction { intent, witness })
    }
}
