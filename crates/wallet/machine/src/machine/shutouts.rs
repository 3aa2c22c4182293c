//! Orders again the [steps that shut a thief out](crate::Shutouts), where a loss of blocks has undone them.

use tally_kernel::{Forbidden, Rules};
use tally_protocol::Keyring;

use super::{Change, Wallet, work::Step};
use crate::{Action, Governance, Key, Order, OrderError, Time};

impl Wallet {
    /// The next such step. A removal goes first, so that its key gets nothing of the rotation's.
    pub fn lost_shutout(&self) -> Option<Action> {
        let (progress, shutouts) = (&self.core.progress, &self.core.succession().shutouts);
        if progress.rereading || *shutouts == crate::Shutouts::NONE {
            return None;
        }
        let own = self.core.own_keys();
        let terms =
            (progress.rules.as_ref()).and_then(|it| shutouts.without_removed(&it.policy, &own));
        let removal = terms.map(|it| Action::Govern(Governance::SetPolicy(it.into())));
        removal.or_else(|| {
            let lost = shutouts.rotation.as_ref()?;
            let is_back = |it: &_| lost.retired.contains(it) && own.contains(&(*it).into());
            let is_undone =
                progress.generation < lost.generation && progress.named_keys().iter().any(is_back);
            is_undone.then_some(Action::Rotate)
        })
    }

    /// The key of the order that makes the lost rotation again, which is the one that it had.
    pub fn lost_rotation(&self) -> Option<&Key> {
        Some(&self.core.succession().shutouts.rotation.as_ref()?.order)
    }

    /// Orders the [`lost_shutout`](Self::lost_shutout), a removal under `new_key`.
    pub fn shut_out_again(
        &mut self,
        keyring: &Keyring,
        new_key: Key,
        give_up_at: Time,
    ) -> Result<(), OrderError> {
        let Some(action) = self.lost_shutout() else {
            return Ok(());
        };
        let mut succession = self.core.succession().clone();
        let (key, change) = match succession
            .shutouts
            .rotation
            .clone()
            .filter(|_| action == Action::Rotate)
        {
            Some(lost) => {
                let epoch = self.core.progress.epoch();
                self.core
                    .keys
                    .prepare_again(&lost.order, lost.generation, epoch);
                (lost.order, Change::Keys(self.core.keys.without_seed()))
            }
            None => {
                let policy = self.rules().map(|it| it.policy.hash());
                succession.shutouts.removal = policy.map(|it| (new_key.clone(), it));
                self.core.set_succession(succession.clone());
                (new_key, Change::Succession(succession))
            }
        };
        self.work.get_or_insert_default().saves.push_back(change);
        self.order(
            keyring,
            Order {
                key,
                action,
                give_up_at,
            },
        )
    }
}

impl Step<'_> {
    /// A removal that is made again must not overwrite a policy that has been set since it was ordered.
    pub fn check_removal_is_current(
        &self,
        orders: &[Order],
        rules: Option<&Rules>,
    ) -> Result<(), Forbidden> {
        let removal = self.core.succession().shutouts.removal.as_ref();
        let removal = removal.filter(|(key, _)| orders.iter().any(|it| it.key == *key));
        match removal.is_none_or(|(_, policy)| rules.is_some_and(|it| it.policy.hash() == *policy))
        {
            true => Ok(()),
            false => Err(Forbidden::NoPower),
        }
    }
}
