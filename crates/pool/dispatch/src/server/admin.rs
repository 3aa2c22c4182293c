//! The calls of the scaler and the operator.

use tokio::time::sleep;
use tonic::{Request, Response, Status};

use super::Shared;
use crate::admin::pb::{self, admin_server::Admin};
use crate::check_name;
use crate::machine::TICK;

#[tonic::async_trait]
impl Admin for Shared {
    async fn get_figures(
        &self,
        _: Request<pb::GetFiguresRequest>,
    ) -> Result<Response<pb::Figures>, Status> {
        let started_at = self.0.lock().started.1;
        let report = self.with(|machine, now| machine.report(now, started_at));
        let charter = self.0.lock().charter.to_vec();
        Ok(Response::new(pb::Figures {
            charter,
            ..report.into()
        }))
    }

    async fn drain(
        &self,
        request: Request<pb::DrainRequest>,
    ) -> Result<Response<pb::DrainReply>, Status> {
        let name = &request.get_ref().name;
        check_name(name).map_err(|error| Status::invalid_argument(error.to_string()))?;
        self.with(|machine, now| machine.handle_drain(now, name));
        while self.with(|machine, _| machine.has_prover(name)) {
            sleep(TICK).await;
        }
        Ok(Response::new(pb::DrainReply {}))
    }
}
