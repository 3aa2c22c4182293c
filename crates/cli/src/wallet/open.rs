//! The options that all wallet commands share. No secret is ever one of them: only its file is.

use std::{
    fmt::Display,
    io::IsTerminal,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use tally_node::{CertifiedKey, files};
use tally_timing::RETRY_PAUSE;
use tally_wallet::{Book, DeviceProver, Error, Event, Key, Loss, OpenWallet, Options, Passphrase};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::{sleep, timeout},
};
use zeroize::Zeroizing;

use super::{history::write_table, serve::Server, signer::SignerProgram};

#[derive(clap::Args)]
#[command(next_help_heading = "Wallet options")]
pub struct WalletArgs {
    /// The wallet's file.
    #[arg(
        long = "wallet",
        short = 'w',
        global = true,
        env = "TALLY_WALLET",
        default_value = "tally.wallet",
        value_name = "FILE"
    )]
    pub path: PathBuf,
    /// Print JSON.
    #[arg(long, global = true)]
    pub json: bool,
    /// A file that holds the passphrase. Without it, a terminal is asked.
    #[arg(
        long,
        global = true,
        env = "TALLY_PASSPHRASE_FILE",
        value_name = "FILE"
    )]
    pub passphrase_file: Option<PathBuf>,
    /// A key from `tally credential`, which lets this device prove when the pool would be slower.
    #[arg(long, global = true, env = "TALLY_DEVICE_KEY", value_name = "FILE")]
    device_key: Option<PathBuf>,
    /// Prove on this device even when the pool is as quick. If it is too slow, is refused, or loses to
    /// another device for 6 s, it says so and the pool proves.
    #[arg(long, global = true, requires = "device_key")]
    on_device: bool,
    /// A program that signs with a key of the account's policy, such as one in an HSM.
    #[arg(long, global = true, env = "TALLY_SIGNER", value_name = "PROGRAM")]
    signer: Option<PathBuf>,
    /// An order that has not committed this many seconds after it was first given never does.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = Options::default().give_up_after.as_secs())]
    give_up: u64,
    /// Stop waiting when the network has not answered for this many seconds.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = Options::default().patience.as_secs())]
    timeout: u64,
    /// A command may open the wallet several times, and a pipe can be read only once.
    #[arg(skip)]
    given_passphrase: OnceLock<Passphrase>,
}

impl WalletArgs {
    pub fn print(&self, json: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json {
            super::print_json(json)
        } else {
            super::print(text)
        }
    }

    /// Opens the wallet for `work`, and leaves its file whole and free afterwards.
    pub async fn with<T>(&self, work: impl AsyncFnOnce(&OpenWallet) -> Result<T>) -> Result<T> {
        let (options, given_at) = (self.options(self.passphrase()?)?, Instant::now());
        let open = self.open(options).await?;
        open.backdate(given_at.elapsed()).await?;
        let result = work(&open).await;
        close(open).await;
        result
    }

    /// Stops the order before the wallet can resume it.
    pub async fn cancel(&self, key: Key) -> Result<()> {
        let options = Options {
            waits_for_first_call: true,
            ..self.options(self.passphrase()?)?
        };
        let open = self.open(options).await?;
        let result = open.cancel(key).await;
        close(open).await;
        Ok(result?)
    }

    pub fn book(&self) -> Result<Book> {
        match self.unlock(self.given_passphrase.get()) {
            Err(error) if needs_passphrase(&error) => self.unlock(Some(self.given_passphrase()?)),
            book => book,
        }
    }

    /// Only a server of an earlier release keeps the file from being read.
    fn unlock(&self, passphrase: Option<&Passphrase>) -> Result<Book> {
        if Server::of(&self.path).is_none() {
            return Ok(Book::unlock(&self.path, passphrase)?);
        }
        match Book::unlock_within(&self.path, passphrase, Duration::ZERO) {
            Err(in_use @ Error::InUse(_)) => Err(in_use).context(
                "an earlier release's `tally wallet serve` has the wallet, so restart it with this program",
            ),
            book => Ok(book?),
        }
    }

    /// Waiting for the file is of no use while a server has it.
    pub fn check_not_served(&self) -> Result<()> {
        match Server::of(&self.path) {
            Some(server) => Err(Error::InUse(self.path.clone())).context(format!(
                "`tally wallet serve` has the wallet, so use its API at {}",
                server.url
            )),
            None => Ok(()),
        }
    }

    /// Catches up with the ledger, by itself or through the server that has the wallet.
    pub async fn sync(&self) -> Result<()> {
        match Server::of(&self.path) {
            Some(server) => self.ask(&server, "balance", None).await.map(drop),
            None => {
                self.with(async |open| Ok(open.sync().await.map(drop)?))
                    .await
            }
        }
    }

    /// A call that the server must answer within the time-out.
    pub async fn ask(&self, server: &Server, name: &str, body: Option<Value>) -> Result<Value> {
        let late = |_| Error::Unreachable("the wallet's server gave no answer in time".to_owned());
        let answer = timeout(Duration::from_secs(self.timeout), server.call(name, body));
        answer.await.map_err(late)?
    }

    /// Returns once the server has let a call wait for the whole time-out.
    pub async fn until_silent(&self, server: &Server) -> anyhow::Error {
        loop {
            sleep(RETRY_PAUSE).await;
            if let Err(error) = self.ask(server, "balance", None).await
                && let Some(Error::Unreachable(_)) = error.downcast_ref()
            {
                return error;
            }
        }
    }

    pub async fn open(&self, options: Options) -> Result<OpenWallet> {
        self.check_not_served()?;
        let open = OpenWallet::open(&self.path, options).await?;
        tokio::spawn(report_delays(open.events(), self.device_key.is_some()));
        Ok(open)
    }

    pub fn options(&self, passphrase: Option<Passphrase>) -> Result<Options> {
        let key = self.device_key.as_deref().map(CertifiedKey::read);
        let always = self.on_device;
        let signer = (self.signer.as_deref())
            .map(|it| SignerProgram::new(it, Duration::from_secs(self.give_up)))
            .transpose()?;
        Ok(Options {
            passphrase,
            device: key.transpose()?.map(|key| DeviceProver { key, always }),
            signer: signer.map(|it| Arc::new(it) as _),
            give_up_after: Duration::from_secs(self.give_up),
            patience: Duration::from_secs(self.timeout),
            ..Options::default()
        })
    }

    /// The passphrase of the existing wallet, if it has one.
    pub fn passphrase(&self) -> Result<Option<Passphrase>> {
        let has_one = match self.unlock(None) {
            Err(error) if needs_passphrase(&error) => true,
            book => book?.has_passphrase()?,
        };
        has_one
            .then(|| self.given_passphrase().cloned())
            .transpose()
    }

    fn given_passphrase(&self) -> Result<&Passphrase> {
        if let Some(given) = self.given_passphrase.get() {
            return Ok(given);
        }
        let given = match &self.passphrase_file {
            Some(file) => read_passphrase(file)?,
            None if std::io::stdin().is_terminal() => ask("Passphrase: ")?.as_str().into(),
            None => return Err(Error::NeedsPassphrase).context("give --passphrase-file"),
        };
        Ok(self.given_passphrase.get_or_init(|| given))
    }
}

fn needs_passphrase(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::NeedsPassphrase))
}

async fn close(open: OpenWallet) {
    if let Err(why) = open.make_good(report_loss(&open).await).await {
        eprintln!("The wallet goes on with what the ledger lacks when it is next online: {why}");
    }
    open.close().await;
}

/// From `file`, or else typed twice.
pub fn new_passphrase(file: Option<&Path>) -> Result<Passphrase> {
    if let Some(file) = file {
        return read_passphrase(file);
    }
    let passphrase = ask("New passphrase: ")?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    ensure!(passphrase == ask("Again: ")?, "the two passphrases differ");
    Ok(passphrase.as_str().into())
}

pub fn ask(prompt: &str) -> Result<Zeroizing<String>> {
    let typed = rpassword::prompt_password(prompt);
    Ok(Zeroizing::new(
        typed.context("cannot read from a terminal")?,
    ))
}

fn read_passphrase(file: &Path) -> Result<Passphrase> {
    let text = Zeroizing::new(files::read_text(file)?);
    let passphrase = text.trim_end_matches(['\r', '\n']);
    ensure!(!passphrase.is_empty(), "{} is empty", file.display());
    Ok(passphrase.into())
}

/// Says once that the network has lost blocks, and names what went with them.
pub async fn report_loss(open: &OpenWallet) -> Option<Loss> {
    const NAMED: usize = 20;
    let loss = open.take_news_of_loss().await.ok()??;
    let lost = &loss.payments;
    eprintln!("The network was restored from a backup, and has lost blocks.");
    let void_after = open.read(Book::statements_void_after).await.ok().flatten();
    let unnamed = open.read(Book::count_lost_in_closed_periods).await.ok()?;
    let closed = void_after.map(|it| {
        format!(
            ", and {unnamed} of closed periods.\n{}",
            super::history::void_statements(it)
        )
    });
    eprintln!(
        "This account's payments that were lost with them: {}{}",
        lost.len(),
        closed.unwrap_or_default()
    );
    if !lost.is_empty() {
        let mut table = Vec::new();
        _ = write_table(&mut table, &lost[..lost.len().min(NAMED)]);
        eprintln!("{}", String::from_utf8_lossy(&table).trim_end());
        eprintln!("They are in the history as \"lost\". None is paid again unless you repeat it.");
    }
    if lost
        .iter()
        .any(|it| it.reclaimable.reclaim_time_ms.is_some())
    {
        eprintln!(
            "If only a claim or a reclaim was lost, the other party can take that money. The wallet claims it again. A reclaim is yours to repeat."
        );
    }
    if (lost.iter()).any(|it| {
        matches!(
            it.kind,
            tally_wallet::Kind::Governed | tally_wallet::Kind::Rotated
        )
    }) {
        eprintln!(
            "The wallet vetoes, removes keys and rotates again where it had done so. Check `policy show` for the rest."
        );
    }
    let name = |what: &str, keys: &[Key]| {
        if !keys.is_empty() {
            let first = &keys[..keys.len().min(NAMED)];
            eprintln!(
                "Keys that had failed or were cancelled, {what}: {} {first:?}",
                keys.len()
            );
        }
    };
    name(
        "and that another device has since paid",
        &loss.paid_after_all,
    );
    let unvoided = match loss.can_void {
        true => "and that the wallet now voids again",
        false => {
            "and that another device can pay until this one has been online with money in the account"
        }
    };
    name(unvoided, &loss.unvoided);
    if let count @ 1.. = loss.withdrawn.len() {
        eprintln!(
            "Unfinished payments that the wallet sends no more unless you repeat them, since a cancel may have been lost: {count} {:?}",
            &loss.withdrawn[..count.min(NAMED)]
        );
    }
    Some(loss)
}

async fn report_delays(mut events: Receiver<Event>, may_prove: bool) {
    let mut last = String::new();
    loop {
        let message = match events.recv().await {
            Ok(Event::Accepted { keys, expected }) if !keys.is_empty() => format!(
                "accepted: about {} s to wait, and it goes on if this device leaves",
                expected.as_secs().max(1)
            ),
            Ok(Event::Waiting { expected } | Event::Accepted { expected, .. })
                if expected.as_secs() > 0 =>
            {
                let why = match may_prove {
                    true => "the proof is being made",
                    false => "the proving pool is busy",
                };
                format!("{why}: about {} s to wait", expected.as_secs())
            }
            Ok(Event::TooSlow { needs, window }) => format!(
                "this device needs {} s for a proof and has {} s, so the pool makes it",
                needs.as_secs(),
                window.as_secs()
            ),
            Ok(Event::Expired { key }) => format!(
                "this try under key {key:?} has expired unpaid, and it fails for good once the key is void"
            ),
            Ok(Event::RecoveryPending(recovery)) => format!(
                "a guardian has let the key {} start a recovery of this account. If that is not yours, run `tally wallet recover veto`",
                recovery.heir
            ),
            Ok(Event::ClaimForbidden(why)) => format!("payments wait unclaimed: {why}"),
            Ok(Event::Outrun) => {
                "another device of this account keeps paying first, so the pool makes the proof"
                    .to_owned()
            }
            Ok(Event::ProofMissed) => {
                "this device's proof is late or has failed, so the pool makes it".to_owned()
            }
            Ok(Event::ProofRefused(cause)) => {
                format!("this device's proof was refused ({cause:?}), so the pool makes it")
            }
            Ok(Event::Setback(refusal)) => {
                format!("trying again: {}", refusal.message.escape_debug())
            }
            Ok(_) | Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        if message != last {
            eprintln!("{message}");
            last = message;
        }
    }
}
