//! Making a wallet, and changing its keys.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tally_api::Call;
use tally_client::Client;
use tally_node::{ClientFile, Secret, files};
use tally_wallet::{
    Book, Keys, OpenWallet, Options, Passphrase, Seed, Store, Unpublished, new_phrase,
};
use zeroize::Zeroizing;

use super::{
    history::print_balance,
    open::{WalletArgs, ask, new_passphrase},
    phrase::ask_for_phrase,
};
use crate::network::NetworkArg;

static HAD_NO_OUTPUT: AtomicBool = AtomicBool::new(false);

ctor::declarative::ctor! {
    /// Before `main`, Rust puts /dev/null in the place of a closed standard output.
    #[ctor(unsafe)]
    fn look_at_standard_output() {
        let is_closed = rustix::io::fcntl_getfd(rustix::stdio::stdout()).is_err();
        HAD_NO_OUTPUT.store(is_closed, Ordering::Relaxed);
    }
}

#[derive(clap::Args)]
pub struct NewArgs {
    #[command(flatten)]
    network: NetworkArg,
    /// Ask for a passphrase to encrypt the file. --passphrase-file does so without asking.
    #[arg(long)]
    protect: bool,
    #[command(flatten)]
    source: SeedSource,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    new: NewArgs,
    /// Read a view key from `export-view` in place of the phrase. The wallet then only reads.
    #[arg(long, conflicts_with = "issuer_key")]
    view: bool,
}

#[derive(clap::Args)]
pub struct SeedSource {
    /// The issuer's key, which `tally init` left in the operator's folder, in place of a phrase.
    #[arg(long, value_name = "FILE")]
    issuer_key: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct PassphraseArgs {
    /// A file that holds the new passphrase. Without it, a terminal is asked.
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
    /// Keep the file with no passphrase.
    #[arg(long, conflicts_with = "new_passphrase_file")]
    remove: bool,
}

impl NewArgs {
    /// What a wallet for an existing account is made from.
    pub fn read(&self, wallet: &WalletArgs) -> Result<(ClientFile, Seed, Options)> {
        let (network, seed) = (self.network.read()?, self.source.read()?);
        Ok((network, seed, wallet.options(self.passphrase(wallet)?)?))
    }

    fn passphrase(&self, wallet: &WalletArgs) -> Result<Option<Passphrase>> {
        let file = wallet.passphrase_file.as_deref();
        (self.protect || file.is_some())
            .then(|| new_passphrase(file))
            .transpose()
    }
}

impl SeedSource {
    fn read(&self) -> Result<Seed> {
        if let Some(file) = &self.issuer_key {
            return Ok(Seed::from_bytes(*Secret::read(file)?));
        }
        read_phrase()
    }
}

pub fn read_phrase() -> Result<Seed> {
    let phrase = if io::stdin().is_terminal() {
        ask_for_phrase()?
    } else {
        Zeroizing::new(files::text_of(io::stdin())?)
    };
    Ok(Seed::from_phrase(&phrase)?)
}

pub async fn new(wallet: &WalletArgs, args: NewArgs) -> Result<()> {
    let network = args.network.read()?;
    ensure!(
        args.source.issuer_key.is_some() || !HAD_NO_OUTPUT.load(Ordering::Relaxed),
        "no wallet was made: standard output is closed, so nobody would see its recovery phrase"
    );
    let (seed, phrase) = if args.source.issuer_key.is_some() {
        let seed = args.source.read()?;
        let is_issuer = || seed.first_owner() == network.keyring.keys().issuer;
        if !is_issuer() {
            // Any answer brings the newest charter.
            _ = Client::to_network(&network)?
                .call(Call::TIP.at_least(0))
                .await;
        }
        ensure!(is_issuer(), "that is not the key of this network's issuer");
        (seed, None)
    } else {
        let phrase = new_phrase(&mut rand::rng());
        (Seed::from_phrase(&phrase)?, Some(phrase))
    };
    let passphrase = args.passphrase(wallet)?;
    let keys = Keys::new(&seed, &network.keyring.network());
    let file = Unpublished::create(&wallet.path, &network, &keys, passphrase.as_ref())?;
    let address = keys.address();
    let mut text = format!("Made {}\nAddress: {address}", wallet.path.display());
    if let Some(phrase) = as_str(&phrase) {
        text += "\n\nWrite down this recovery phrase. It is not stored, and not shown again:\n\n";
        text += phrase;
    }
    let json = json!({"address": address, "account": address.account, "phrase": as_str(&phrase)});
    // A wallet whose phrase nobody has seen would take money that no restore brings back.
    let printed = wallet.print(&json, text);
    let made = printed.and_then(|()| anyhow::Ok(file.publish()?));
    made.context("no wallet was made")?;
    if phrase.is_none() && network.keyring.charter().is_some() {
        // The file must hold the charter before it will mint.
        let open = OpenWallet::open(&wallet.path, wallet.options(passphrase)?).await?;
        let synced = open.sync().await;
        open.close().await;
        synced
            .context("the wallet is made, but must go online once: run `tally wallet balance`")?;
    }
    Ok(())
}

pub async fn restore(
    wallet: &WalletArgs,
    RestoreArgs { new: args, view }: RestoreArgs,
) -> Result<()> {
    let open = if view {
        let network = args.network.read()?;
        let key = match io::stdin().is_terminal() {
            true => ask("View key: ")?,
            false => Zeroizing::new(files::text_of(io::stdin())?),
        };
        let (key, options) = (key.parse()?, wallet.options(args.passphrase(wallet)?)?);
        OpenWallet::restore_view(&wallet.path, &network, &key, options).await?
    } else {
        let (network, seed, options) = args.read(wallet)?;
        OpenWallet::restore(&wallet.path, &network, &seed, options).await?
    };
    let balance = open.balance().await;
    let unused = |book: &Book| book.is_unused()?.then(|| book.address()).transpose();
    let unused = open.read(unused).await;
    open.close().await;
    if let Some(address) = unused? {
        eprintln!("This account has never been used. If yours has, check the phrase.\n{address}");
    }
    print_balance(wallet, balance?)
}

pub async fn export_view(wallet: &WalletArgs) -> Result<()> {
    let key = wallet
        .with(async |open| Ok(open.view_key().await?))
        .await?
        .to_text();
    wallet.print(&json!({"view_key": *key}), &*key)
}

pub async fn rotate(wallet: &WalletArgs, source: SeedSource) -> Result<()> {
    let seed = source.read()?;
    if source.issuer_key.is_some() {
        eprintln!(
            "This locks out a stolen wallet file. If issuer.key itself is stolen, only `tally credential replace issuer` stops it."
        );
    }
    let rotate = async |open: &OpenWallet| {
        let commit = open.rotate(&seed).await?;
        if open.is_ruled().await? {
            eprintln!("The policy's other members must `join` again, with the same kit.");
        }
        Ok((commit, open.address().await?))
    };
    let (commit, address) = wallet.with(rotate).await?;
    let text = format!(
        "Rotated in block {}. Other devices must be restored from the phrase.\n\
         Old addresses still work, but an old device can read what is sent to them. The new one is\n{address}",
        commit.height
    );
    let json = json!({"status": "committed", "height": commit.height, "address": address});
    wallet.print(&json, text)
}

pub fn passphrase(wallet: &WalletArgs, args: PassphraseArgs) -> Result<()> {
    wallet.check_not_served()?;
    let mut store = Store::unlock(&wallet.path, wallet.passphrase()?.as_ref())?;
    let new = (!args.remove).then(|| new_passphrase(args.new_passphrase_file.as_deref()));
    store.set_passphrase(new.transpose()?.as_ref())?;
    let text = if args.remove {
        "The passphrase is removed."
    } else {
        "The passphrase is set."
    };
    wallet.print(&json!({"protected": !args.remove}), text)
}

pub fn network(wallet: &WalletArgs, file: &Path) -> Result<()> {
    let network = ClientFile::read(file)?;
    wallet.check_not_served()?;
    Store::unlock(&wallet.path, wallet.passphrase()?.as_ref())?.set_network(&network)?;
    let text = format!("Gateways: {}", network.gateways.join(", "));
    wallet.print(&json!({"gateways": network.gateways}), text)
}

fn as_str(secret: &Option<Zeroizing<String>>) -> Option<&str> {
    secret.as_deref().map(String::as_str)
}
