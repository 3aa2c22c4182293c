//! Owners of ordinary accounts who make up rules, put their hash in a state, and then act under them.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::prelude::*;
use tally_api::Call;
use tally_kernel::{
    AccountState, Actor, Address, Condition, Counters, Draft, InputNote, Note, Policy, Ruled,
    Rules, SignedIntent,
};
use tally_proof::Effort;
use tally_protocol::{
    AccountId, BlockPath, Fee, Grant, NotePath, Reference, SigningKey, Tier, TierGrant,
    Transaction, testing::key,
};

use super::{COLLECTOR, DAILY_CAP, GUARDIAN};
use crate::setting::{OPENING_BALANCE, Setting, pick};
use crate::world::World;

/// How the hash gets into a state.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    Rotation,
    /// A prover of 0.5.0 has proved the rotation.
    Prepared,
    /// It is the first owner of a new account, which the forger pays.
    FirstOwner,
}

const ROUTES: [Route; 4] = [
    Route::Rotation,
    Route::Prepared,
    Route::Prepared,
    Route::FirstOwner,
];
const STAKE: u64 = 2 * DAILY_CAP / 3;

pub(super) struct Forger {
    key: SigningKey,
    route: Route,
    rules: Arc<Rules>,
    /// Of the account that is to have the rules.
    address: Address,
    tries: Vec<Arc<SignedIntent>>,
}

/// Genesis must fund their accounts.
pub(super) fn keys() -> Vec<SigningKey> {
    (150..).take(ROUTES.len()).map(key).collect()
}

pub(super) fn note(to: Address, amount: u64, rng: &mut impl Rng) -> (Note, Address) {
    let note = Note {
        recipient: to.account,
        amount,
        serial: rng.random(),
        memo: String::new(),
        return_address: None,
        condition: Condition::Final,
    };
    (note, to)
}

impl Forger {
    pub fn draw_all(setting: &Setting, rng: &mut impl Rng, keys: Vec<SigningKey>) -> Vec<Self> {
        let all = keys.into_iter().zip(ROUTES);
        all.map(|(key, route)| Self::draw(setting, rng, key, route))
            .collect()
    }

    /// Its certificate has no caps, and is either unsigned or a friend's.
    fn draw(setting: &Setting, rng: &mut impl Rng, key: SigningKey, route: Route) -> Self {
        let (network, friend) = (
            setting.genesis().network(),
            setting.keys[GUARDIAN].address(),
        );
        let own = AccountId::derive(&network, &key.public());
        let fee = Fee {
            basis_points: 1,
            sweep_at: pick(rng, &[1, u64::MAX]),
            collector: (friend.account, friend.sealing_key, friend.tag),
        };
        let grant = TierGrant {
            account: friend.account,
            tier: Tier {
                fee: pick(rng, &[None, Some(fee)]),
                ..Tier::default()
            },
            issued_ms: 0,
            last_day: u32::MAX,
        };
        let mut certificate = grant.sign(&network, &setting.network.authority);
        certificate.grant.account = pick(rng, &[own, friend.account]);
        let policy = Arc::new(Policy {
            certificate: rng.random_bool(0.7).then(|| certificate.into()),
            ..Policy::of_one_key(&friend, key.public().into())
        });
        let owing = |owed| Rules {
            policy: policy.clone(),
            counters: Counters {
                owed,
                ..Counters::default()
            },
            usage: Vec::new(),
            additions: None,
        };
        let mut rules = (pick(rng, &[Fee::USUAL_SWEEP_AT, 1 << 50])..).map(owing);
        let rules = (rules.find(|it| it.owner().is_sound())).expect("half of all hashes are keys");
        let account = match route {
            Route::FirstOwner => AccountId::derive(&network, &rules.owner()),
            Route::Rotation | Route::Prepared => own,
        };
        Self {
            key,
            route,
            rules: rules.into(),
            address: Address { account, ..friend },
            tries: Vec::new(),
        }
    }

    pub fn funded_account(&self, setting: &Setting) -> AccountId {
        AccountId::derive(&setting.genesis().network(), &self.key.public())
    }
}

impl World {
    fn committed_by<'a>(&self, forger: &'a Forger) -> Vec<&'a SignedIntent> {
        let tries = forger.tries.iter().map(|it| &**it);
        tries
            .filter(|it| self.oracle.height_of(it.intent.id()).is_some())
            .collect()
    }

    /// Its balances and unclaimed stake, and the fees that it was really charged and has not paid out.
    pub(super) fn worth_of(&self, forger: &Forger) -> u64 {
        let committed = self.committed_by(forger);
        let Some(last) = committed.iter().skip(1).next_back() else {
            return OPENING_BALANCE;
        };
        let rules = last.witness.ruled.as_ref().and_then(|it| it.after.as_ref());
        let owed = rules.map_or(0, |it| it.counters.owed);
        let left_behind = (OPENING_BALANCE - STAKE) * u64::from(forger.route == Route::FirstOwner);
        left_behind + last.witness.new.balance + owed.saturating_sub(forger.rules.counters.owed)
    }

    /// A forger first pays its stake to the account that is to have the rules. It then claims that, for
    /// a fee that should sweep what it made up, and goes on to pay past the cap.
    pub(super) fn forge(&mut self) -> Result<()> {
        let mut rng = StdRng::from_rng(&mut self.net.rng);
        let index = rng.random_range(0..ROUTES.len());
        let forger = &self.business.as_ref().expect("it was opened").forgers[index];
        let (genesis, rulebook) = (self.setting.genesis(), self.setting.keyring().rulebook());
        let tip = &self.oracle.block(self.oracle.report().height).signed.header;
        let (committed, deadline) = (self.committed_by(forger), tip.clock_ms + 6000);

        let funded = AccountState::funded(forger.key.public(), OPENING_BALANCE);
        let mut draft = Draft::new(
            forger.funded_account(&self.setting),
            funded,
            rng.random(),
            deadline,
        );
        let mut rules = Some(forger.rules.clone());
        match committed[..] {
            [] => {
                draft.outputs.push(note(forger.address, STAKE, &mut rng));
                if forger.route != Route::FirstOwner {
                    draft.new_owner = forger.rules.owner();
                }
            }
            [staking] => {
                self.claim_stake(staking, &mut draft)?;
                draft.old = match forger.route {
                    Route::FirstOwner => AccountState::unopened(forger.rules.owner()),
                    Route::Rotation | Route::Prepared => staking.witness.new,
                };
            }
            [.., last] => {
                let (to, amount) = (
                    self.setting.keys[COLLECTOR].address(),
                    pick(&mut rng, &[1, DAILY_CAP + 1]),
                );
                draft.outputs.push(note(to, amount, &mut rng));
                draft.old = last.witness.new;
                rules = last.witness.ruled.as_ref().and_then(|it| it.after.clone());
            }
        }
        if !committed.is_empty() {
            let owner = Actor::Member { role: 0, key: 0 };
            draft.ruled = Some(Ruled::new(rules, owner, tip.clock(), deadline.into()));
            (draft.account, draft.tiers) = (forger.address.account, rulebook.tiers().cloned());
        }
        let Ok(signed) = draft.sign(genesis, &forger.key, Vec::new()) else {
            return Ok(());
        };

        let call = if committed.is_empty() && forger.route == Route::Prepared {
            let (intent, reference) = (signed.intent.clone(), Reference::of(tip));
            let id = Transaction { intent, reference }.id();
            let prover = self.setting.prover(Grant::Prover, key(101));
            Call::Submit {
                intent: signed.intent.bytes().clone(),
                reference,
                proof: prover.prove_under(rulebook.id(), id, Effort::Timer),
            }
        } else {
            self.job_for(&signed)?
        };
        let signed = Arc::new(signed);
        self.business().forgers[index].tries.push(signed.clone());
        self.send_by_hand(signed, call)
    }

    fn claim_stake(&self, staking: &SignedIntent, draft: &mut Draft) -> Result<()> {
        let note = staking.witness.outputs[0].note.clone();
        let height = self
            .oracle
            .height_of(staking.intent.id())
            .context("it has committed")?;
        let block = self.oracle.block(height);
        let (header, notes) = (block.signed.header.clone(), block.note_tree());
        let index = notes
            .leaves()
            .iter()
            .position(|it| *it == note.commitment());
        let index = index.context("its block lacks the stake")?;
        let path = NotePath {
            height,
            index: index as u32,
            path: notes.path(index),
        };
        draft.inputs.push(InputNote { note, path });
        draft.anchor = Some(header.clone());
        draft.blocks.push(BlockPath {
            header,
            path: Vec::new(),
        });
        Ok(())
    }
}
