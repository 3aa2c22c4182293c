//! A feed's first summary carries every registered key.

use tally_protocol::{PublicKey, Requirements, testing::key};

use crate::ledger::Ledger;
use crate::network::{Network, PROVER_KEY};

/// They take 9.6 MB, which is over gRPC's usual limit and over the public port's.
#[tokio::test]
async fn the_pool_proves_with_300_000_registered_keys() {
    let devices = (0..300_000u32).map(|index| {
        let mut device = PublicKey([0; 32]);
        device.0[..4].copy_from_slice(&index.to_be_bytes());
        device
    });
    let requirements = Requirements {
        registered: Some(devices.chain([key(PROVER_KEY).public()]).collect()),
        ..Requirements::default()
    };
    let ledger = Ledger::requiring(Some(&requirements));
    ledger.close(&[]);
    let network = Network::over(ledger, 1);
    let _provers = network.provers(1, 1).await;
    network.prove_all(0..2).await;
}
