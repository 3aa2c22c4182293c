//! What a replica gives its mirrors.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures::{
    StreamExt,
    future::{Either, Ready, ready},
    stream::{self, BoxStream},
};
use tally_api::charter_bytes;
use tally_archive::{Archive, ReadError};
use tally_files::with_remote_reads;
use tally_node::{Caller, Role};
use tally_protocol::encode;
use tokio::task::spawn_blocking;
use tonic::{
    Request, Response, Status,
    body::Body,
    codegen::{Service, http},
    server::NamedService,
};

use crate::{
    driver::Driver,
    machine::Replica,
    wire::{
        BlockHashRequest, BlockHashResponse, BlocksPart, BlocksRequest, LeaseRequest,
        LeaseResponse,
        mirroring_server::{Mirroring, MirroringServer},
    },
};

/// A part ends with the entry that takes it past this. The mirror checks one while the next travels.
const PART_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Source {
    archive: Arc<Archive>,
    driver: Arc<Driver>,
}

pub fn server(archive: Arc<Archive>, driver: Arc<Driver>) -> MirroringServer<Source> {
    MirroringServer::new(Source { archive, driver })
}

#[tonic::async_trait]
impl Mirroring for Source {
    type BlocksStream = BoxStream<'static, Result<BlocksPart, Status>>;

    async fn lease(
        &self,
        request: Request<LeaseRequest>,
    ) -> Result<Response<LeaseResponse>, Status> {
        let ((tip, time_left), keyring) = (self.driver.lease()?, &self.driver.keyring);
        let lacks_charter = request.get_ref().charter < keyring.charter_serial();
        Ok(Response::new(LeaseResponse {
            header: encode(tip.header.signed()).into(),
            time_left_us: time_left.as_micros() as u64,
            leads: self.driver.ask(Replica::is_leader),
            charter: Some(keyring)
                .filter(|_| lacks_charter)
                .map(charter_bytes)
                .unwrap_or_default(),
        }))
    }

    async fn block_hash(
        &self,
        request: Request<BlockHashRequest>,
    ) -> Result<Response<BlockHashResponse>, Status> {
        let (archive, height) = (self.archive.clone(), request.get_ref().height);
        if height > self.driver.serving_tip()?.header.height {
            return Err(Status::unavailable("this replica is behind"));
        }
        let hash = (spawn_blocking(move || with_remote_reads(|| archive.hash_of(height))).await)
            .map_err(|error| Status::internal(error.to_string()))?
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let hash = encode(&hash).into();
        Ok(Response::new(BlockHashResponse { hash }))
    }

    /// A part is read only when the last has been taken, so a slow mirror holds up nothing.
    async fn blocks(
        &self,
        request: Request<BlocksRequest>,
    ) -> Result<Response<Self::BlocksStream>, Status> {
        self.driver.serving_tip()?;
        let source = self.clone();
        let next = move |(height, from_entry): (u64, usize)| {
            let Self { archive, driver } = source.clone();
            async move {
                _ = (driver.tip.subscribe())
                    .wait_for(|it| it.header.height >= height)
                    .await;
                let read = move || with_remote_reads(|| read_part(&archive, height, from_entry));
                let part = (spawn_blocking(read).await)
                    .map_err(|error| Status::internal(error.to_string()))?
                    .map_err(|error| Status::unavailable(error.to_string()))?;
                let after = match part.header.is_empty() {
                    true => (height, from_entry + part.entries.len()),
                    false => (height + 1, 0),
                };
                Ok(Some((part, after)))
            }
        };
        Ok(stream::try_unfold((request.get_ref().from_height, 0), next)
            .boxed()
            .into())
    }
}

fn read_part(archive: &Archive, height: u64, from_entry: usize) -> Result<BlocksPart, ReadError> {
    archive.read(height, |block| {
        let (mut part, mut bytes) = (BlocksPart::default(), 0);
        for number in from_entry..block.entry_count() {
            if bytes >= PART_BYTES {
                return Ok(part);
            }
            let (entry, accepted) = block.entry(number)?;
            bytes += entry.len();
            part.entries.push(entry);
            part.accepted.push(accepted.into());
        }
        part.header = encode(block.signed()).into();
        Ok(part)
    })
}

/// The log's service, of which anyone but a replica may call only the methods that fetch and doubt a checkpoint.
#[derive(Clone)]
pub struct VotersOnly<S>(pub S);

impl<S: NamedService> NamedService for VotersOnly<S> {
    const NAME: &'static str = S::NAME;
}

impl<S: Service<http::Request<Body>, Response = http::Response<Body>>> Service<http::Request<Body>>
    for VotersOnly<S>
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = Either<S::Future, Ready<Result<S::Response, S::Error>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let caller = request.extensions().get::<Caller>().and_then(|it| it.peer);
        if caller.is_some_and(|it| it.role == Role::Replica)
            || tally_consensus::CHECKPOINT_PATHS.contains(&request.uri().path())
        {
            return Either::Left(self.0.call(request));
        }
        let refusal = Status::permission_denied("only a replica may make this call");
        Either::Right(ready(Ok(refusal.into_http())))
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;

    struct Answers;

    impl Service<http::Request<Body>> for Answers {
        type Response = http::Response<Body>;
        type Error = Infallible;
        type Future = Ready<Result<Self::Response, Infallible>>;

        fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: http::Request<Body>) -> Self::Future {
            ready(Ok(Self::Response::default()))
        }
    }

    #[test]
    fn one_who_is_no_replica_may_fetch_and_doubt_a_checkpoint_and_nothing_else() {
        let methods = [
            "FetchCheckpoint",
            "DoubtCheckpoint",
            "Call",
            "Append",
            "AppendNaming",
        ];
        let passes = methods.map(|method| {
            let request =
                http::Request::post(format!("/tally.replication.v1.Replication/{method}"));
            let answer = VotersOnly(Answers).call(request.body(Body::empty()).unwrap());
            matches!(answer, Either::Left(_))
        });
        assert_eq!(passes, [true, true, false, false, false]);
    }
}
