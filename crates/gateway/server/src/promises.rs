//! The operator's call that pauses "accepted".

use tally_api::pb::{
    OpenPromises, PauseRequest,
    promises_server::{self, PromisesServer},
};
use tally_node::{Peer, Role};
use tokio::sync::oneshot;
use tonic::{Request, Response, Status};

use crate::driver::{Inbox, Input};

pub(crate) struct Promises(Inbox);

pub(crate) fn service(inbox: Inbox) -> PromisesServer<Promises> {
    PromisesServer::new(Promises(inbox)).max_decoding_message_size(crate::SIDE_MESSAGE_BYTES)
}

#[tonic::async_trait]
impl promises_server::Promises for Promises {
    async fn pause(
        &self,
        request: Request<PauseRequest>,
    ) -> Result<Response<OpenPromises>, Status> {
        Peer::require(&request, &[Role::Operator])?;
        let (reply, open) = oneshot::channel();
        _ = self.0.send(Input::Pause(reply));
        let open = open
            .await
            .map_err(|_| Status::unavailable("it is stopping"));
        open.map(Response::new)
    }
}
