//! Opening the register, which raises the least release.

use anyhow::{Result, ensure};
use tally_api::pb::{GetRegisterRequest, authority_client::AuthorityClient};
use tally_node::{CertifiedKey, Role, amendments};
use tally_protocol::{Amendment, Directive, Grant, RELEASE};

use crate::{Operator, directives::ORDER_TIMEOUT};

impl Operator {
    /// Has the replicas of a network that has not begun open its register by themselves.
    pub(crate) fn write_opening(&self) -> Result<()> {
        let opening =
            [Amendment::opening(Vec::new()).sign(&self.genesis().network(), &self.authority()?)];
        let mut folders = self
            .layout()
            .of(Role::Replica)
            .map(|it| self.folder_of(it.node));
        folders.try_for_each(|it| amendments::write(&it.join(amendments::OPENING), &opening))
    }

    /// Makes keys that may prove or fold.
    pub async fn issue_keys(&self, grants: &[Grant]) -> Result<Vec<CertifiedKey>> {
        grants.iter().map(|it| self.certify(*it)).collect()
    }

    /// Orders the first amendment, unless a server could not read it.
    pub async fn open_register(&self) -> Result<()> {
        let needed = async || {
            let ask = async |channel| {
                let request = GetRegisterRequest::default();
                Ok(AuthorityClient::new(channel)
                    .get_register(request)
                    .await?
                    .into_inner())
            };
            if self.ask_replicas(ask, |it| it.height).await?.revision > 0 {
                return Ok(None);
            }
            for report in self.reports().await {
                let may_be_silent = report.node.role != Role::Replica && !report.has_answered();
                ensure!(
                    may_be_silent || report.status.release >= RELEASE,
                    "{} does not answer or runs an older program: restart it with this one first",
                    report.node
                );
            }
            Ok(Some(Directive::Amend(
                Amendment::opening(Vec::new()).into(),
            )))
        };
        self.order("upgrade", ORDER_TIMEOUT, needed).await
    }
}
