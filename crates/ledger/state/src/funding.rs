//! The accounts that genesis funds.

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use tally_protocol::sparse::Key;
use tally_protocol::{AccountLeaf, FundedAccount, Funding};

use crate::leaves::Account;
use crate::tree::{Sorted, Tree, order};
use crate::workers;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FundingError {
    #[error("an account is funded twice, or out of order")]
    Repeated,
    #[error("the funded accounts are not the ones that genesis names")]
    Mismatch,
    #[error("cannot read the funded accounts: {0}")]
    Unreadable(io::ErrorKind),
}

/// What genesis must say of these accounts, which it sorts.
pub fn funding(
    mut funded: impl AsMut<[FundedAccount]>,
    opening_balance: u64,
) -> Result<Funding, FundingError> {
    let rows = Rows::sorting(funded.as_mut());
    Ok(Funding {
        accounts: rows.count,
        opening_balance,
        account_root: workers::run(|| Tree::root_of(&[rows]))?,
    })
}

type Read<'a> = dyn Fn(Range<u64>) -> io::Result<Vec<FundedAccount>> + Send + Sync + 'a;

/// Funded accounts by rising id, wherever they are kept.
pub(crate) struct Rows<'a> {
    pub count: u64,
    pub read: Box<Read<'a>>,
}

impl<'a> Rows<'a> {
    pub fn sorting(funded: &'a mut [FundedAccount]) -> Self {
        funded.par_sort_unstable_by(|a, b| order(&a.account.0, &b.account.0));
        Self {
            count: funded.len() as u64,
            read: Box::new(|it| Ok(funded[it.start as usize..it.end as usize].to_vec())),
        }
    }

    pub fn tree(self, named: &Funding) -> Result<Tree<Account>, FundingError> {
        let (count, tree) = (self.count, workers::run(|| Tree::load(&[self]))?);
        let is_named = (count, tree.root()) == (named.accounts, named.account_root);
        is_named.then_some(tree).ok_or(FundingError::Mismatch)
    }

    fn rows(&self, places: Range<u64>) -> Result<Vec<FundedAccount>, FundingError> {
        (self.read)(places).map_err(|error| FundingError::Unreadable(error.kind()))
    }
}

impl Sorted<Account> for Rows<'_> {
    type Error = FundingError;

    fn count(&self) -> u64 {
        self.count
    }

    fn key(&self, at: u64) -> Result<Key, FundingError> {
        let row = self.rows(at..at + 1)?.pop();
        Ok(row.ok_or(FundingError::Mismatch)?.account.0)
    }

    fn read(&self, places: Range<u64>, out: &mut Vec<Account>) -> Result<(), FundingError> {
        out.extend(self.rows(places)?.into_iter().map(|row| Account {
            id: row.account.0,
            state: AccountLeaf {
                commitment: row.commitment,
                nonce: 0,
                height: 0,
            },
        }));
        Ok(())
    }

    fn out_of_order(&self) -> FundingError {
        FundingError::Repeated
    }
}
