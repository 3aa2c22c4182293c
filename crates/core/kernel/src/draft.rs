//! Builds an intent that the kernel will accept.

use tally_protocol::{
    AccountId, BlockPath, Genesis, Header, Intent, IntentFields, Output, PublicKey, Rulebook,
    Signature, SigningKey, Supply, Tiers,
};

use crate::{
    AccountState, Address, InputNote, KernelError, Note, OutputNote, Ruled, Salt, SignerKey,
    Witness,
    execute::{check_output, new_balance, nullifiers},
    limits, map_on_cores,
    ruled::{Span, Transition},
};

/// Fewer notes than this are sealed sooner than other threads would wake.
const NOTES_PER_THREAD: usize = 64;

/// What an owner wants one transaction to do.
#[derive(Debug, Clone)]
pub struct Draft {
    pub account: AccountId,
    pub old: AccountState,
    /// Differs from `old.owner` only to rotate the key. The witness then needs its countersignature.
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
    /// For an account that is ruled, or becomes so. `new_owner` then does not matter.
    pub ruled: Option<Ruled>,
    /// Those that the prover will apply, as far as the wallet knows.
    pub tiers: Option<Tiers>,
    /// That of the rulebook which has `tiers`.
    pub owed_bound: u64,
}

/// An intent that waits for its signature, which may come from outside this program.
#[derive(Debug, Clone)]
pub struct UnsignedIntent {
    pub intent: Intent,
    /// The key that must sign the intent's id.
    pub signer: SignerKey,
    /// Its signature is zeros.
    pub witness: Witness,
}

impl UnsignedIntent {
    pub fn signed(self, signature: Signature) -> SignedIntent {
        SignedIntent {
            intent: self.intent,
            witness: Witness {
                signature,
                ..self.witness
            },
        }
    }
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
            ruled: None,
            tiers: None,
            owed_bound: Rulebook::FIRST.owed_bound(),
        }
    }

    /// A plain account's state after this transaction, which the caller needs first, for the record.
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
            has_written_rules: false,
        })
    }

    /// Seals the notes and signs. `record` is already sealed to the owner.
    pub fn sign(
        self,
        genesis: &Genesis,
        owner: &SigningKey,
        record: Vec<u8>,
    ) -> Result<SignedIntent, KernelError> {
        let unsigned = self.prepare(genesis, record)?;
        if unsigned.signer != owner.public().into() {
            return Err(KernelError::NotSignedByOwner);
        }
        let signature = owner.sign(&unsigned.intent.id().into());
        Ok(unsigned.signed(signature))
    }

    /// Does all but sign. In a ruled account's intent, `record` becomes the annex.
    pub fn prepare(
        mut self,
        genesis: &Genesis,
        record: Vec<u8>,
    ) -> Result<UnsignedIntent, KernelError> {
        let (account, deadline, inputs) = (self.account, self.deadline, &self.inputs);
        self.blocks.sort_by_key(|block| block.header.height);
        self.blocks.dedup_by_key(|block| block.header.height);
        (self.blocks).retain(|block| {
            inputs
                .iter()
                .any(|it| it.path.height == block.header.height)
        });
        if inputs.is_empty() && self.ruled.iter().all(|it| it.refunds.is_empty()) {
            self.anchor = None;
        }
        let spent = &nullifiers(genesis, &account, deadline, &self.blocks, inputs)?;

        let (signer, new, fields) = if let Some(ruled) = &mut self.ruled {
            ruled.sealing_keys = self.outputs.iter().map(|(_, to)| to.sealing_key).collect();
            let transition = Transition {
                genesis,
                tiers: self.tiers.as_ref(),
                owed_bound: self.owed_bound,
                account,
                old: self.old,
                new_salt: self.new_salt,
                deadline,
                supply: self.supply,
                anchor: self.anchor.as_ref(),
                inputs,
                spent,
                outputs: &self.outputs,
                ruled,
                is_of_release_5: false,
            };
            // As for a reclaim, a draft may be made before the time that it waits for.
            let effects = transition.apply(Span::new(deadline.into(), deadline.into()), &record)?;
            ruled.after = Some(effects.rules);
            (effects.signer, effects.new, effects.fields)
        } else {
            let new = self.new_state()?;
            let made = || self.outputs.iter().map(|(note, _)| note);
            made().try_for_each(|note| check_output(&account, note))?;
            if let Some(tiers) = &self.tiers {
                limits::check_plain(tiers, &account, &new, (inputs, spent), made())?;
            }
            let fields = IntentFields {
                account,
                nonce: new.nonce,
                old_commitment: self.old.commitment(&account),
                new_commitment: new.commitment(&account),
                deadline,
                supply: self.supply,
                nullifiers: spent.iter().map(|(_, nullifier)| *nullifier).collect(),
                outputs: seal_all(genesis, &self.outputs)?,
                record,
            };
            (self.old.owner.into(), new, fields)
        };

        let outputs = self.outputs.into_iter().map(|(note, to)| OutputNote {
            note,
            address_tag: to.tag,
        });
        Ok(UnsignedIntent {
            intent: fields.encode(&genesis.network())?,
            signer,
            witness: Witness {
                old: self.old,
                new,
                anchor: self.anchor,
                blocks: self.blocks,
                inputs: self.inputs,
                outputs: outputs.collect(),
                signature: Signature([0; 64]),
                ruled: self.ruled.map(Box::new),
                countersignature: None,
            },
        })
    }
}

pub(crate) fn seal_all(
    genesis: &Genesis,
    outputs: &[(Note, Address)],
) -> Result<Vec<Output>, KernelError> {
    let network = genesis.network();
    let seal = move |(note, to): &(Note, Address)| {
        to.check_network(&network)?;
        if note.recipient != to.account {
            return Err(KernelError::Mismatch("output notes"));
        }
        Ok(note.seal(to)?)
    };
    map_on_cores(outputs, NOTES_PER_THREAD, seal)
        .into_iter()
        .collect()
}
