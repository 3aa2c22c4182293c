//! Prints from a thread of its own, so that a reader who falls behind holds up nothing else.

use std::{
    io::{self, Write},
    thread,
};

use anyhow::{Context, Result};
use tally_wallet::Incoming;
use tokio::sync::{mpsc, oneshot};

pub struct Printer {
    pub names_payers: bool,
    pages: mpsc::Sender<Vec<Incoming>>,
    done: oneshot::Receiver<Result<()>>,
}

impl Printer {
    pub fn start(names_payers: bool) -> Self {
        let ((pages, mut queue), (report, done)) = (mpsc::channel(1), oneshot::channel());
        let mut print = move || {
            while let Some(page) = queue.blocking_recv() {
                for payment in &page {
                    // One write for each line, so that an exit leaves no half of one in a pipe.
                    let line = serde_json::to_string::<Incoming>(payment)? + "\n";
                    io::stdout().write_all(line.as_bytes())?;
                }
            }
            Ok(())
        };
        thread::spawn(move || report.send(print()));
        Self {
            names_payers,
            pages,
            done,
        }
    }

    /// Waits until it can take a page. If it has failed, [`finish`](Self::finish) says why.
    pub async fn room(&self) -> Result<mpsc::Permit<'_, Vec<Incoming>>> {
        self.pages.reserve().await.ok().context("cannot print")
    }

    pub fn is_full(&self) -> bool {
        self.pages.capacity() == 0
    }

    pub async fn closed(&self) {
        self.pages.closed().await;
    }

    /// Waits until all is printed.
    pub async fn finish(self) -> Result<()> {
        drop(self.pages);
        self.done.await?
    }
}
