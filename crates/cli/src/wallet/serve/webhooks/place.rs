//! How far a webhook's receiver has come. The cursor's file is the merchant's to edit, so what
//! the server must know of its own posts is in a second file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_node::files;
use tally_protocol::AccountId;
use tokio::{sync::Mutex, task::spawn_blocking};

pub struct Place {
    /// The receiver has answered for all up to this cursor.
    pub taken: u64,
    posts: Posts,
    cursor_file: PathBuf,
    /// A write goes on when its caller is dropped, and must not overtake the next.
    writing: Arc<Mutex<()>>,
}

/// The last cursor that the ledger still has, and the last that was sent after it.
type Lost = (u64, u64);

/// What a follower asks of its leader.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rewind {
    pub replay_from: Option<u64>,
    pub lost: Option<Lost>,
}

/// What the other server of a pair needs to go on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivered {
    taken: u64,
    sent: Option<u64>,
    told_loss: Option<Lost>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Posts {
    account: String,
    /// The receiver may have booked all up to this cursor. Absent until this file is first written.
    sent: Option<u64>,
    unanswered: Option<Round>,
    /// What the server itself last wrote into the cursor's file.
    taken: Option<u64>,
    /// The last that the receiver has taken.
    told_loss: Option<Lost>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Round {
    /// Random, since cursors recur in other accounts, in a replay and after a loss.
    id: String,
    from: u64,
    to: u64,
    is_loss: bool,
}

fn posts_file(cursor_file: &Path) -> PathBuf {
    files::beside(cursor_file, "-posts")
}

fn read_or_default<T: Default + DeserializeOwned>(file: &Path) -> Result<T> {
    let read = file.exists().then(|| files::read_json(file));
    Ok(read.transpose()?.unwrap_or_default())
}

impl Place {
    pub fn read(cursor_file: PathBuf) -> Result<Self> {
        Ok(Self {
            taken: read_or_default(&cursor_file)?,
            posts: read_or_default(&posts_file(&cursor_file))?,
            cursor_file,
            writing: Arc::default(),
        })
    }

    /// The files outlast a wallet that is deleted, and mean nothing to the next of that name.
    pub fn belongs_to(&mut self, account: AccountId) {
        let account = account.to_string();
        if self.posts.sent.is_some() && self.posts.account != account {
            eprintln!("the webhook's cursor was another account's, so it starts from 0");
            (self.taken, self.posts.sent, self.posts.unanswered) = (0, Some(0), None);
        }
        self.posts.account = account;
    }

    pub fn delivered(&self) -> Delivered {
        Delivered {
            taken: self.taken,
            sent: self.posts.sent,
            told_loss: self.posts.told_loss,
        }
    }

    pub async fn follow(&mut self, leaders: Delivered) -> Result<()> {
        if leaders == self.delivered() && self.posts.taken == Some(self.taken) {
            return Ok(());
        }
        (self.taken, self.posts.sent, self.posts.unanswered) = (leaders.taken, leaders.sent, None);
        self.posts.told_loss = leaders.told_loss;
        self.save().await
    }

    /// The cursor, if the merchant has set it back.
    pub fn replay_from(&self) -> Option<u64> {
        (Some(self.taken) < self.posts.taken).then_some(self.taken)
    }

    pub async fn rewind(&mut self, Rewind { replay_from, lost }: Rewind) -> Result<()> {
        let is_untold = |(before, last): &Lost| {
            (self.posts.told_loss).is_none_or(|told| *before < told.0 || told.1 < *last)
        };
        if let Some((before, last)) = lost.filter(is_untold) {
            // As if this server had sent it.
            (self.taken, self.posts.sent) = (self.taken.min(before), Some(last));
        }
        self.taken = self.taken.min(replay_from.unwrap_or(u64::MAX));
        self.save().await
    }

    /// Passes over a closed period.
    pub async fn skip_to(&mut self, cursor: u64) -> Result<()> {
        (self.taken, self.posts.sent) = (cursor, self.posts.sent.max(Some(cursor)));
        self.save().await
    }

    pub fn last_sent(&self) -> u64 {
        self.posts.sent.unwrap_or(0)
    }

    pub fn sent_beyond(&self) -> Option<u64> {
        self.posts.sent.filter(|sent| *sent > self.taken)
    }

    /// Whether a cursor that the account lacks stands for a loss, and not for a slip of the hand.
    pub fn may_have_posted(&self, cursor: u64, has_lost_blocks: bool) -> bool {
        has_lost_blocks || self.posts.sent == Some(cursor)
    }

    /// Whether a restart broke off a round that led from here to this cursor.
    pub fn ends_round(&self, cursor: u64) -> bool {
        let unanswered = self.posts.unanswered.as_ref();
        unanswered.is_some_and(|it| (it.from, it.to) == (self.taken, cursor))
    }

    /// Gives the id of the round that leads to the cursor `to`, which a restart does not change.
    pub async fn begin_round(&mut self, to: u64, is_loss: bool) -> Result<String> {
        let from = self.taken;
        let is_same = |it: &Round| (it.from, it.to, it.is_loss) == (from, to, is_loss);
        let id = match self.posts.unanswered.take().filter(is_same) {
            Some(round) => round.id,
            None => format!("msg_{:032x}", rand::random::<u128>()),
        };
        if self.posts.sent <= Some(0) {
            // Or a crash would leave another account's cursor under this one's name.
            self.write(self.cursor_file.clone(), from).await?;
        }
        self.posts.sent = self.posts.sent.max(Some(to));
        self.posts.unanswered = Some(Round {
            id: id.clone(),
            from,
            to,
            is_loss,
        });
        self.save_posts().await?;
        Ok(id)
    }

    /// The receiver has answered 2xx for each post that was made.
    pub async fn end_round(&mut self) -> Result<()> {
        if let Some(loss) = self.posts.unanswered.take().filter(|it| it.is_loss) {
            self.posts.told_loss = Some((loss.to, self.last_sent()));
            self.posts.sent = Some(loss.to);
        }
        self.save().await
    }

    async fn save(&mut self) -> Result<()> {
        self.posts.taken = Some(self.taken);
        self.write(self.cursor_file.clone(), self.taken).await?;
        self.save_posts().await
    }

    async fn save_posts(&self) -> Result<()> {
        self.write(posts_file(&self.cursor_file), self.posts.clone())
            .await
    }

    async fn write(&self, file: PathBuf, value: impl Serialize + Send + 'static) -> Result<()> {
        let turn = self.writing.clone().lock_owned().await;
        spawn_blocking(move || files::write_json(&file, &value).map(|()| drop(turn))).await?
    }
}
