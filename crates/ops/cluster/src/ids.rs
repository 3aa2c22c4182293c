//! Asking the replicas' index of ids.

use anyhow::Result;
use tally_api::pb::{Candidates, FindIdRequest, authority_client::AuthorityClient};

use crate::Operator;

impl Operator {
    /// By the replica that has searched the most blocks, since one that was rebuilt is still indexing.
    pub async fn find_id(&self, id: &[u8]) -> Result<Candidates> {
        let ask = async |channel| {
            let request = FindIdRequest {
                id: id.to_vec().into(),
            };
            Ok(AuthorityClient::new(channel)
                .find_id(request)
                .await?
                .into_inner())
        };
        let searched = |it: &Candidates| it.searched_end.saturating_sub(it.searched_start);
        self.ask_replicas(ask, searched).await
    }
}
