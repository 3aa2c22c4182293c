//! Builds an intent that the kernel will accept.

use tally_protocol::{
    AccountId, BlockPath, Genesis, Header, Intent, IntentFields, PublicKey, SigningKey, Supply,
};

use crate::{
    AccountState, Address, InputNote, KernelError, Note, OutputNote, Salt, Witness,
    execute::{check_output, new_balance, nullifiers},
    map_on_cores,
};

/// Fewer notes than this are sealed sooner than other threads would wake.
const NOTES_PER_THREAD: usize = 64;

/// What an owner wants one transaction to do.
#[derive(Debug, Clone)]
pub struct Draft {
    pub account: AccountId,
    pub old: AccountState,
    /// Differs from `old.owner` only to rotate the key.
    pub new_owner: PublicKey,
    pub new_salt: Salt,
    /// On the chain clock.
    pub deadline: u64,
    /// The header under which `inputs` are shown. It does not matter if there are none.
    pub anchor: Option<Header>,
    /// The blocks that hold `inputs`, with their paths to `anchor`. Order, repeats and blocks
    /// that hold no input do not matter.
    pub blocks: Vec<BlockPath>,
    pub inputs: Vec<InputNote>,
    pub outputs: Vec<(Note, Address)>,
    pub supply: Supply,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedIntent {
    pub intent: Intent,
    pub witness: Witness,
}

impl Draft {
    /// A transaction that does nothing yet.
    pub fn new(account: AccountId, old: AccountState, new_salt: Salt, deadline: u64) -> Self {
        Self {
            account,
            old,
            new_owner: old.owner,
            new_salt,
            deadline,
            anchor: None,
            blocks: Vec::new(),
            inputs: Vec::new(),
            outputs: Vec::new(),
            supply: Supply::Unchanged,
        }
    }

    /// The state after this transaction, which the caller needs first, for the record.
    pub fn new_state(&self) -> Result<AccountState, KernelError> {
        let Self {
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
            balance: new_balance(old.balance, *supply, inputs, made)?,
            salt: self.new_salt,
        })
    }

    /// Seals the notes and signs. `record` is already sealed to the owner.
    pub fn sign(
        self,
        genesis: &Genesis,
        owner: &SigningKey,
        record: Vec<u8>,
    ) -> Result<SignedIntent, KernelError> {
        let new = self.new_state()?;
        let Self {
            account,
            old,
            deadline,
            anchor,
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

        let network = genesis.network();
        let seal = move |(note, to): &(Note, Address)| {
            check_output(&account, note)?;
            to.check_network(&network)?;
            if note.recipient != to.account {
                return Err(KernelError::Mismatch("output notes"));
            }
            Ok(note.seal(to)?)
        };
        let sealed = map_on_cores(&outputs, NOTES_PER_THREAD, seal);
        let intent = IntentFields {
            account,
            nonce: new.nonce,
            old_commitment: old.commitment(&account),
            new_commitment: new.commitment(&account),
            deadline,
            supply,
            nullifiers: nullifiers(genesis, &account, deadline, &blocks, &inputs)?,
            outputs: sealed.into_iter().collect::<Result<_, _>>()?,
            record,
        }
        .encode(&genesis.network())?;

        let signature = owner.sign(&intent.id().into());
        let outputs = outputs.into_iter().map(|(note, to)| OutputNote {
            note,
            address_tag: to.tag,
        });
        let outputs = outputs.collect();
        let witness = Witness {
            old,
            new,
            anchor: anchor.filter(|_| !inputs.is_empty()),
            blocks,
            inputs,
            outputs,
            signature,
        };
        Ok(SignedIntent { intent, witness })
    }
}
