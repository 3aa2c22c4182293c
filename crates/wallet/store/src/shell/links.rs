//! Pays a `tally:` URI for an app.

use super::{OpenWallet, Terms};
use crate::{Action, Commit, Error, Key, PaymentRequest};

impl OpenWallet {
    /// On the request's terms, under `key` or else its own. `amount` is for a request that has none.
    /// An order under the request's own key answers for any `key`.
    pub async fn pay_request(
        &self,
        request: &PaymentRequest,
        amount: Option<u64>,
        key: Option<Key>,
        retry_failed: bool,
    ) -> Result<Commit, Error> {
        let payment = request.payment(amount);
        let action = Action::Pay(payment.map_err(|why| Error::Setup(why.to_string()))?);
        let terms = Terms {
            retry_failed,
            expires: request.expires,
            ..Terms::default()
        };
        match (request.key(), key) {
            (Some(own), Some(given)) if own != given => {
                self.order_under_either(terms, own, given, action).await
            }
            (Some(key), _) | (None, Some(key)) => self.order_on(terms, key, action).await,
            (None, None) => Err(Error::Setup("give a key: the request has no id".to_owned())),
        }
    }
}
