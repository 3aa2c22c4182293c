//! The addon for Node.

use std::time::Duration;

use napi_derive::napi;

use crate::calls;

/// One wallet.
#[napi]
#[derive(Default)]
pub struct Host(calls::Host);

#[napi]
impl Host {
    #[napi(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    #[napi]
    pub async fn call(&self, call: String) -> String {
        self.0.answer(call, Duration::ZERO).await
    }
}
