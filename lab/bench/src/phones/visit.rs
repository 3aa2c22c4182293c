//! What a visit during the set-up leaves in a phone's storage.

use anyhow::{Context, Result};
use serde_json::Value;
use tally_api::Call;
use tally_client::{Client, Gateways, Learned};

use super::Connection;

/// One real visit stands for those of all the phones in a process. It is made with UDP open, so a
/// phone whose network blocks it has yet to find that out.
pub(super) struct Visit(Value);

impl Visit {
    pub async fn make(gateways: &Gateways) -> Result<Self> {
        let client = Client::phone(gateways, Learned::default());
        let tip = client.call(Call::TIP.at_least(0)).await;
        tip.context("no gateway answers a phone")?;
        let learned = client.take_learned().unwrap_or_default();
        Ok(Self(serde_json::to_value(learned)?))
    }

    /// With the phone's own order of gateways and its own round trip, and a clock that has drifted
    /// since.
    pub fn by(&self, phone: &Connection) -> Learned {
        let mut stored = self.0.clone();
        for (field, value) in [
            ("seed", phone.device.into()),
            ("round_trip_ms", phone.rtt_ms.into()),
            ("clock_offset_ms", phone.drift_ms.into()),
        ] {
            *stored.get_mut(field).expect("a phone stores it") = value;
        }
        serde_json::from_value(stored).expect("the fields keep their types")
    }
}
