//! A replica that serves only headers and their paths, of a chain that a test makes.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tally_api::pb::{self, replica_server::Replica, replica_server::ReplicaServer};
use tally_api::serve::{Handler, Incoming};
use tally_api::{Answer, BlockPathAnswer, Call, Cause, Refusal};
use tally_node::{InternalServer, Role, Tls};
use tally_protocol::testing::TestNetwork;
use tally_protocol::{BlockPath, Hash, Header, ListTree, Requirements, encode};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

pub struct Ledger {
    network: TestNetwork,
    headers: watch::Sender<Vec<Header>>,
    requirements: Vec<u8>,
}

fn tree(headers: &[Header]) -> ListTree {
    ListTree::new(headers.iter().map(Header::hash).collect())
}

impl Ledger {
    pub fn new() -> Arc<Self> {
        Self::requiring(None)
    }

    pub fn requiring(requirements: Option<&Requirements>) -> Arc<Self> {
        let requirements = requirements.map(encode).unwrap_or_default();
        let network = TestNetwork::default();
        let headers = watch::Sender::new(vec![network.genesis.header()]);
        Arc::new(Self {
            network,
            headers,
            requirements,
        })
    }

    pub async fn serve(self: Arc<Self>, tls: Tls, listener: TcpListener, stop: CancellationToken) {
        let server = InternalServer::new(&tls)
            .service(ReplicaServer::from_arc(self.clone()), &[Role::Dispatcher])
            .calls(self, &[Role::Dispatcher]);
        server.serve(listener, stop).await.unwrap();
    }

    pub fn tip(&self) -> Header {
        self.headers.borrow().last().unwrap().clone()
    }

    /// Adds a block that holds these notes.
    pub fn close(&self, notes: &[Hash]) -> Header {
        self.close_with(|header| {
            header.note_count = notes.len() as u32;
            header.note_root = ListTree::new(notes.to_vec()).root();
        })
    }

    /// Loses the blocks after `height`, and goes on from there.
    pub fn restore(&self, height: usize) -> Header {
        self.headers.send_if_modified(|headers| {
            headers.truncate(height + 1);
            false
        });
        self.close_with(|header| header.restored_ms += 1)
    }

    fn close_with(&self, change: impl FnOnce(&mut Header)) -> Header {
        let last = self.tip();
        let mut header = Header {
            parent: last.hash(),
            height: last.height + 1,
            first_position: last.next_position(),
            note_count: 0,
            chain_root: tree(&self.headers.borrow()).root(),
            ..last
        };
        change(&mut header);
        self.headers.send_modify(|all| all.push(header.clone()));
        header
    }
}

impl Handler for Ledger {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        let (headers, tip) = (self.headers.borrow().clone(), self.tip());
        for Incoming { request, responder } in calls {
            match request.call {
                Call::BlockPath { block } if block <= tip.height => {
                    let path = BlockPath {
                        header: headers[block as usize].clone(),
                        path: match block == tip.height {
                            true => Vec::new(),
                            false => tree(&headers[..tip.height as usize]).path(block as usize),
                        },
                    };
                    let (height, tip) = (tip.height, self.network.sign(tip.clone()));
                    let answer = Answer::BlockPath(BlockPathAnswer { tip, path });
                    responder.respond(Ok(tally_api::Response::new(height, answer)));
                }
                _ => responder.refuse(Refusal::new(Cause::Behind, "no such block")),
            }
        }
    }
}

type Stream<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Replica for Ledger {
    type OfferStream = Stream<pb::Grant>;
    type CopyStream = Stream<pb::CopyTaken>;
    type FollowStream = Stream<pb::BlockSummary>;
    type AccountsStream = Stream<pb::AccountsPage>;

    /// It skips to the newest block each time, so a test can make gaps.
    async fn follow(&self, _: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
        let (network, mut headers) = (TestNetwork::default(), self.headers.subscribe());
        headers.mark_changed();
        let tips = futures::stream::unfold(headers, |mut headers| async {
            headers.changed().await.ok()?;
            let tip = headers.borrow().last()?.clone();
            Some((tip, headers))
        });
        let mut requirements = self.requirements.clone();
        let summary = move |tip| pb::BlockSummary {
            requirements: std::mem::take(&mut requirements).into(),
            header: encode(&network.sign(tip)).into(),
            rejected: encode(&Vec::<u8>::new()).into(),
            ..Default::default()
        };
        Ok(Response::new(tips.map(summary).map(Ok).boxed()))
    }

    async fn order(&self, _: Request<pb::OrderRequest>) -> Reply<pb::OrderResponse> {
        Err(Status::unimplemented("it only serves headers"))
    }

    async fn offer(&self, _: Request<Streaming<pb::Offered>>) -> Reply<Self::OfferStream> {
        Err(Status::unimplemented("it only serves headers"))
    }

    async fn copy(&self, _: Request<Streaming<pb::Copied>>) -> Reply<Self::CopyStream> {
        Err(Status::unimplemented("it only serves headers"))
    }

    async fn accounts(&self, _: Request<pb::AccountsRequest>) -> Reply<Self::AccountsStream> {
        Err(Status::unimplemented("it only serves headers"))
    }
}
