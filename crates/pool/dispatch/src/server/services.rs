//! The gRPC services. Each stream has a task that checks its messages and passes them to the hub.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tally_protocol::{Credential, Genesis, Grant, Intent, IntentId, PublicKey, decode};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use super::checker::Returned;
use super::hub::Hub;
use super::job::{Call, GatewayId, SealedJob, SharedJob};
use crate::machine::{ProverId, TICK};
use crate::wire::{
    self, Answer, FromGateway, FromProver, Hello, MAX_SLOTS, admin_server::Admin, answer,
    from_gateway, from_prover, jobs_server::Jobs, prove_reply, work_server::Work,
};

const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
/// More than the calls that a gateway may have open, so only one that stopped reading fills it.
const GATEWAY_OUTBOX: usize = 1 << 18;

type Outgoing<T> = ReceiverStream<Result<T, Status>>;

#[derive(Clone)]
pub(super) struct Services {
    pub genesis: Arc<Genesis>,
    pub hub: Arc<Mutex<Hub>>,
    pub checker: mpsc::Sender<Returned>,
}

#[tonic::async_trait]
impl Jobs for Services {
    type ExchangeStream = Outgoing<wire::ToGateway>;

    async fn exchange(
        &self,
        request: Request<Streaming<FromGateway>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let (outbox, outgoing) = mpsc::channel(GATEWAY_OUTBOX);
        let gateway = self.hub.lock().gateway_joined(outbox);
        tokio::spawn(self.clone().read_gateway(gateway, request.into_inner()));
        Ok(Response::new(outgoing.into()))
    }
}

#[tonic::async_trait]
impl Work for Services {
    type PullStream = Outgoing<wire::ToProver>;

    async fn pull(
        &self,
        request: Request<Streaming<FromProver>>,
    ) -> Result<Response<Self::PullStream>, Status> {
        let mut incoming = request.into_inner();
        let first = timeout(HELLO_TIMEOUT, incoming.message()).await;
        let Ok(Ok(Some(FromProver {
            message: Some(from_prover::Message::Hello(hello)),
        }))) = first
        else {
            return Err(Status::invalid_argument(
                "a prover's first message must be a hello",
            ));
        };
        let key = self.check_hello(&hello)?;
        let (outbox, outgoing) = mpsc::channel(2 * (hello.slots as usize + 1));
        let prover = self.hub.lock().prover_joined(hello, key, outbox)?;
        tokio::spawn(self.clone().read_prover(prover, incoming));
        Ok(Response::new(outgoing.into()))
    }
}

#[tonic::async_trait]
impl Admin for Services {
    async fn get_figures(
        &self,
        _: Request<wire::GetFiguresRequest>,
    ) -> Result<Response<wire::Figures>, Status> {
        Ok(Response::new(self.hub.lock().report().into()))
    }

    async fn drain(
        &self,
        request: Request<wire::DrainRequest>,
    ) -> Result<Response<wire::DrainReply>, Status> {
        let name = &request.get_ref().name;
        check_name(name)?;
        self.hub.lock().drain(name);
        while self.hub.lock().has_prover(name) {
            sleep(TICK).await;
        }
        Ok(Response::new(wire::DrainReply {}))
    }
}

impl Services {
    async fn read_gateway(self, gateway: GatewayId, mut incoming: Streaming<FromGateway>) {
        while let Ok(Some(FromGateway { message })) = incoming.message().await {
            match message {
                Some(from_gateway::Message::Prove(request)) => self.prove(gateway, request),
                Some(from_gateway::Message::Ping(_)) => self.hub.lock().ping(gateway),
                None => {}
            }
        }
        self.hub.lock().gateway_lost(gateway);
    }

    fn prove(&self, gateway: GatewayId, mut request: wire::ProveRequest) {
        let call = Call {
            gateway,
            number: request.call,
        };
        let job = request.job.take().unwrap_or_default();
        // Copies, since a queued slice would keep the stream's whole buffer alive, uncounted.
        let sealed_witness = Bytes::copy_from_slice(&job.sealed_witness);
        match Intent::decode(&self.genesis.network(), Bytes::copy_from_slice(&job.intent)) {
            Ok(intent) => {
                let job = SharedJob(Arc::new(SealedJob {
                    intent,
                    sealed_witness,
                }));
                self.hub.lock().request(call, job, &request);
            }
            Err(error) => {
                self.hub
                    .lock()
                    .reply(call, prove_reply::Result::Refusal(error.into()), false);
            }
        }
    }

    /// Returns the key that the prover will sign with.
    fn check_hello(&self, hello: &Hello) -> Result<PublicKey, Status> {
        check_name(&hello.name)?;
        if !(1..=MAX_SLOTS).contains(&hello.slots) {
            return Err(Status::invalid_argument(format!(
                "a prover has 1 to {MAX_SLOTS} slots"
            )));
        }
        let credential: Credential = decode("credential", &hello.credential)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        if credential.grant != Grant::Prover || !credential.is_issued_by(&self.genesis) {
            let why = "this network's authority did not certify this key for proving";
            return Err(Status::permission_denied(why));
        }
        Ok(credential.key)
    }

    async fn read_prover(self, prover: ProverId, mut incoming: Streaming<FromProver>) {
        while let Ok(Some(FromProver { message })) = incoming.message().await {
            match message {
                Some(from_prover::Message::Answer(Answer {
                    job,
                    result: Some(result),
                })) => {
                    let Ok(id) = job[..].try_into() else { break };
                    self.take_answer(prover, IntentId(id), result).await;
                }
                Some(from_prover::Message::Leaving(_)) => self.hub.lock().prover_leaving(prover),
                Some(_) => break,
                None => {}
            }
        }
        self.hub.lock().prover_lost(prover);
    }

    async fn take_answer(&self, prover: ProverId, id: IntentId, result: answer::Result) {
        match result {
            answer::Result::BadWitness(fault) => self.hub.lock().bad_witness(prover, id, fault),
            answer::Result::Proof(proof) => {
                let intent = self.hub.lock().proof_returned(prover, id);
                if let Some(intent) = intent {
                    // The checker outlives every sender.
                    let _ = self
                        .checker
                        .send(Returned {
                            prover,
                            intent,
                            proof,
                        })
                        .await;
                }
            }
        }
    }
}

fn check_name(name: &str) -> Result<(), Status> {
    wire::check_name(name).map_err(|error| Status::invalid_argument(error.to_string()))
}
