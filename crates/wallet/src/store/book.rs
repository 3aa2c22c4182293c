//! Reads a wallet's file. It takes no lock and no passphrase, and uses no key.

use std::path::Path;

use borsh::BorshDeserialize;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params};
use tally_kernel::Address;
use tally_node::ClientFile;

use super::{
    APPLICATION_ID, Fate, StoredOrder, VERSION, rows::StoredTransaction, unpack, vault::Vault,
};
use crate::{Error, Key, PaymentProof};

pub struct Book {
    pub(super) connection: Connection,
}

impl Book {
    pub fn open(path: &Path) -> Result<Self, Error> {
        if !path.is_file() {
            return Err(Error::Missing(path.to_owned()));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        let pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
        match pragma("application_id") {
            Ok(APPLICATION_ID) => {}
            Err(error) if error.sqlite_error_code() != Some(ErrorCode::NotADatabase) => {
                return Err(error.into());
            }
            _ => return Err(Error::NotAWallet(path.to_owned())),
        }
        match pragma("user_version")? {
            VERSION => Ok(Self { connection }),
            other => Err(Error::UnknownVersion(other)),
        }
    }

    pub fn address(&self) -> Result<Address, Error> {
        self.setting("address")
    }

    pub fn network(&self) -> Result<ClientFile, Error> {
        serde_json::from_str(&self.setting::<String>("network")?).map_err(|_| Error::Damaged)
    }

    pub fn has_passphrase(&self) -> Result<bool, Error> {
        Ok(matches!(self.setting("keys")?, Vault::Sealed { .. }))
    }

    /// The order under `key`, from this device or from any whose records it has read.
    pub fn order(&self, key: &Key) -> Result<Option<StoredOrder>, Error> {
        let sql = "SELECT body FROM orders WHERE key = ?";
        Ok(self.bodies(sql, [key.as_str()])?.pop())
    }

    /// The receipt of the payment under `key`, with its note's opening.
    pub fn payment_proof(&self, key: &Key) -> Result<PaymentProof, Error> {
        let missing = || Error::NoSuchPayment(key.clone());
        let Some(Fate::Committed(commit)) = self.order(key)?.map(|order| order.fate) else {
            return Err(missing());
        };
        let sql = "SELECT body FROM transactions WHERE nonce = ?";
        let stored = self.bodies(sql, [commit.nonce])?.pop();
        let StoredTransaction { statement, receipt } = stored.ok_or(Error::Damaged)?;
        let note = commit.note.ok_or_else(missing)?;
        Ok(PaymentProof::new(statement, &receipt, &note))
    }

    pub(crate) fn has_consumed(&self, position: u64) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM consumed WHERE position = ?";
        Ok(self.connection.prepare_cached(sql)?.exists([position])?)
    }

    pub(crate) fn unfinished_payout(&self) -> Result<Option<String>, Error> {
        Ok(self.optional_setting("payout")?.flatten())
    }

    pub(super) fn setting<T: BorshDeserialize>(&self, name: &str) -> Result<T, Error> {
        self.optional_setting(name)?.ok_or(Error::Damaged)
    }

    fn optional_setting<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, Error> {
        let sql = "SELECT body FROM settings WHERE name = ?";
        Ok(self.bodies(sql, [name])?.pop())
    }

    /// Runs a query whose first column is a `body`.
    pub(super) fn bodies<T: BorshDeserialize>(
        &self,
        sql: &str,
        values: impl Params,
    ) -> Result<Vec<T>, Error> {
        let mut query = self.connection.prepare_cached(sql)?;
        let bodies = query.query_and_then(values, |row| {
            unpack(row.get_ref(0)?.as_blob().map_err(|_| Error::Damaged)?)
        });
        bodies?.collect()
    }
}
