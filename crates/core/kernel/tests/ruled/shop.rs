//! A ruled account with a role of each kind, and a clock that the test moves.

use std::sync::Arc;

use tally_kernel::{
    AccountState, Actor, Approval, Draft, Forbidden, KernelError, Note, Policy, Power, Proposal,
    Role, Ruled, Rules, SignedIntent, Subject, execute,
};
use tally_protocol::{
    Genesis, Header, Rulebook,
    testing::{TestNetwork, key},
};

use crate::common::{Person, reference};

pub const DELAY_MS: u64 = 100_000;
pub const LIFE_MS: u64 = 1000;

/// An actor, and the seed of its key.
pub type Who = (Actor, u8);
pub const OWNER: Who = (Actor::Member { role: 0, key: 0 }, 1);
pub const TILL: Who = (Actor::Member { role: 1, key: 0 }, 11);
pub const CLERK: Who = (Actor::Member { role: 2, key: 0 }, 12);
/// Needs one of 14 and 15 too.
pub const DIRECTOR: Who = (Actor::Member { role: 3, key: 0 }, 13);
/// Both 16 and 17.
pub const GUARDIANS: u8 = 4;

pub struct Shop {
    pub genesis: Genesis,
    pub rulebook: Rulebook,
    pub own: Person,
    pub customer: Person,
    pub state: AccountState,
    pub rules: Option<Arc<Rules>>,
    pub now_ms: u64,
}

pub fn forbidden(why: Forbidden) -> Result<(), KernelError> {
    Err(why.into())
}

pub fn ruled(draft: &mut Draft) -> &mut Ruled {
    draft.ruled.as_mut().unwrap()
}

impl Shop {
    pub fn plain() -> Self {
        let genesis = TestNetwork::new(
            3,
            |it| it.issuer = key(1).public(),
            |_| TestNetwork::default().genesis.funding().clone(),
        )
        .genesis;
        Self::plain_on(genesis)
    }

    pub fn plain_on(genesis: Genesis) -> Self {
        Self {
            rulebook: Rulebook::FIRST,
            own: Person::new(&genesis, 1),
            customer: Person::new(&genesis, 2),
            state: AccountState::funded(key(1).public(), 1000),
            rules: None,
            now_ms: 5000,
            genesis,
        }
    }

    pub fn open() -> Self {
        let mut shop = Self::plain();
        shop.commit(shop.setting((Actor::Owner, 1), shop.policy()), 1)
            .unwrap();
        shop
    }

    pub fn policy(&self) -> Policy {
        let role = |name, power, seeds: &[u8]| Role {
            keys: seeds.iter().map(|it| key(*it).public().into()).collect(),
            threshold: seeds.len().min(2) as u8,
            ..Role::of(name, power, key(0).public().into())
        };
        let mut policy = Policy::of_one_key(&self.own.address, key(1).public().into());
        policy.recovery_delay_ms = DELAY_MS;
        policy.roles.extend([
            Role {
                daily_transactions: Some(2),
                ..role("till", Power::Till, &[11])
            },
            Role {
                daily_amount: Some(100),
                ..role("clerk", Power::Pay, &[12])
            },
            role("board", Power::Govern, &[13, 14, 15]),
            role("guardians", Power::Recover, &[16, 17]),
        ]);
        policy
    }

    pub fn taking(&self, (actor, _): Who, notes: &[Note]) -> Draft {
        let deadline = self.now_ms + LIFE_MS;
        Draft {
            old: self.state,
            tiers: self.rulebook.tiers().cloned(),
            owed_bound: self.rulebook.owed_bound(),
            deadline,
            ruled: Some(Ruled::new(
                self.rules.clone(),
                actor,
                self.now_ms.into(),
                deadline.into(),
            )),
            ..self.own.draft(&self.genesis, 0, notes)
        }
    }

    pub fn paying(&self, who: Who, amount: u64) -> Draft {
        Draft {
            outputs: vec![(self.customer.note(amount), self.customer.address)],
            ..self.taking(who, &[])
        }
    }

    pub fn setting(&self, who: Who, policy: Policy) -> Draft {
        let mut draft = self.taking(who, &[]);
        ruled(&mut draft).policy = Some(policy.into());
        draft
    }

    /// `signers` gives each one's place in the role, and its seed.
    pub fn approval(&self, subject: &Subject, signers: &[(u8, u8)]) -> Approval {
        let proposal = Proposal {
            id: [3; 16],
            expiry: self.now_ms + LIFE_MS,
            era: 0,
        };
        let stamp = proposal.stamp(&self.genesis.network(), &self.own.address.account, subject);
        let sign = |(place, seed): &(u8, u8)| (*place, key(*seed).sign(&stamp.digest));
        Approval {
            proposal,
            signatures: signers.iter().map(sign).collect(),
        }
    }

    pub fn sign(&self, draft: Draft, seed: u8) -> Result<SignedIntent, KernelError> {
        let unsigned = draft.prepare(&self.genesis, b"annex".to_vec())?;
        let signature = key(seed).sign(&unsigned.intent.id().into());
        Ok(unsigned.signed(signature))
    }

    /// As a prover would, which gets only the witness's bytes.
    pub fn execute(
        &self,
        SignedIntent { intent, witness }: &SignedIntent,
    ) -> Result<(), KernelError> {
        let sent = borsh::from_slice(&borsh::to_vec(witness).unwrap()).unwrap();
        let (reference, path) = reference(&self.genesis, witness.anchor.as_ref());
        let reference = Header {
            clock_ms: self.now_ms,
            ..reference
        };
        let charter = self.genesis.first_charter();
        execute(
            &self.genesis,
            &charter,
            &self.rulebook,
            intent,
            &sent,
            &reference,
            &path,
        )
        .map(drop)
    }

    pub fn commit(&mut self, draft: Draft, seed: u8) -> Result<(), KernelError> {
        let signed = self.sign(draft, seed)?;
        self.execute(&signed)?;
        (self.state, self.rules) = (
            signed.witness.new,
            signed.witness.ruled.and_then(|it| it.after),
        );
        Ok(())
    }

    pub fn pay(&mut self, who: Who, amount: u64) -> Result<(), KernelError> {
        self.commit(self.paying(who, amount), who.1)
    }

    pub fn take(&mut self, who: Who, notes: &[Note]) -> Result<(), KernelError> {
        self.commit(self.taking(who, notes), who.1)
    }
}
