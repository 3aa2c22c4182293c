//! Blocks and the ledger, as [`tally_watch`] takes them.

use std::sync::Arc;

use bytes::Bytes;
use tally_api::AccountRow;
use tally_ledger::View;
use tally_protocol::{AccountReservations, Entry, PublicKey, Requirements, Run, encode};
use tally_watch::{AccountKey, Contents, RegisterNews, State};

use crate::machine::AppliedBlock;

pub fn summarize(block: &AppliedBlock) -> Contents {
    let applied = &block.applied;
    // A large block's summary is megabytes, and fresh memory costs more than filling it.
    let mut changes = Vec::with_capacity(applied.transactions.leaves().len());
    let intents = block.closed.entries.iter().flat_map(Entry::intents);
    let mut notes = Vec::with_capacity(intents.map(|it| it.output_bytes().len()).sum());
    let mut rejected = Vec::new();
    let intents = block.closed.entries.iter().flat_map(Entry::read_intents);
    for (intent, verdict) in intents.zip(applied.verdicts.iter().flatten()) {
        let row = AccountRow::new(&intent.account(), intent.nonce(), &intent.new_commitment());
        match verdict {
            Err(rejection) => rejected.push((row.account, intent.id(), *rejection)),
            Ok(()) => {
                changes.push(row);
                notes.extend_from_slice(intent.output_bytes());
            }
        }
    }
    let register = match block.has_amendment() {
        true => requirements(&block.view),
        false => RegisterNews::default(),
    };
    let mut contents = Contents::new(
        (applied.transactions.clone(), changes),
        (applied.notes.clone(), notes.into()),
        rejected,
        RegisterNews {
            revoked: pack(block.revoked()),
            ..register
        },
    );
    (contents.reservations).clone_from(&applied.reservations.accounts);
    contents.kept.clone_from(&applied.reservations.kept);
    contents
}

/// The ledger after a block. Slices are cut ahead of the tip, so this is not the tip's.
pub struct LedgerState(pub View);

impl State for LedgerState {
    fn rows(&self, keys: &[AccountKey]) -> Vec<AccountRow> {
        let found = self.0.accounts_by_prefix(keys).into_iter().zip(keys);
        let rows = found.map(|(account, key)| match account {
            Some((id, leaf)) => AccountRow::new(&id, leaf.nonce, &leaf.commitment),
            None => AccountRow::unopened(*key),
        });
        rows.collect()
    }

    fn register(&self) -> RegisterNews {
        whole_register(&self.0)
    }

    fn reservations(&self, keys: &[AccountKey]) -> Vec<Arc<AccountReservations>> {
        let found = keys.iter().filter_map(|key| self.0.reservations().of(key));
        found.map(Arc::new).collect()
    }

    fn kept_by(&self, run: Run) -> Vec<AccountKey> {
        self.0.reservations().kept_by(run).collect()
    }
}

pub(super) fn whole_register(view: &View) -> RegisterNews {
    RegisterNews {
        revoked: pack(view.revoked().copied()),
        ..requirements(view)
    }
}

fn requirements(view: &View) -> RegisterNews {
    RegisterNews {
        revoked: Bytes::new(),
        requirements: encode(&Requirements::of(view.register())).into(),
        gateways: Vec::from_iter(view.register().gateways()),
    }
}

fn pack(keys: impl Iterator<Item = PublicKey>) -> Bytes {
    keys.flat_map(|key| key.0).collect()
}
