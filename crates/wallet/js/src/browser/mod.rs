//! The module for browsers. Its JavaScript gives it files and sockets.

mod sockets;

use std::{
    io,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use serde::Deserialize;
use serde_json::Value;
use tally_wallet::{Book, Error, Passphrase, disk};
use wasm_bindgen::prelude::*;

use crate::{calls::Host, values::plain};

#[wasm_bindgen]
extern "C" {
    /// As `lib/storage.ts` has it.
    pub type Slot;
    #[wasm_bindgen(method, catch)]
    fn read(this: &Slot, bytes: &mut [u8], at: f64) -> Result<usize, JsValue>;
    #[wasm_bindgen(method, catch)]
    fn write(this: &Slot, bytes: &[u8], at: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch)]
    fn size(this: &Slot) -> Result<f64, JsValue>;
    #[wasm_bindgen(method, catch)]
    fn truncate(this: &Slot, size: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch)]
    fn flush(this: &Slot) -> Result<(), JsValue>;

    #[wasm_bindgen(js_name = String)]
    fn text_of(value: JsValue) -> String;
    #[wasm_bindgen(js_name = reportError)]
    fn report_error(error: JsValue);
}

fn failure(thrown: JsValue) -> io::Error {
    match text_of(thrown) {
        why if why.starts_with("QuotaExceededError") => {
            io::Error::new(io::ErrorKind::StorageFull, why)
        }
        why => io::Error::other(why),
    }
}

impl disk::Slot for Slot {
    fn read(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
        self.read(bytes, at as f64).map_err(failure)
    }

    fn write(&self, bytes: &[u8], at: u64) -> io::Result<()> {
        self.write(bytes, at as f64).map_err(failure)
    }

    fn size(&self) -> io::Result<u64> {
        self.size().map(|it| it as u64).map_err(failure)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.truncate(size as f64).map_err(failure)
    }

    fn flush(&self) -> io::Result<()> {
        self.flush().map_err(failure)
    }
}

/// A panic ends the module. The worker hears of it as an error, and makes way for another.
#[wasm_bindgen(start)]
fn report_panics() {
    std::panic::set_hook(Box::new(|it| {
        report_error(JsError::new(&it.to_string()).into())
    }));
}

#[wasm_bindgen(js_name = slotsNeeded)]
pub fn slots_needed() -> usize {
    disk::SLOTS
}

#[wasm_bindgen]
pub fn mount(slots: Vec<Slot>) -> Result<(), JsError> {
    let slots = slots.into_iter().map(|it| Arc::new(it) as _);
    Ok(disk::mount(slots.collect())?)
}

#[wasm_bindgen]
pub async fn call(call: String, waited_ms: f64) -> String {
    static HOST: LazyLock<Host> = LazyLock::new(Host::default);
    HOST.answer(call, Duration::from_millis(waited_ms as u64))
        .await
}

/// What another program would do with the file itself.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum FileCall {
    Exists {
        file: PathBuf,
    },
    Export {
        file: PathBuf,
    },
    Import {
        file: PathBuf,
        #[serde(with = "hex")]
        bytes: Vec<u8>,
        passphrase: Option<String>,
    },
}

impl FileCall {
    pub async fn run(self, host: &Host) -> Result<Value, Error> {
        Ok(match self {
            Self::Exists { file } => disk::is_file(&file).into(),
            Self::Export { file } => {
                let read = move |_: &Book| Ok(disk::read(&file)?);
                hex::encode(host.opened().await?.wallet.read(read).await?).into()
            }
            Self::Import {
                file,
                bytes,
                passphrase,
            } => {
                let passphrase = passphrase.map(Passphrase::from);
                let check = |copy: &_| Book::unlock(copy, passphrase.as_ref())?.network().map(drop);
                plain(disk::import(&file, &bytes, check)?)
            }
        })
    }
}
