//! The rules of a transaction.

use bytes::Bytes;
use tally_proof::{Effort, Prover};
use tally_protocol::{
    AccountId, BlockPath, Charter, DecodeError, Genesis, Hash, Header, Intent, Nullifier,
    ProofError, Reference, Rulebook, RulebookId, SignatureBatch, Supply, Tiers, Transaction,
    VERSION,
};

use crate::{
    Address, AddressError, Forbidden, HoldError, InputNote, MAX_MEMO_BYTES, Moment, Note,
    OutputNote, PolicyError, Ruled, SealError, Witness, limits,
    ruled::{Span, Transition},
};

/// No message holds an amount, since a prover's refusal passes through the gateway.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum KernelError {
    #[error("the account's owner did not sign this transaction")]
    NotSignedByOwner,
    #[error("the witness does not match the intent's {0}")]
    Mismatch(&'static str),
    #[error(
        "the new key must sign a rotation too: update the wallet to 0.6.0 or later, and rotate again"
    )]
    NotSignedByNewKey,
    #[error(
        "the intent is not what the account's rules and the rulebook give: if this lasts, update the wallet"
    )]
    OtherContents,
    #[error("an owner's key must be a sound Ed25519 key, not one under which anyone can sign")]
    UnsoundKey,
    #[error("an account is opened by consuming a note")]
    OpensWithNothing,
    #[error(transparent)]
    NotInChain(#[from] ProofError),
    #[error("a consumed note belongs to another account, or cannot be reclaimed yet")]
    AnothersNote,
    #[error("a note must hold an amount of at least 1")]
    EmptyNote,
    #[error("a memo may have at most {MAX_MEMO_BYTES} bytes")]
    MemoTooLong,
    #[error("a reclaimable note must name the paying account as its sender, and a chain time")]
    WrongSender,
    #[error("only the issuer mints and redeems")]
    NotIssuer,
    #[error("overdraft: the account does not hold enough")]
    Overdraft,
    #[error("overflow: the balance would pass 2^64 - 1")]
    Overflow,
    #[error("value is not conserved")]
    NotConserved,
    #[error(transparent)]
    Hold(#[from] HoldError),
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    #[error(transparent)]
    Policy(#[from] PolicyError),
    #[error(transparent)]
    Intent(#[from] DecodeError),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(transparent)]
    Seal(#[from] SealError),
}

/// A transaction that the kernel has accepted, and the rulebook under which it did.
#[derive(Debug, Clone)]
pub struct Executed(Transaction, RulebookId);

impl Executed {
    pub fn transaction(&self) -> &Transaction {
        &self.0
    }

    pub fn prove(&self, prover: &Prover, effort: Effort) -> Bytes {
        prover.prove_under(self.1, self.0.id(), effort)
    }
}

/// `anchor_path` shows the witness's anchor under `reference`. It is empty if the witness has no
/// anchor, or if that is the reference itself.
pub fn execute(
    genesis: &Genesis,
    charter: &Charter,
    rulebook: &Rulebook,
    intent: &Intent,
    witness: &Witness,
    reference: &Header,
    anchor_path: &[Hash],
) -> Result<Executed, KernelError> {
    run(
        genesis,
        charter,
        rulebook,
        (intent, witness, reference, anchor_path),
        false,
    )
}

/// The arguments of one [`execute`].
pub type Execution<'a> = (&'a Intent, &'a Witness, &'a Header, &'a [Hash]);

/// What [`execute`] gives for each, in order. Plain accounts' signatures are checked together, which
/// costs about a third as much, and one by one only if that fails.
pub fn execute_all(
    genesis: &Genesis,
    charter: &Charter,
    rulebook: &Rulebook,
    all: &[Execution],
) -> Vec<Result<Executed, KernelError>> {
    let mut signatures = SignatureBatch::default();
    for (intent, witness, ..) in all.iter().filter(|it| it.1.ruled.is_none()) {
        signatures.add(&witness.old.owner, &intent.id().into(), &witness.signature);
    }
    let are_signed = all.len() > 1 && signatures.all_valid();
    all.iter()
        .map(|&one| run(genesis, charter, rulebook, one, are_signed))
        .collect()
}

fn run(
    genesis: &Genesis,
    charter: &Charter,
    rulebook: &Rulebook,
    (intent, witness, reference, anchor_path): Execution,
    is_known_signed: bool,
) -> Result<Executed, KernelError> {
    let Witness {
        old,
        new,
        anchor,
        blocks,
        inputs,
        ruled,
        ..
    } = witness;
    let account = intent.account();

    if intent.version() != VERSION {
        return Err(DecodeError::UnknownVersion(intent.version()).into());
    }
    if ruled.is_none() {
        check_owner(intent, witness, is_known_signed)?;
    }
    matches(
        old.commitment(&account) == intent.old_commitment(),
        "old commitment",
    )?;
    matches(
        new.commitment(&account) == intent.new_commitment(),
        "new commitment",
    )?;
    matches(
        old.nonce.checked_add(1) == Some(new.nonce) && new.nonce == intent.nonce(),
        "nonce",
    )?;
    if old.is_unopened() {
        // The empty commitment names no owner, so the id must.
        if AccountId::derive(&genesis.network(), &old.owner) != account {
            return Err(KernelError::NotSignedByOwner);
        }
        if inputs.is_empty() && !matches!(intent.supply(), Supply::Mint(_)) {
            return Err(KernelError::OpensWithNothing);
        }
    }

    let shows_nothing = inputs.is_empty() && ruled.iter().all(|it| it.refunds.is_empty());
    matches(blocks.len() <= inputs.len(), "nullifiers")?;
    matches(anchor.is_none() == shows_nothing, "nullifiers")?;
    if let Some(anchor) = anchor {
        reference.check_ancestor(anchor, anchor_path)?;
        blocks.iter().try_for_each(|block| block.check(anchor))?;
    }
    let clock_ms = genesis.clock_at(reference);
    let spent = nullifiers(genesis, &account, clock_ms, blocks, inputs)?;
    check_issuer(genesis, charter, &account, intent.supply())?;
    let span = Span::new(clock_ms.into(), intent.deadline().into());
    let tiers = tiers_of(genesis, charter, rulebook, &account);
    limits::check_bond(genesis, rulebook, &account, witness, clock_ms.into())?;
    match ruled {
        None => check_plain(tiers, intent, witness, &spent)?,
        Some(ruled) => {
            let terms = (tiers, rulebook.owed_bound());
            check_ruled(genesis, terms, intent, witness, ruled, &spent, span)?;
        }
    }
    crate::hold::check(genesis, intent, witness, &spent, clock_ms.into())?;
    let transaction = Transaction {
        intent: intent.clone(),
        reference: Reference::of(reference),
    };
    Ok(Executed(transaction, rulebook.id()))
}

fn check_owner(
    intent: &Intent,
    witness: &Witness,
    is_known_signed: bool,
) -> Result<(), KernelError> {
    let (old, new) = (witness.old.owner, witness.new.owner);
    if !old.is_sound() || (new != old && !new.is_sound()) {
        return Err(KernelError::UnsoundKey);
    }
    if !is_known_signed && !old.signed(&intent.id().into(), &witness.signature) {
        return Err(KernelError::NotSignedByOwner);
    }
    // Or else the new "key" could be the hash of rules that the kernel never wrote.
    if let Some(key) = witness.next_key()
        && !(witness.countersignature).is_some_and(|it| key.signed(&intent.id().into(), &it))
    {
        return Err(KernelError::NotSignedByNewKey);
    }
    Ok(())
}

fn check_plain(
    tiers: Option<&Tiers>,
    intent: &Intent,
    witness: &Witness,
    spent: &[(u64, Nullifier)],
) -> Result<(), KernelError> {
    let nullifiers = spent.iter().map(|(_, nullifier)| *nullifier);
    matches(intent.nullifiers().eq(nullifiers), "nullifiers")?;

    let made = || witness.outputs.iter().map(|output| &output.note);
    made().try_for_each(|note| check_output(&intent.account(), note))?;
    let commitments = intent.outputs().map(|output| output.commitment);
    matches(commitments.eq(made().map(Note::commitment)), "output notes")?;
    let mailboxes =
        (witness.outputs.iter()).map(|it| it.address_tag.mailbox_of(&it.note.recipient));
    matches(
        intent.outputs().map(|output| output.tag).eq(mailboxes),
        "mailboxes",
    )?;

    let balance = new_balance(
        witness.old.balance,
        intent.supply(),
        &witness.inputs,
        made(),
    )?;
    if balance != witness.new.balance {
        return Err(KernelError::NotConserved);
    }
    if let Some(tiers) = tiers {
        let consumed = (&witness.inputs[..], spent);
        limits::check_plain(tiers, &intent.account(), &witness.new, consumed, made())?;
    }
    Ok(())
}

fn check_ruled(
    genesis: &Genesis,
    (tiers, owed_bound): (Option<&Tiers>, u64),
    intent: &Intent,
    witness: &Witness,
    ruled: &Ruled,
    spent: &[(u64, Nullifier)],
    span: Span,
) -> Result<(), KernelError> {
    let (outputs, keys) = (&witness.outputs, &ruled.sealing_keys);
    // This comes before any is sealed, and so bounds that work.
    let are_listed = keys.len() == outputs.len() && outputs.len() <= intent.outputs().len();
    matches(are_listed, "output notes")?;
    let addressed = |(OutputNote { note, address_tag }, key): (&OutputNote, &_)| {
        let to = Address {
            network: genesis.network().prefix(),
            account: note.recipient,
            sealing_key: *key,
            tag: *address_tag,
        };
        (note.clone(), to)
    };
    let mut transition = Transition {
        genesis,
        tiers,
        owed_bound,
        account: intent.account(),
        old: witness.old,
        new_salt: witness.new.salt,
        deadline: intent.deadline(),
        supply: intent.supply(),
        anchor: witness.anchor.as_ref(),
        inputs: &witness.inputs,
        spent,
        outputs: &Vec::from_iter(outputs.iter().zip(keys).map(addressed)),
        ruled,
        is_of_release_5: false,
    };
    let annex = crate::RuledRecord::split(intent.record()).map_or(&[][..], |it| it.annex);
    let (mut effects, fields) = (transition.apply(span, annex)?, intent.to_fields());
    if effects.fields != fields && !ruled.leaves_version_2() {
        transition.is_of_release_5 = true;
        effects = transition.apply(span, annex)?;
    }
    if effects.fields != fields {
        return Err(KernelError::OtherContents);
    }
    if !(effects.signer).signed(&intent.id().into(), &witness.signature) {
        return Err(KernelError::NotSignedByOwner);
    }
    Ok(())
}

/// Each input's position and nullifier. The position comes from the note's path, never from the
/// witness's word.
pub(crate) fn nullifiers(
    genesis: &Genesis,
    account: &AccountId,
    clock_ms: u64,
    blocks: &[BlockPath],
    inputs: &[InputNote],
) -> Result<Vec<(u64, Nullifier)>, KernelError> {
    let nullifier = |InputNote { note, path }: &InputNote| {
        let found = blocks.binary_search_by_key(&path.height, |block| block.header.height);
        let block = &blocks[found.map_err(|_| ProofError("a note's block is missing"))?];
        let position = path.check(&block.header, &note.commitment())?;
        let made = genesis.clock_at(&block.header).into();
        if !note.may_be_consumed_by(genesis, account, made, clock_ms.into()) {
            return Err(KernelError::AnothersNote);
        }
        Ok((position, note.nullifier(genesis, position)))
    };
    inputs.iter().map(nullifier).collect()
}

pub(crate) fn check_output(account: &AccountId, note: &Note) -> Result<(), KernelError> {
    if note.amount == 0 && note.change_of().is_none() {
        Err(KernelError::EmptyNote)
    } else if note.memo.len() > MAX_MEMO_BYTES {
        Err(KernelError::MemoTooLong)
    } else if note.reclaim().is_some_and(|reclaim| {
        reclaim.sender != *account || matches!(reclaim.from, Moment::Height(_))
    }) {
        Err(KernelError::WrongSender)
    } else {
        Ok(())
    }
}

/// The tiers that bind `account`. None binds the issuer.
pub fn tiers_of<'a>(
    genesis: &Genesis,
    charter: &Charter,
    rulebook: &'a Rulebook,
    account: &AccountId,
) -> Option<&'a Tiers> {
    rulebook
        .tiers()
        .filter(|_| *account != genesis.issuer_under(charter))
}

/// Only the issuer that `charter` names may mint or redeem.
pub fn check_issuer(
    genesis: &Genesis,
    charter: &Charter,
    account: &AccountId,
    supply: Supply,
) -> Result<(), KernelError> {
    if supply != Supply::Unchanged && *account != genesis.issuer_under(charter) {
        return Err(KernelError::NotIssuer);
    }
    Ok(())
}

pub(crate) fn new_balance<'a>(
    balance: u64,
    supply: Supply,
    inputs: &[InputNote],
    outputs: impl IntoIterator<Item = &'a Note>,
) -> Result<u64, KernelError> {
    let issued = match supply {
        Supply::Unchanged => 0,
        Supply::Mint(amount) => i128::from(amount),
        Supply::Redeem(amount) => -i128::from(amount),
    };
    let received: i128 = inputs
        .iter()
        .map(|input| i128::from(input.note.amount))
        .sum();
    let sent: i128 = outputs
        .into_iter()
        .map(|note| i128::from(note.amount))
        .sum();
    let balance = i128::from(balance) + issued + received - sent;
    balance.try_into().map_err(|_| {
        if balance < 0 {
            KernelError::Overdraft
        } else {
            KernelError::Overflow
        }
    })
}

pub(crate) fn matches(holds: bool, field: &'static str) -> Result<(), KernelError> {
    if holds {
        Ok(())
    } else {
        Err(KernelError::Mismatch(field))
    }
}
