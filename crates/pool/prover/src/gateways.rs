//! Hearing of charters from the gateways. A thief who has the keys and the addresses of all of a
//! prover's dispatchers would never pass on the charter that retires those keys.

use anyhow::Result;
use tally_client::CheckedReader;
use tally_node::{ClientFile, NodeFolder};
use tally_timing::SLOWEST_ANSWER;
use tokio::time::timeout;

/// Calls as a wallet would, and the handshake brings the charter. A new client begins at a random
/// gateway, which matters since one of them may be the thief's too.
pub(crate) async fn ask_for_charter(folder: &NodeFolder) -> Result<()> {
    // The list may have been copied in since the start.
    let mut gateways = NodeFolder::inspect(folder.path())?.config.gateways;
    gateways.retain(|it| !it.is_empty());
    let reader = CheckedReader::to_network(&ClientFile {
        version: ClientFile::VERSION,
        keyring: folder.keyring().clone(),
        authority_pem: folder.tls.authority_pem().to_owned(),
        gateways,
        gateway_keys: Vec::new(),
    })?;
    timeout(SLOWEST_ANSWER, reader.tip()).await??;
    Ok(())
}
