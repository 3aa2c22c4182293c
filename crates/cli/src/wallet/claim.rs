//! The commands that bring notes in: claim and reclaim.

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tally_wallet::{Claimed, Key, OpenWallet};

use super::{open::WalletArgs, receipt::read_proof, serve::Server};

/// What a claim or a reclaim brought in.
#[derive(Serialize, Deserialize)]
pub struct Taken {
    notes: usize,
    amount: u64,
    lost_notes: usize,
    notes_taken_elsewhere: usize,
    balance: u64,
}

impl Taken {
    pub async fn new(open: &OpenWallet, claimed: Claimed) -> Result<Self> {
        Ok(Self {
            notes: claimed.consumed.len(),
            amount: claimed.amount(),
            lost_notes: claimed.lost.len(),
            notes_taken_elsewhere: claimed.elsewhere.len(),
            balance: open.balance().await?.balance,
        })
    }

    fn print(&self, wallet: &WalletArgs, verb: &str) -> Result<()> {
        let (amount, notes, balance) = (self.amount, count(self.notes), self.balance);
        let mut text = format!("{verb} {amount} from {notes}\nBalance: {balance}");
        if self.lost_notes > 0 {
            text += &format!("\nThe other party took {} first", count(self.lost_notes));
        }
        if self.notes_taken_elsewhere > 0 {
            let notes = count(self.notes_taken_elsewhere);
            text += &format!("\nAnother device or command took {notes} in");
        }
        wallet.print(self, text)
    }
}

pub async fn claim(wallet: &WalletArgs, receipt: Option<PathBuf>) -> Result<()> {
    let proof = receipt.as_deref().map(read_proof).transpose()?;
    let claim = async |open: &OpenWallet| match &proof {
        Some(proof) => Taken::new(open, open.claim_receipt(proof).await?).await,
        None => Taken::new(open, open.claim().await?).await,
    };
    wallet.with(claim).await?.print(wallet, "Claimed")
}

pub async fn reclaim(wallet: &WalletArgs, key: Option<Key>) -> Result<()> {
    let taken = match Server::of(&wallet.path) {
        Some(server) => {
            let body = json!({"key": key.as_ref().map(Key::as_str)});
            // It may rightly wait for days, as long as the server answers other calls.
            tokio::select! {
                taken = server.call("reclaims", Some(body)) => serde_json::from_value(taken?)?,
                silent = wallet.until_silent(&server) => return Err(silent),
            }
        }
        None => {
            wallet
                .with(async |open| Taken::new(open, open.reclaim(key).await?).await)
                .await?
        }
    };
    taken.print(wallet, "Reclaimed")
}

pub fn count(notes: usize) -> String {
    format!("{notes} note{}", if notes == 1 { "" } else { "s" })
}
