//! Changes in several steps that were cut off, judged from the ledger so that every copy of the
//! folder sees them.

use anyhow::{Result, ensure};
use tally_node::{Peer, Role};
use tally_protocol::{Change, Register};

use crate::{Operator, layout::has_left};

impl Operator {
    /// A monitor's folder may not read the chain, and sees only what the register shows.
    pub async fn check_revocations_are_whole(&self) -> Result<()> {
        // In this order, so that the register is no older than the chain.
        let revoked = self
            .read_chain()
            .await
            .map(|it| it.revoked)
            .unwrap_or_default();
        let Ok(snapshot) = self.read_snapshot().await else {
            return Ok(());
        };
        let register = snapshot.register;
        if !register.is_open() {
            return Ok(());
        }
        // Only one replica says so, and no header vouches for it, so it is not ordered on that word.
        // A key that is not registered counts for nothing, once the network requires registration.
        for line in register.keys() {
            ensure!(
                !revoked.contains(&line.key) || register.is_revoked(&line.key),
                "the revocation of {} is not finished, and a loss of blocks could undo it: run \
                 `tally credential revoke {}`",
                line.name,
                line.key
            );
        }
        // The nodes that a drill has dismissed are under another TLS authority.
        let is_drill = self.genesis().authority() != self.genesis().parameters().authority;
        let charter = self.keyring().keys();
        let is_dialled = |it: Peer| matches!(it.role, Role::Gateway | Role::Dispatcher);
        for name in register.nodes().keys().filter(|_| !is_drill) {
            ensure!(
                !(name.parse().is_ok_and(is_dialled) && has_left(&register, name))
                    || charter.has_retired(name, last_certified(&register, name)),
                "the revocation of {name} is not finished, and its certificate still counts: run \
                 `tally credential revoke {name}`"
            );
        }
        Ok(())
    }
}

/// The serial of the newest certificate that a dispatcher had got before its dismissal. A gateway's
/// are retired only once.
fn last_certified(register: &Register, name: &str) -> u32 {
    let changes = register.history().iter().flat_map(|it| &it.changes);
    let before = changes.take_while(|it| !matches!(it, Change::Dismiss(it) if it == name));
    let retired = before.flat_map(|change| match change {
        Change::Charter(charter) => &charter.retired[..],
        _ => &[],
    });
    let is_dispatcher = name
        .parse()
        .is_ok_and(|it: Peer| it.role == Role::Dispatcher);
    let own = retired.filter(|it| is_dispatcher && it.node == name);
    own.map(|it| it.serial).max().unwrap_or(0)
}
