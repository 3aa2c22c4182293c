//! Revoking keys, by name or one at a time.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tally_node::{Peer, Role};
use tally_protocol::{AmendmentError, Change, Directive, PublicKey, Register, RegisteredKey};

use crate::{Operator, imports::OLD};

/// As `tally credential list` shows it.
pub fn listed_name(register: &Register, key: &RegisteredKey) -> String {
    let suffix = if register.is_replaced(&key.key) {
        OLD
    } else {
        ""
    };
    format!("{}{suffix}", key.name)
}

/// A name covers every key that its holder has had, from any copy of the operator's folder.
fn revocations(register: &Register, name_or_key: &str) -> Result<Vec<Change>> {
    if let Ok(key) = name_or_key.parse::<PublicKey>() {
        let holder = register
            .keys()
            .iter()
            .find(|it| it.key == key)
            .map(|it| &it.name);
        let is_left_keyless = |name: &&String| {
            name.parse::<Peer>().is_ok()
                && register
                    .keys_of(name)
                    .all(|it| it.key == key || register.is_revoked(&it.key))
        };
        let dismissal = holder.filter(is_left_keyless).cloned().map(Change::Dismiss);
        return Ok([Change::Revoke(key)].into_iter().chain(dismissal).collect());
    }
    let name = name_or_key.trim_end_matches(OLD);
    let is_whole = name == name_or_key;
    let keys = Vec::from_iter(
        register
            .keys_of(name)
            .filter(|it| is_whole || register.is_replaced(&it.key)),
    );
    ensure!(
        !keys.is_empty(),
        "{name_or_key:?} is neither a public key nor a name in `tally credential list`"
    );
    // Revoked ones count too, or a repeat would take the other account's.
    ensure!(
        keys.iter().all(|it| it.grant == keys[0].grant),
        "devices of several accounts are called {name}, so nothing was revoked: give the key from \
         `tally credential list`"
    );
    let dismissal = is_whole.then(|| Change::Dismiss(name.to_owned()));
    Ok(keys
        .iter()
        .map(|it| Change::Revoke(it.key))
        .chain(dismissal)
        .collect())
}

fn keys_in(changes: &[Change]) -> Vec<PublicKey> {
    let key = |change: &Change| match change {
        Change::Revoke(key) => Some(*key),
        _ => None,
    };
    changes.iter().filter_map(key).collect()
}

impl Operator {
    /// Returns a height from which the revocation holds.
    pub async fn revoke(&self, key: PublicKey) -> Result<u64> {
        Ok(self.revoke_named(&key.to_string()).await?.0)
    }

    /// Also returns the keys that the name stood for.
    pub async fn revoke_named(&self, name_or_key: &str) -> Result<(u64, Vec<PublicKey>)> {
        ensure!(
            self.folder().config.role != Role::Officer,
            AmendmentError::BeyondAnOfficer
        );
        self.wait_for_ledger("revocation").await?;
        let drafted = Mutex::new(Vec::new());
        let draft = |register: &Register| {
            let changes = revocations(&self.with_imports(register.clone())?, name_or_key)?;
            drafted.lock().clone_from(&changes);
            Ok(changes)
        };
        // An amendment can lose every race to a stolen officer's, and a bare revocation has none.
        if let Ok(changes) = draft(&self.cached_register()?) {
            self.revoke_bare(&keys_in(&changes)).await?;
        }
        // They may tell what the name stands for.
        self.try_to_order_the_lost().await;
        let height = self.amend_register_at_once("revocation", draft).await?;
        let changes = drafted.into_inner();
        let _lock = self.lock()?;
        (self.save_layout(|layout| layout.follow_changes(&changes)))
            .context("the revocation holds")?;
        Ok((height, keys_in(&changes)))
    }

    /// The notary may miss it, so this folder remembers it for a resume too.
    async fn revoke_bare(&self, keys: &[PublicKey]) -> Result<u64> {
        self.record_revoked(keys.iter().copied())?;
        self.order_for_good("revocation", |chain| {
            let lacking = keys.iter().filter(|it| !chain.revoked.contains(it));
            lacking.copied().map(Directive::Revoke).collect()
        })
        .await
    }
}
