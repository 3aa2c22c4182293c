//! Finds an account's old transactions by following each one's link to the block before.

use quick_cache::sync::Cache;
use tally_protocol::{AccountId, AccountLeaf};

use crate::{Archive, ReadError, Turns, files, mailbox::LANDMARK_NONCES};

/// About 4 MB.
const REMEMBERED_NONCES: usize = 1 << 16;

/// The blocks that walks have passed, by account and nonce. Whoever asks about one old payment
/// asks about its neighbours too, and asks again if the first answer came late.
pub struct Passed(Cache<(AccountId, u64), u64>);

impl Default for Passed {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_NONCES))
    }
}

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
        let holds = |height, nonce| {
            Ok::<_, ReadError>(turns_in(height)?.is_some_and(|it| it.nonces.contains(&nonce)))
        };
        let guessed = |guess: Option<u64>| match guess.map(|height| holds(height, nonce)) {
            Some(Ok(true)) => Ok(guess),
            Some(Err(ReadError::Io(error))) => Err(error),
            _ => Ok(None),
        };
        if let Some(height) = guessed(self.passed.0.get(&(*account, nonce)))? {
            return Ok(Some(height));
        }
        let (landmark, mut height) = (nonce.next_multiple_of(LANDMARK_NONCES), latest.height);
        if landmark < latest.nonce {
            let holds = |height| holds(height, landmark);
            match (self.shared.mailbox).find_landmark(account, landmark, height, holds)? {
                Some(found) => height = found,
                None => return Ok(None),
            }
        }
        let Some(mut turns) = turns_in(height)? else {
            let missing = files::damaged("it lacks an account's latest transaction");
            return Err(self.shared.store.judge(height, missing));
        };
        if let Some(height) = guessed(self.guess_block(account, nonce, &turns)?)? {
            return Ok(Some(height));
        }
        while nonce < turns.nonces.start {
            match self.follow_link(account, height, &turns)? {
                Some(earlier) => (height, turns) = earlier,
                None => return Ok(None),
            }
        }
        Ok(Some(height))
    }

    /// Walks back from `turns` by the indexes alone, which is one call to the object store for each
    /// block. Reading the nonces too takes two or three more.
    fn guess_block(
        &self,
        account: &AccountId,
        nonce: u64,
        turns: &Turns,
    ) -> Result<Option<u64>, ReadError> {
        let (mut end, mut next, mut found) = (turns.nonces.start, turns.earlier_block, None);
        while let Some(height) = next.filter(|_| nonce < end) {
            let (count, earlier) = match self.read(height, |block| block.likely_step(account)) {
                Ok(Some(step)) => step,
                Ok(None) | Err(ReadError::NotHereYet { .. }) => return Ok(None),
                Err(error) => return Err(error),
            };
            let start = end.saturating_sub(count);
            (start.max(nonce)..end).for_each(|it| self.passed.0.insert((*account, it), height));
            (end, next, found) = (start, Some(earlier), Some(height));
        }
        Ok(found)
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
