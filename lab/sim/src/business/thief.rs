//! A thief who has the file of the till or the clerk, and a program of its own.

use std::sync::Arc;

use anyhow::Result;
use rand::prelude::*;
use tally_api::Call;
use tally_kernel::{Actor, Draft, InputNote, Ruled, SignedIntent, Upgrade, Witness};
use tally_protocol::{Namespace, SigningKey};

use super::{COLLECTOR, SHOP, forger::note};
use crate::device::Question;
use crate::network::Node;
use crate::setting::{GATEWAYS, millis, pick};
use crate::world::World;

/// By the recipe in `docs/wallet-rules.md`.
fn stolen_key(device: usize) -> SigningKey {
    let steps: [(&str, &[u8]); 3] = [("member", &[]), ("generation", &[0]), ("owner", &[])];
    let derive = |secret: [u8; 32], (purpose, context)| {
        Namespace::WalletKey.hash(&(secret, purpose, context)).0
    };
    SigningKey::from_seed(&steps.into_iter().fold([device as u8; 32], derive))
}

impl World {
    /// Under any role, it pays itself, or ends a hold that one of the shop's devices has tried to. It
    /// names any amount and deadline, garbles the annex, tries to move the account to version 2, and may
    /// send the job much later.
    pub(super) fn steal(&mut self, index: usize) -> Result<()> {
        let (wallet, rng) = (&self.devices[index].wallet, &mut self.net.rng);
        let (Some(old), Some(rules)) = (wallet.progress().state, wallet.rules()) else {
            return Ok(());
        };
        let (genesis, seen_ms) = (self.setting.genesis(), wallet.progress().seen_clock_ms);
        let deadline = seen_ms + pick(rng, &[2000, 6000, 20_000]);
        let actor = Actor::Member {
            role: pick(rng, &[0, 1, 1, 2, 2, 3]),
            key: 0,
        };
        let rulebook = self.setting.keyring().rulebook();
        let mut draft = Draft {
            ruled: Some(Ruled::new(
                Some(rules.clone()),
                actor,
                seen_ms.into(),
                deadline.into(),
            )),
            tiers: rulebook.tiers().filter(|_| rng.random_bool(0.8)).cloned(),
            ..Draft::new(wallet.account(), old, rng.random(), deadline)
        };
        if self.business.iter().any(|it| it.upgrades) && rng.random_bool(0.3) {
            let ruled = draft.ruled.as_mut().expect("it was just set");
            ruled.upgrade = Some(Upgrade { unstamped_until: 0 });
            ruled.policy = rng.random_bool(0.5).then(|| rules.policy.clone());
        }
        let built = self.business.iter().flat_map(|it| &it.built).rev();
        let shops = built.filter(|it| it.intent.account() == self.setting.keys[SHOP].account());
        let mut holds = shops.filter_map(|it| Some((&it.witness, first_hold(&it.witness)?)));
        if let Some((witness, (input, position))) = holds.next().filter(|_| rng.random()) {
            (draft.anchor, draft.blocks) = (witness.anchor.clone(), witness.blocks.clone());
            draft.inputs.push(input.clone());
            let change = input.note.change(position, pick(rng, &[0, 13, 50, 60]));
            draft
                .outputs
                .extend(change.filter(|_| rng.random_bool(0.8)));
        } else {
            let to = self.setting.keys[COLLECTOR].address();
            draft.outputs.push(note(to, rng.random_range(1..120), rng));
        }
        let annex = vec![7; rng.random_range(0..40)];
        let Ok(signed) = draft.sign(genesis, &stolen_key(index), annex) else {
            return Ok(());
        };
        let call = self.job_for(&signed)?;
        self.business().thefts.push(signed.intent.id());
        self.send_by_hand(signed.into(), call)
    }

    pub(super) fn job_for(&self, signed: &SignedIntent) -> Result<Call> {
        let genesis = self.setting.genesis();
        Ok(Call::Prove {
            intent: signed.intent.bytes().clone(),
            sealed_witness: (signed.witness).seal(&genesis.first_charter(), signed.intent.id())?,
            ticket: Default::default(),
            own_proof_ms: 0,
            anchor_height: signed.witness.anchor_height(),
            patience_ms: 0,
        })
    }

    pub(super) fn send_by_hand(&mut self, signed: Arc<SignedIntent>, call: Call) -> Result<()> {
        let rng = &mut self.net.rng;
        let (gateway, longest_ms) = (rng.random_range(0..GATEWAYS), pick(rng, &[1, 1, 8000]));
        let delay = millis(rng, 0..longest_ms);
        (self.oracle).built((usize::MAX, 0), &signed.intent, Vec::new(), false)?;
        self.business().remember(signed);
        self.net.after(Node::Gateway(gateway), delay, move |world| {
            world.call_arrived(gateway, 0, Question::stray(world.net.now, gateway, call))
        });
        Ok(())
    }
}

/// With its position.
fn first_hold(witness: &Witness) -> Option<(&InputNote, u64)> {
    let input = witness.inputs.iter().find(|it| it.note.hold().is_some())?;
    Some((input, super::judge::position_of(witness, input)?))
}
