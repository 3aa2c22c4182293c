//! Makes or opens a wallet's file. A tab cannot know how far its call got in a worker that has died, so
//! each of these may be repeated.

use std::{path::PathBuf, time::Duration};

use serde::Deserialize;
use tally_config::ClientFile;
use tally_wallet::{Book, Error, Event, Keys, OpenWallet, Options, Seed};
use tokio::sync::{Mutex, Notify, broadcast};
use zeroize::Zeroizing;

use crate::values::invalid;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Opening {
    file: PathBuf,
    passphrase: Option<String>,
    give_up_seconds: Option<u64>,
    timeout_seconds: Option<u64>,
    /// Absent if the file must be there.
    account: Option<Account>,
}

#[derive(Deserialize)]
struct Account {
    network: String,
    phrase: String,
    restore: bool,
}

pub struct Opened {
    pub wallet: OpenWallet,
    pub events: Mutex<broadcast::Receiver<Event>>,
    pub closed: Notify,
    /// If the file has one.
    passphrase: Option<Zeroizing<String>>,
}

impl Account {
    fn read(&self) -> Result<(ClientFile, Seed), Error> {
        let network = ClientFile::from_json(&self.network).map_err(invalid)?;
        Ok((network, Seed::from_phrase(&self.phrase).map_err(invalid)?))
    }
}

impl Opening {
    pub async fn open(&self) -> Result<Opened, Error> {
        let (defaults, path) = (Options::default(), &self.file);
        let seconds = |given: Option<u64>, default| given.map_or(default, Duration::from_secs);
        let options = Options {
            passphrase: self.passphrase.as_deref().map(Into::into),
            give_up_after: seconds(self.give_up_seconds, defaults.give_up_after),
            patience: seconds(self.timeout_seconds, defaults.patience),
            ..defaults
        };
        let made = match &self.account {
            None => Ok(None),
            Some(account) => match (account.read()?, account.restore) {
                ((network, seed), true) => {
                    (OpenWallet::restore(path, &network, &seed, options.clone()).await).map(Some)
                }
                ((network, seed), false) => {
                    OpenWallet::create(path, &network, &seed, options.passphrase()).map(|_| None)
                }
            },
        };
        let wallet = match made {
            Ok(Some(wallet)) => wallet,
            Ok(None) | Err(Error::Exists(_)) => OpenWallet::open(path, options).await?,
            Err(error) => return Err(error),
        };
        let events = wallet.events().into();
        let has_passphrase = wallet.read(Book::has_passphrase).await?;
        let opened = Opened {
            wallet,
            events,
            closed: Notify::new(),
            passphrase: (self.passphrase.clone().map(Into::into)).filter(|_| has_passphrase),
        };
        match self.join(&opened).await {
            Ok(()) => Ok(opened),
            Err(error) => {
                opened.wallet.close().await;
                Err(error)
            }
        }
    }

    /// Checks that it could have opened what is open.
    pub async fn join(&self, opened: &Opened) -> Result<(), Error> {
        match (opened.passphrase.as_deref(), &self.passphrase) {
            (Some(_), None) => return Err(Error::NeedsPassphrase),
            (Some(right), Some(given)) if right != given => return Err(Error::WrongPassphrase),
            _ => {}
        }
        let Some((network, seed)) = self.account.as_ref().map(Account::read).transpose()? else {
            return Ok(());
        };
        let account = Keys::new(&seed, &network.keyring.network()).account();
        // Nobody may take a file for encrypted that is not.
        let is_as_asked = opened.passphrase.is_some() == self.passphrase.is_some();
        match opened.wallet.address().await?.account == account && is_as_asked {
            true => Ok(()),
            false => Err(Error::Exists(self.file.clone())),
        }
    }
}
