//! Finds an account's old transactions by following each one's link to the block before.

use tally_protocol::{AccountId, AccountLeaf};

use crate::{Archive, ReadError, Turns, files, mailbox::LANDMARK_NONCES};

impl Archive {
    /// The block that holds the account's transaction with `nonce`, which is 1 to `latest.nonce`.
    /// `None` means that it is in some version 1 block.
    ///
    /// It starts at the next landmark, so it reads at most 32 blocks however long the history is.
    pub fn block_of_nonce(
        &self,
        account: &AccountId,
        nonce: u64,
        latest: &AccountLeaf,
    ) -> Result<Option<u64>, ReadError> {
        let turns_in = |height| self.read(height, |block| block.turns(account));
        let (landmark, mut height) = (nonce.next_multiple_of(LANDMARK_NONCES), latest.height);
        if landmark < latest.nonce {
            let holds =
                |height| Ok(turns_in(height)?.is_some_and(|it| it.nonces.contains(&landmark)));
            match (self.shared.mailbox).find_landmark(account, landmark, height, holds)? {
                Some(found) => height = found,
                None => return Ok(None),
            }
        }
        let Some(mut turns) = turns_in(height)? else {
            let missing = files::damaged("it lacks an account's latest transaction");
            return Err(self.shared.store.judge(height, missing));
        };
        while nonce < turns.nonces.start {
            match self.follow_link(account, height, &turns)? {
                Some(earlier) => (height, turns) = earlier,
                None => return Ok(None),
            }
        }
        Ok(Some(height))
    }

    /// The block that `turns`, of block `height`, link to, and the account's turns there. A link
    /// that leads elsewhere makes its block count as damaged.
    pub fn follow_link(
        &self,
        account: &AccountId,
        height: u64,
        turns: &Turns,
    ) -> Result<Option<(u64, Turns)>, ReadError> {
        let Some(earlier) = turns.earlier_block else {
            return Ok(None);
        };
        match self.read(earlier, |block| block.turns(account))? {
            Some(before) if before.nonces.end == turns.nonces.start => Ok(Some((earlier, before))),
            _ => {
                let wrong = files::damaged(format!("its link to block {earlier} is wrong"));
                Err(self.shared.store.judge(height, wrong))
            }
        }
    }
}
