//! The operator's commands when they are cut off, run side by side, or told something old.

mod blind;
mod copies;
mod handouts;
pub mod least_release;
mod lost_orders;
mod moves;
mod reach;
pub mod register;
mod repeats;
mod resumes;
mod serials;
mod two_copies;
mod unfinished;
mod upgrades;

use std::{
    fs::{self, File},
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use tally_api::pb::{
    GetRegisterRequest, GetRulesRequest, RegisterHistory, Rules,
    authority_server::{Authority, AuthorityServer},
};
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape, accounts_in};
use tally_node::{InternalServer, NodeStatus, Peer, Role};
use tally_protocol::Charter;
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    sync::Notify,
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response};

use crate::harness::{Network, Ran, TALLY, copy_of_operator, eventually, run, text};

/// Runs commands that raise a signal at a chosen step: see `cut.c`.
struct Cutter<'a>(&'a Network, TempDir);

struct Cut {
    child: Child,
    errors: PathBuf,
}

impl<'a> Cutter<'a> {
    async fn new(network: &'a Network) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("cut.c"), include_str!("cut.c")).unwrap();
        let mut gcc = Command::new("gcc");
        gcc.args(["-shared", "-fPIC", "cut.c", "-o", "cut.so"]);
        Ran(gcc.current_dir(&dir).output().await.unwrap()).success();
        Self(network, dir)
    }

    /// `under` is a folder of the network.
    fn spawn(&self, args: &[&str], signal: Signal, under: &str, step: u32) -> Cut {
        self.spawn_in(self.0.dir(), args, signal, under, step)
    }

    fn spawn_in(&self, dir: &Path, args: &[&str], signal: Signal, under: &str, step: u32) -> Cut {
        let errors = self.1.path().join(rand::random::<u64>().to_string());
        let mut tally = Command::new(TALLY);
        (tally.args(args).args(["--dir", text(dir)]))
            .env("LD_PRELOAD", self.1.path().join("cut.so"))
            .env("CUT_SIGNAL", signal.as_raw().to_string())
            .env("CUT_UNDER", dir.canonicalize().unwrap().join(under))
            .env("CUT_STEP", step.to_string())
            .stdout(std::process::Stdio::null())
            .stderr(File::create(&errors).unwrap());
        let child = tally.kill_on_drop(true).spawn().unwrap();
        Cut { child, errors }
    }

    /// False if the command has fewer steps, and ended well.
    async fn kill(&self, args: &[&str], under: &str, step: u32) -> bool {
        self.kill_in(self.0.dir(), args, under, step).await
    }

    async fn kill_in(&self, dir: &Path, args: &[&str], under: &str, step: u32) -> bool {
        let mut cut = self.spawn_in(dir, args, Signal::KILL, under, step);
        let status = cut.child.wait().await.unwrap();
        let was_killed = status.signal() == Some(Signal::KILL.as_raw());
        assert!(
            was_killed || status.success(),
            "step {step}: {}",
            cut.said()
        );
        was_killed
    }
}

impl Cut {
    fn said(&self) -> String {
        fs::read_to_string(&self.errors).unwrap()
    }

    fn is_stopped(&self) -> bool {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.id().unwrap()));
        stat.unwrap().contains(") T ")
    }

    async fn go_on(mut self) {
        assert!(self.resume().await.success(), "{}", self.said());
    }

    async fn resume(&mut self) -> ExitStatus {
        eventually("it reaches its step", async || {
            self.is_stopped().then_some(())
        })
        .await;
        let pid = Pid::from_raw(self.child.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::CONT).unwrap();
        self.child.wait().await.unwrap()
    }
}

/// Stops `node`, and answers for it with `status`.
async fn pose_as(network: &Network, node: Peer, status: NodeStatus) -> AbortOnDropHandle<()> {
    network.stop(node).await.unwrap();
    let place = network.operator().layout().place(node).unwrap();
    let listener = tally_node::bind(place.listen_on(place.metrics_port)).unwrap();
    let answer = axum::routing::get(async move || axum::Json(status));
    let server = axum::serve(listener, axum::Router::new().route("/status", answer));
    AbortOnDropHandle::new(tokio::spawn(async { server.await.unwrap() }))
}

/// By a new process, which has nothing but the operator's folder.
async fn is_well(network: &Network) {
    network.tally(&["status", "--wait", "60"]).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_tls_authority_can_be_killed_at_any_step() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    let replace = ["credential", "replace", "tls-authority"];
    let finish = [&replace[..], &["--finish"]].concat();
    network.tally(&replace).await.success();
    for step in 1.. {
        if !cutter.kill(&replace, "operator", step).await {
            assert!(step > 5);
            break;
        }
        // It may refuse. It must not shut anyone out.
        network.tally(&finish).await;
        network.tally(&["control", "show"]).await.success();
        // Each step of the next try is then one of a first try.
        network.tally(&replace).await.success();
    }
    network.tally(&finish).await.success();
    let operator = Operator::open(network.dir()).unwrap();
    assert_eq!(operator.keyring().keys().tls_authorities.len(), 1);
    network.stop_all().await.unwrap();
    network.start_all().await.unwrap();
    is_well(&network).await;
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_pool_key_that_reached_no_prover_can_be_repeated() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    let replace = ["credential", "replace", "pool"];
    let finish = [&replace[..], &["--finish"]].concat();
    assert!(cutter.kill(&replace, "prover-0", 1).await);
    network.tally(&replace).await.success();
    network.tally(&finish).await.success();
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_change_of_keys_does_not_undo_one_that_was_confirmed() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    let nodes = ["dispatcher-0", "dispatcher-1"];
    // Each stops with its charter made, and not yet ordered.
    let replace = |node| cutter.spawn(&["credential", "replace", node], Signal::STOP, node, 1);
    let first = replace(nodes[0]);
    eventually("the first stops", async || first.is_stopped().then_some(())).await;
    let second = replace(nodes[1]);
    let has_begun =
        async || (second.is_stopped() || second.said().contains("Waiting")).then_some(());
    eventually("the second has begun", has_begun).await;
    first.go_on().await;
    second.go_on().await;
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert_eq!(nodes.map(|it| charter.has_retired(it, 0)), [true, true]);
    is_well(&network).await;
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_from_another_copy_of_the_folder_that_has_spent_a_serial() {
    let network = Network::start().await;
    let (cutter, second) = (Cutter::new(&network).await, copy_of_operator(network.dir()));
    let replace = ["credential", "replace", "dispatcher-0"];
    assert!(cutter.kill(&replace, "dispatcher-0", 1).await);
    let slow = cutter.spawn(&replace, Signal::STOP, "dispatcher-0", 1);
    eventually("it stops", async || slow.is_stopped().then_some(())).await;
    let other = [
        "credential",
        "replace",
        "monitor",
        "--dir",
        text(second.path()),
    ];
    run(other).await.success();
    slow.go_on().await;
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert_eq!(
        ["dispatcher-0", "monitor-0"].map(|it| charter.has_retired(it, 0)),
        [true, true]
    );
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_a_prover_ends_every_key_that_it_has_had() {
    let network = Network::start_with(|shape, _| shape.provers = 2).await;
    let cutter = Cutter::new(&network).await;
    let replace = ["credential", "replace", "prover-0"];
    for step in 1.. {
        if !cutter.kill(&replace, "", step).await {
            break;
        }
    }
    let revoke = ["credential", "revoke", "prover-0"];
    network.tally(&revoke).await.success();
    let list = network.tally(&["credential", "list"]).await.success();
    assert!(list.matches("prover-0.old").count() > 1, "{list}");
    for line in list.lines() {
        assert_eq!(
            line.contains("revoked"),
            line.starts_with("prover-0"),
            "{list}"
        );
    }
    network.kill(Peer::prover(0));
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn adding_and_removing_a_replica_can_be_killed_at_any_step_and_repeated() {
    let (network, added) = (Network::start().await, Peer::replica(3));
    let cutter = Cutter::new(&network).await;
    let add = ["replicas", "add", "127.0.0.1"];
    let remove = ["replicas", "remove", "replica-3"];
    let operator = || Operator::open(network.dir()).unwrap();
    let replicas = || {
        let listed = operator().layout().of(Role::Replica).count();
        [listed, operator().keyring().replica_count()]
    };
    let kill_until = async |command: &[&str], is_done: fn(&Charter) -> bool| {
        let mut steps = 1..;
        while !is_done(&operator().keyring().keys()) {
            assert!(
                cutter
                    .kill(command, "operator", steps.next().unwrap())
                    .await
            );
        }
    };

    kill_until(&add, |charter| charter.replicas.len() == 4).await;
    network.tally(&add).await.success();
    assert_eq!(replicas(), [4, 4]);
    let folder = network.folder(added).unwrap();
    let (charter, key) = (folder.keyring().keys(), folder.signing_key().unwrap());
    let member = charter.member(added.index).unwrap();
    assert_eq!(charter.key_number(&key.public()), Some(member.key));

    kill_until(&remove, |charter| charter.has_retired("replica-3", 0)).await;
    network.tally(&remove).await.success();
    assert_eq!(replicas(), [3, 3]);
    is_well(&network).await;
    network.finish().await;
}

/// A replica that was cut off at these rules.
struct Stale(Rules, Arc<Notify>, RegisterHistory);

#[tonic::async_trait]
impl Authority for Stale {
    async fn find_id(
        &self,
        _: tonic::Request<tally_api::pb::FindIdRequest>,
    ) -> Result<tonic::Response<tally_api::pb::Candidates>, tonic::Status> {
        Err(tonic::Status::unimplemented("it has no blocks"))
    }

    async fn get_register(
        &self,
        _: Request<GetRegisterRequest>,
    ) -> tonic::Result<Response<RegisterHistory>> {
        Ok(Response::new(self.2.clone()))
    }

    async fn get_rules(&self, _: Request<GetRulesRequest>) -> tonic::Result<Response<Rules>> {
        self.1.notify_one();
        Ok(Response::new(self.0.clone()))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_behind_cannot_confirm_a_control() {
    let (network, stale) = (Network::start().await, Peer::replica(2));
    let (operator, account) = (network.operator(), network.account().id());
    let name = account.to_string();
    network.tally(&["control", "freeze", &name]).await.success();
    let frozen = async || operator.rules(&[]).await.ok().filter(|it| it.serial > 0);
    let old = eventually("it is frozen", frozen).await;
    let register = operator.known_register().unwrap();
    let history = RegisterHistory {
        amendments: Vec::from_iter(
            register
                .history()
                .iter()
                .map(|it| tally_protocol::encode(it).into()),
        ),
        revision: register.revision().number,
        is_serving: true,
        ..RegisterHistory::default()
    };
    network
        .tally(&["control", "unfreeze", &name])
        .await
        .success();

    network.stop(stale).await.unwrap();
    let (folder, asked) = (network.folder(stale).unwrap(), Arc::new(Notify::new()));
    let service = AuthorityServer::new(Stale(old, asked.clone(), history));
    let server = InternalServer::new(&folder.tls).service(service, &[Role::Operator]);
    let stop = CancellationToken::new();
    let server = tokio::spawn(server.serve(folder.bind().unwrap(), stop.clone()));
    let others = [0, 1].map(Peer::replica);
    others.iter().for_each(|it| network.pause(*it).unwrap());
    let others_answer_late = async {
        asked.notified().await;
        _ = timeout(Duration::from_secs(3), asked.notified()).await;
        others.iter().for_each(|it| network.resume(*it).unwrap());
    };
    let freeze = ["control", "freeze", &name];
    tokio::join!(network.tally(&freeze), others_answer_late)
        .0
        .success();
    stop.cancel();
    server.await.unwrap().unwrap();

    network
        .wait_for_height(network.tip().await.height + 2)
        .await;
    let rules = operator.rules(&[]).await.unwrap();
    assert_eq!(Vec::from_iter(accounts_in(&rules.frozen)), [account]);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_just_shut_out_is_not_counted_on() {
    let (network, first) = (Network::start().await, Peer::replica(0));
    let status = NodeStatus {
        ready: true,
        ..NodeStatus::default()
    };
    let _still_ready = pose_as(&network, first, status).await;
    network
        .wait_ready(&[1, 2].map(Peer::replica))
        .await
        .unwrap();
    let replace = async |node| network.tally(&["credential", "replace", node]).await;
    replace("replica-0").await.success();
    (replace("replica-1").await).fails_with("only 1 of the 3 replicas would serve");
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_another_network_at_the_same_address_has_not_answered() {
    let (network, dir) = (Network::start().await, tempfile::tempdir().unwrap());
    let spec = NetworkSpec {
        work_rounds: Some(1000),
        ..NetworkSpec::default()
    };
    LocalCluster::create(TALLY.as_ref(), dir.path(), Shape::default(), spec).unwrap();
    let nodes = "operator/nodes.json";
    fs::copy(network.dir().join(nodes), dir.path().join(nodes)).unwrap();
    for report in Operator::open(dir.path()).unwrap().reports().await {
        assert!(!report.has_answered(), "{report:?}");
    }
}
