//! Calls whose replies a gateway passes on. It names its own charter beside each, and its callers
//! fetch only that, so it must first have the one under which the replica answered.

use tally_api::{Call, CallBody, Cause, Refusal, ReplyBody, adopt_charter};

use crate::Link;

impl Link {
    /// As [`send`](Self::send), but a reply that names an unknown charter waits until this server
    /// has told it. If it does not, the call is refused, and another server may answer.
    pub fn relay(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) {
        let link = self.clone();
        self.send(body, move |reply| {
            if matches!(reply, ReplyBody::Refusal(_)) || !link.dialer().trust.is_behind() {
                return done(reply);
            }
            link.driver().runtime.clone().spawn(async move {
                let why = "the replica has not told the charter under which it answered";
                done(match link.fetch_charter().await {
                    true => reply,
                    false => ReplyBody::Refusal(Refusal::new(Cause::Unavailable, why)),
                });
            });
        });
    }

    /// False if the server gave no answer.
    async fn fetch_charter(&self) -> bool {
        let trust = &self.dialer().trust;
        let told = self.call_raw(Call::Genesis.at_least(0).into()).await;
        if let (ReplyBody::Genesis(told), Some(keyring)) = (&told, trust.keyring()) {
            _ = adopt_charter(keyring, &told.charter);
        }
        if trust.is_behind() {
            trust.forget_claims();
        }
        matches!(told, ReplyBody::Genesis(_))
    }
}
