//! The `Authority` service, by which the operator sees what its directives have come to, and where
//! a payment is.

use std::sync::Arc;

use bytes::Bytes;
use tally_api::pb::{
    Candidates, FindIdRequest, GetRegisterRequest, GetRulesRequest, RegisterHistory, Rules,
    authority_server::{Authority, AuthorityServer},
};
use tally_archive::Archive;
use tally_node::Role;
use tally_protocol::{AccountId, Revision, decode, encode};
use tally_timing::unix_ms;
use tonic::{Request, Response, Status};

use crate::{driver::Driver, register::Registrar};

pub const ORDERERS: &[Role] = &[Role::Operator, Role::Officer];
pub const CALLERS: &[Role] = &[Role::Operator, Role::Officer, Role::Monitor];

pub struct Service(Arc<Driver>, Arc<Registrar>, Arc<Archive>);

pub fn server(
    driver: Arc<Driver>,
    registrar: Arc<Registrar>,
    archive: Arc<Archive>,
) -> AuthorityServer<Service> {
    AuthorityServer::new(Service(driver, registrar, archive))
}

#[tonic::async_trait]
impl Authority for Service {
    async fn get_register(
        &self,
        request: Request<GetRegisterRequest>,
    ) -> Result<Response<RegisterHistory>, Status> {
        let view = self.0.tip.borrow().view.clone();
        let (history, header) = (view.register().history(), view.header());
        let known = decode::<Revision>("revision", &request.get_ref().known);
        let news = known.ok().and_then(|it| view.register().history_after(it));
        Ok(Response::new(RegisterHistory {
            amendments: Vec::from_iter(news.unwrap_or(history).iter().map(|it| encode(it).into())),
            revision: history.len() as u64,
            notarized: self.1.notarized(),
            lost: Vec::from_iter(self.1.lost().iter().map(|it| encode(it).into())),
            is_serving: self.0.serving_tip().is_ok(),
            height: header.height,
            restored_ms: header.restored_ms,
            clock_ms: header.clock_ms,
            time_ms: (self.0).tell(|it, now| it.present_ms(now, unix_ms())),
        }))
    }

    async fn get_rules(
        &self,
        request: Request<GetRulesRequest>,
    ) -> Result<Response<Rules>, Status> {
        let view = self.0.serving_tip()?.view.clone();
        let (controls, asked) = (view.controls(), request.into_inner().accounts);
        let lacks_permit =
            |it: &AccountId| !view.permits().contains(it) && view.account(it).is_none();
        let asked = asked.as_chunks().0.iter().copied().map(AccountId);
        Ok(Response::new(Rules {
            height: view.height(),
            charter: view.charter().map(encode).unwrap_or_default().into(),
            revision: view.register().history().len() as u64,
            serial: controls.serial,
            ceiling: controls.ceiling,
            requires_permits: controls.requires_permits,
            unused_permits: view.permits().size() as u64,
            frozen: pack(controls.frozen.iter().copied()),
            without_permit: pack(asked.filter(lacks_permit)),
        }))
    }

    async fn find_id(
        &self,
        request: Request<FindIdRequest>,
    ) -> Result<Response<Candidates>, Status> {
        let (id, archive) = (request.get_ref().id.first_chunk().copied(), self.2.clone());
        let id = id.ok_or_else(|| Status::invalid_argument("the id is too short"))?;
        let found = tokio::task::spawn_blocking(move || archive.find_id(id)).await;
        let found = (found.map_err(|it| Status::from_error(it.into()))?)
            .map_err(|it| Status::from_error(it.into()))?;
        let searched = found.searched.last().cloned().unwrap_or_default();
        Ok(Response::new(Candidates {
            heights: found.heights,
            searched_start: searched.start,
            searched_end: searched.end,
        }))
    }
}

fn pack(accounts: impl Iterator<Item = AccountId>) -> Bytes {
    accounts.flat_map(|account| account.0).collect()
}
