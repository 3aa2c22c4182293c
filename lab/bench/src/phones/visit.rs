//! What a visit during the set-up leaves in a phone's storage.

use anyhow::{Context, Result};
use tally_api::Call;
use tally_client::{Client, Gateways, Learned};

use super::Connection;

/// One real visit stands for those of all the phones in a process. It is made with UDP open, so a
/// phone whose network blocks it has yet to find that out.
pub(crate) struct Visit(pub Learned);

impl Visit {
    pub async fn make(gateways: &Gateways) -> Result<Self> {
        let client = Client::phone(gateways, Learned::default());
        let tip = client.call(Call::TIP.at_least(0)).await;
        tip.context("no gateway answers a phone")?;
        Ok(Self(client.take_learned().unwrap_or_default()))
    }

    /// With the phone's own order of gateways and its own round trip, and a clock that has drifted
    /// since.
    pub fn by(&self, phone: &Connection) -> Learned {
        (self.0).of_another(phone.device, phone.rtt_ms, phone.drift_ms.into())
    }
}
