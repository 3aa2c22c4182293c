//! The operator's part in the leaps of the chain clock.

use tally_node::NodeStatus;
use tally_timing::RESTART;
use tokio::time::timeout;

use crate::Operator;

impl Operator {
    /// Opens the register if this node is a leader that makes no block without its first rulebook.
    pub async fn allow_awaited_leap(&self, status: &NodeStatus) {
        if status.details["awaits_upgrade"] == true {
            // It fails while an older server runs, and the leader's alarm then says what to do.
            _ = timeout(RESTART, self.open_register()).await;
        }
    }
}
