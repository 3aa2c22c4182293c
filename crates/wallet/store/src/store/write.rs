//! The statements that change a wallet's file.

use rusqlite::{Connection, params};
use tally_config::ClientFile;
use tally_protocol::{AccountId, Genesis};

use super::{
    Commit, Fate,
    cursors::first_place,
    holds::{self, HoldEnd},
    rows::{StoredTransaction, Transacted, pack},
    statement::put_summary,
    vault::Vault,
    voids::put_void,
};
use crate::{Action, Error, HeldNote, Key, Keys, List, PaymentRequest, Settled, shell::request_of};

/// Not a write-ahead log, which outlives a crash and is then replayed into whatever backup has
/// taken the file's place. On Apple's systems only `fullfsync` empties the drive's cache. Our own
/// cache may grow to 32 MiB, since a write that outgrows it syncs its journal again.
pub(super) const SAFE_WRITES: &str = "
    PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
    PRAGMA secure_delete = ON; PRAGMA cache_size = -32768;
";

pub(super) fn run(db: &Connection, sql: &str, values: impl rusqlite::Params) -> Result<(), Error> {
    db.prepare_cached(sql)?.execute(values)?;
    Ok(())
}

pub(super) fn put(
    db: &Connection,
    name: &str,
    value: &impl borsh::BorshSerialize,
) -> Result<(), Error> {
    let sql = "REPLACE INTO settings VALUES (?, ?)";
    run(db, sql, params![name, pack(value)])
}

pub(super) fn put_network(db: &Connection, network: &ClientFile) -> Result<(), Error> {
    let json = serde_json::to_string(network).expect("a client file is plain data");
    put(db, "network", &json)
}

pub(super) fn put_keys(db: &Connection, keys: &Keys) -> Result<(), Error> {
    put(db, "keys", &Vault::Plain(keys.clone()))
}

/// An order that has not committed. It keeps its place if it has one.
pub(super) fn put_open_order(
    db: &Connection,
    key: &Key,
    action: &Action,
    fate: Fate,
) -> Result<(), Error> {
    // The same bytes as a `StoredOrder`, without copying its parts.
    let body = pack(&(key, action, fate));
    let sql = "INSERT INTO orders (key, committed, body) VALUES (?, 0, ?)
        ON CONFLICT (key) DO UPDATE SET body = excluded.body WHERE NOT committed";
    run(db, sql, params![key.as_str(), body])
}

/// For an order that [`put_open_order`] has just saved.
pub(super) fn put_list(db: &Connection, key: &Key, list: Option<List>) -> Result<(), Error> {
    let sql = "UPDATE orders SET list = ? WHERE key = ? AND NOT committed";
    run(db, sql, params![list.as_ref().map(pack), key.as_str()])
}

/// They are about to be put back in other places, so the history's cursors end here.
pub(super) fn forget_committed(db: &Connection) -> Result<(), Error> {
    run(db, "DELETE FROM orders WHERE committed", [])?;
    // The number's high half stays, and tells the file from others.
    let sql = "UPDATE numbering SET id = (id & ~0xffffffff) | (random() & 0xffffffff)";
    run(db, sql, [])
}

/// For an order that ended with no final answer, so that its key can be given again.
pub(super) fn forget_order(db: &Connection, key: &Key) -> Result<(), Error> {
    run(
        db,
        "DELETE FROM orders WHERE key = ? AND NOT committed",
        [key.as_str()],
    )
}

/// Committed orders stand in the ledger's order. An earlier release could pay a key twice. The
/// second payment then stands under a name that no key can have, so that the books add up.
pub(super) fn put_committed(
    db: &Connection,
    key: &Key,
    action: &Action,
    commit: Commit,
) -> Result<(), Error> {
    if let Some(request) = request_of(action).filter(|it| it != key) {
        let sql = "REPLACE INTO paid_requests VALUES (?, ?)";
        run(db, sql, [request.as_str(), key.as_str()])?;
    }
    let nonce = commit.nonce;
    let body = pack(&(key, action, Fate::Committed(commit.into())));
    let sql = "INSERT INTO orders (key, committed, body) VALUES (?, 1, ?)
        ON CONFLICT (key) DO UPDATE
        SET open_place = place, place = (SELECT max(place) + 1 FROM orders),
            committed = 1, body = excluded.body, list = NULL
        WHERE NOT committed";
    run(db, sql, params![key.as_str(), body])?;
    if db.changes() == 0 {
        let sql = "INSERT INTO orders (key, committed, body) VALUES (?, 1, ?)";
        run(db, sql, params![format!("{key}\n{nonce}"), body])?;
    }
    Ok(())
}

/// Returns the number of keys that it adds to the committed ones.
pub(super) fn put_settled(
    db: &Connection,
    genesis: &Genesis,
    settled: &Settled,
) -> Result<u64, Error> {
    let nonce = settled.intent.nonce();
    let transaction = StoredTransaction {
        intent: settled.intent.bytes().to_vec(),
        receipt: settled.receipt.to_receipt(),
    };
    let sql = "REPLACE INTO transactions VALUES (?, ?)";
    run(db, sql, params![nonce, pack(&transaction)])?;
    put_transacted(db, genesis, &Transacted::of(settled))
}

pub(super) fn put_consumed(db: &Connection, settled: &Settled) -> Result<(), Error> {
    let first = first_place(settled.intent.nonce(), settled.receipt.header());
    for (&position, cursor) in settled.consumed.iter().zip(first..) {
        run(
            db,
            "REPLACE INTO consumed VALUES (?, ?)",
            [cursor, position],
        )?;
        close_note(db, position)?;
    }
    Ok(())
}

/// Its orders, its voids and its row of the statement. Returns the number of those orders.
pub(super) fn put_transacted(
    db: &Connection,
    genesis: &Genesis,
    transacted: &Transacted,
) -> Result<u64, Error> {
    for done in transacted.orders {
        let commit = transacted.commit(genesis, done);
        put_committed(db, &done.key, &done.action, commit)?;
        if let Some(capture) = done.action.capture() {
            holds::put_end(db, capture.position, HoldEnd::Took(capture.amount))?;
        }
    }
    let mut last = db.prepare_cached("SELECT coalesce(max(place), 0) FROM orders")?;
    let last: i64 = last.query_one([], |row| row.get(0))?;
    let keys = transacted.orders.len();
    put_summary(db, genesis, transacted, (last + 1 - keys as i64, last))?;
    for key in transacted.voided {
        put_void(db, key, genesis.clock_at(transacted.block), transacted.own)?;
    }
    Ok(keys as u64)
}

pub(super) fn put_note(db: &Connection, account: &AccountId, held: &HeldNote) -> Result<(), Error> {
    index_note(db, account, held)?;
    let sql = "REPLACE INTO notes VALUES (?, ?)";
    run(db, sql, params![held.position, pack(held)])?;
    holds::index(db, held)?;
    if held.note.amount == 0 || holds::has_change(db, held)? {
        return Ok(());
    }
    let sql = "REPLACE INTO open_notes SELECT ?1
        WHERE NOT EXISTS (SELECT 1 FROM consumed WHERE position = ?1)";
    run(db, sql, [held.position])
}

pub(super) fn close_note(db: &Connection, position: u64) -> Result<(), Error> {
    run(db, "DELETE FROM open_notes WHERE position = ?", [position])
}

/// Lets a note be found by its id if it can be taken back or refunded, and by the request that it
/// pays. Most notes of a large payout need neither.
pub(super) fn index_note(
    db: &Connection,
    account: &AccountId,
    held: &HeldNote,
) -> Result<(), Error> {
    let is_sent = held.note.recipient != *account;
    if is_sent || held.note.return_address.is_some() {
        let sql = "REPLACE INTO note_ids VALUES (?, ?)";
        run(db, sql, params![held.commitment.0, held.position])?;
    }
    match PaymentRequest::split_memo(&held.note.memo) {
        (_, Some(id)) if !is_sent && held.note.hold().is_none() => {
            let sql = "REPLACE INTO requests VALUES (?, ?)";
            run(db, sql, params![id, held.position])
        }
        _ => Ok(()),
    }
}
