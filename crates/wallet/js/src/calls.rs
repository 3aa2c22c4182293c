//! The package's calls. `lib/wallet.ts` says what each does.

use std::{iter, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tally_config::ClientFile;
use tally_protocol::HeaderChecker;
use tally_wallet::{
    Action, Book, Delivery, Error, Key, Payment, PaymentProof, PaymentRequest, Terms,
    as_one_call_after,
};
use tokio::sync::{
    Mutex,
    broadcast::error::{RecvError, TryRecvError},
};
use zeroize::Zeroizing;

use crate::{
    opening::{Opened, Opening},
    values::{self, Text, for_javascript, invalid, plain},
};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Call {
    NewPhrase {},
    ParseRequest {
        uri: Text<PaymentRequest>,
    },
    VerifyReceipt(Receipt),
    Open(Opening),
    Close {},
    Wallet(WalletCall),
    #[cfg(target_family = "wasm")]
    Browser(crate::browser::FileCall),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
#[serde(deny_unknown_fields)]
enum WalletCall {
    Address {},
    Balance {},
    Sync {},
    Pay {
        key: Text<Key>,
        to: String,
        amount: Text<u64>,
        #[serde(default)]
        memo: String,
        #[serde(default)]
        return_address: bool,
        #[serde(default)]
        again: bool,
    },
    PayRequest {
        uri: Text<PaymentRequest>,
        key: Option<Text<Key>>,
        amount: Option<Text<u64>>,
        #[serde(default)]
        again: bool,
    },
    Cancel {
        key: Text<Key>,
    },
    Request {
        amount: Option<Text<u64>>,
        #[serde(default)]
        memo: String,
        id: Option<String>,
        expires: Option<u64>,
    },
    RequestStatus {
        id: String,
    },
    History {
        cursor: Option<String>,
        limit: usize,
    },
    Arrivals {
        cursor: Option<String>,
        limit: usize,
    },
    Receipt {
        key: Text<Key>,
    },
    Claim {},
    SetNetwork {
        network: String,
    },
    Listen {},
    /// Waits for the next ones. It gives none once the wallet is closed.
    Events {},
    Woke {},
}

#[derive(Deserialize)]
struct Receipt {
    network: String,
    receipt: String,
    to: Option<String>,
    #[serde(default)]
    offline: bool,
}

/// One wallet, from before it is opened.
#[derive(Default)]
pub struct Host(Mutex<Option<Arc<Opened>>>);

impl Host {
    /// Gives `{"value": …}` or `{"error": …}`. What a call has `waited` counts towards its give-up time.
    pub async fn answer(&self, call: String, waited: Duration) -> String {
        // A message from a `Value` names no line or column.
        let call = serde_json::from_str(&Zeroizing::new(call)).and_then(serde_json::from_value);
        let answer = match async { Box::pin(self.run(call.map_err(invalid)?, waited)).await }.await
        {
            Ok(value) => json!({ "value": value }),
            Err(it) => json!({
                "error": { "kind": it.class(), "code": it.code(), "message": it.to_string() },
            }),
        };
        for_javascript("", answer).to_string()
    }

    /// Waits for an opening that is under way.
    pub async fn opened(&self) -> Result<Arc<Opened>, Error> {
        self.0.lock().await.clone().ok_or(Error::Closed)
    }

    async fn run(&self, call: Call, waited: Duration) -> Result<Value, Error> {
        Ok(match call {
            Call::NewPhrase {} => tally_wallet::new_phrase(&mut rand::rng())
                .to_string()
                .into(),
            Call::ParseRequest { uri } => values::request(&uri.0),
            Call::VerifyReceipt(receipt) => receipt.verify().await?,
            Call::Open(opening) => {
                match &mut *self.0.lock().await {
                    Some(opened) => opening.join(opened).await?,
                    none => *none = Some(opening.open().await?.into()),
                }
                Value::Null
            }
            Call::Close {} => {
                if let Some(opened) = self.0.lock().await.take() {
                    opened.wallet.close().await;
                    opened.closed.notify_one();
                }
                Value::Null
            }
            Call::Wallet(call) => {
                as_one_call_after(waited, async { call.run(&*self.opened().await?).await }).await?
            }
            #[cfg(target_family = "wasm")]
            Call::Browser(call) => call.run(self).await?,
        })
    }
}

impl WalletCall {
    async fn run(self, opened: &Opened) -> Result<Value, Error> {
        let wallet = &opened.wallet;
        Ok(match self {
            Self::Address {} => plain(wallet.address().await?),
            Self::Balance {} => plain(wallet.balance().await?),
            Self::Sync {} => plain(wallet.sync().await?),
            Self::Pay {
                key,
                to,
                amount,
                memo,
                return_address,
                again,
            } => {
                let payment = Payment {
                    memo,
                    return_address,
                    ..Payment::new(to.parse().map_err(invalid)?, amount.0)
                };
                let terms = Terms {
                    retry_failed: again,
                    ..Terms::default()
                };
                values::commit(wallet.order_on(terms, key.0, Action::Pay(payment)).await?)
            }
            Self::PayRequest {
                uri,
                key,
                amount,
                again,
            } => {
                let (amount, key) = (amount.map(|it| it.0), key.map(|it| it.0));
                values::commit(wallet.pay_request(&uri.0, amount, key, again).await?)
            }
            Self::Cancel { key } => match wallet.cancel(key.0).await {
                Err(Error::TooLate(_, commit)) => values::commit(*commit),
                cancelled => plain(cancelled?),
            },
            Self::Request {
                amount,
                memo,
                id,
                expires,
            } => {
                let request = PaymentRequest {
                    amount: amount.map(|it| it.0),
                    memo,
                    refundable: id.is_some(),
                    id,
                    expires,
                    ..PaymentRequest::new(wallet.address().await?)
                };
                wallet.remember_request(request).await?.to_string().into()
            }
            Self::RequestStatus { id } => {
                plain(wallet.look_up_request(&id).await?.map(|(_, status)| status))
            }
            Self::History { cursor, limit } => {
                let page = move |book: &Book| book.history_page(cursor.as_deref(), limit);
                plain(wallet.read(page).await?)
            }
            Self::Arrivals { cursor, limit } => {
                plain(wallet.arrivals(cursor.as_deref(), limit).await?)
            }
            Self::Receipt { key } => wallet.receipt(key.0).await?.to_json().into(),
            Self::Claim {} => wallet.claim().await?.amount().into(),
            Self::SetNetwork { network } => {
                let network = ClientFile::from_json(&network).map_err(invalid)?;
                plain(wallet.set_network(network).await?)
            }
            Self::Listen {} => {
                wallet.set_claiming_late(true).await?;
                plain(wallet.set_expecting_money(true).await?)
            }
            Self::Events {} => tokio::select! {
                events = next_events(opened) => events,
                () = opened.closed.notified() => json!([]),
            },
            Self::Woke {} => plain(wallet.woke().await?),
        })
    }
}

async fn next_events(opened: &Opened) -> Value {
    let (mut events, mut told) = (opened.events.lock().await, Vec::new());
    while told.is_empty() {
        let first = match events.recv().await {
            Ok(event) => values::event(event),
            Err(RecvError::Lagged(_)) => Some(values::changed()),
            Err(RecvError::Closed) => break,
        };
        let rest = iter::from_fn(|| match events.try_recv() {
            Ok(event) => Some(values::event(event)),
            Err(TryRecvError::Lagged(_)) => Some(Some(values::changed())),
            Err(_) => None,
        });
        told.extend(first.into_iter().chain(rest.flatten()));
    }
    // One `changed` stands for all, and follows any money.
    let has_changed = told.iter().any(|it| it["type"] != "queued");
    told.retain(|it| it["type"] != "changed");
    told.extend(has_changed.then(values::changed));
    told.into()
}

impl Receipt {
    async fn verify(self) -> Result<Value, Error> {
        let network = ClientFile::from_json(&self.network).map_err(invalid)?;
        let proof = PaymentProof::from_json(&self.receipt).map_err(invalid)?;
        let paid = (proof.verify(&HeaderChecker::new(network.keyring.clone()))).map_err(invalid)?;
        let to = self.to.map(|it| it.parse()).transpose().map_err(invalid)?;
        let delivery = to.map(|to| paid.check_recipient(&to)).transpose();
        let readable = delivery.map_err(invalid)? == Some(Delivery::Readable);
        if !self.offline {
            tally_wallet::confirm(&network, &paid).await?;
        }
        Ok(values::proved(&paid, readable))
    }
}
