//! The first commands that a reader types.

use std::{fs, path::Path, process::Stdio};

use rustix::process::{Pid, Signal, kill_process_group};
use tally_cluster::{LocalCluster, Operator};
use tally_node::{ClientFile, Peer};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpStream,
    process::{Child, Command},
};

use crate::harness::{Ran, TALLY, eventually, run, text, turn};

/// How many processes name `dir` on their command line.
fn processes_in(dir: &Path) -> usize {
    let list = std::process::Command::new("ps")
        .args(["-A", "-ww", "-o", "args="])
        .output()
        .unwrap();
    String::from_utf8_lossy(&list.stdout)
        .lines()
        .filter(|line| line.contains(text(dir)))
        .count()
}

#[tokio::test]
async fn the_demo_runs_and_leaves_nothing_behind() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let demo = Command::new(TALLY)
        .arg("demo")
        .env("TMPDIR", scratch.path())
        .output()
        .await;
    let output = Ran(demo.unwrap()).success();
    for expected in [
        "spent its note",
        "proof does not hold",
        "leads now",
        "violations    0",
    ] {
        assert!(output.contains(expected), "no {expected:?} in:\n{output}");
    }
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
    assert_eq!(processes_in(scratch.path()), 0);
}

pub struct Up {
    child: Child,
    page: String,
    /// The commands for a first payment, as it printed them.
    pub commands: Vec<String>,
}

impl Up {
    pub async fn start(dir: &Path) -> Self {
        Self::start_with(dir, &[]).await
    }

    pub async fn start_with(dir: &Path, options: &[&str]) -> Self {
        let mut command = Command::new(TALLY);
        command
            .args(["up", "--work-rounds", "1000", "--dir"])
            .arg(dir)
            .args(options);
        let mut child = command
            .stdout(Stdio::piped())
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        let (mut page, mut commands) = (String::new(), Vec::<String>::new());
        while !commands
            .last()
            .is_some_and(|command| command.contains(" balance"))
        {
            let line = lines
                .next_line()
                .await
                .unwrap()
                .expect("`tally up` ended early");
            if let Some((_, address)) = line.split_once("http://") {
                page = address.trim_end_matches('/').to_owned();
            } else if line.starts_with("  ") {
                commands.push(line);
            }
        }
        Self {
            child,
            page,
            commands,
        }
    }

    /// As a terminal sends it: to the whole foreground group, so a `tee` that was reading ends too.
    pub async fn ctrl_c(mut self) {
        drop(self.child.stdout.take());
        let group = Pid::from_raw(self.child.id().unwrap() as i32).unwrap();
        kill_process_group(group, Signal::INT).unwrap();
        assert!(self.child.wait().await.unwrap().success());
    }
}

pub async fn shell(command: &str) -> String {
    Ran(Command::new("sh")
        .args(["-c", command])
        .output()
        .await
        .unwrap())
    .success()
}

#[tokio::test]
async fn up_prints_commands_that_work_and_keeps_its_data_across_a_restart() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let dir = scratch.path().join("it's my net");
    let up = Up::start(&dir).await;
    TcpStream::connect(&up.page).await.unwrap();
    for command in &up.commands {
        shell(command).await;
    }
    run(["up", "--dir", text(&dir)])
        .await
        .fails_with("already running");
    let network = ClientFile::read(&dir).unwrap();
    let _ports = LocalCluster::open(TALLY.as_ref(), &dir).unwrap();
    up.ctrl_c().await;
    assert_eq!(processes_in(&dir), 0);

    let up = Up::start(&dir).await;
    assert_eq!(ClientFile::read(&dir).unwrap(), network);
    assert!(shell(up.commands.last().unwrap()).await.contains("250"));
    assert_eq!(
        run(["audit", "--json", "--dir", text(&dir)]).await.json()["transactions"],
        3
    );
    up.ctrl_c().await;
}

#[tokio::test]
async fn two_networks_share_a_machine_and_die_with_their_supervisors() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let dirs = ["a", "b"].map(|name| scratch.path().join(name));
    let (a, b) = tokio::join!(Up::start(&dirs[0]), Up::start(&dirs[1]));
    for dir in &dirs {
        run(["status", "--wait", "60", "--dir", text(dir)])
            .await
            .success();
        assert!(
            Operator::open(dir)
                .unwrap()
                .layout()
                .0
                .iter()
                .all(|place| place.is_loopback())
        );
    }
    for mut up in [a, b] {
        up.child.kill().await.unwrap();
    }
    eventually("every node is gone", async || {
        (processes_in(scratch.path()) == 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn init_and_the_roles_name_what_is_wrong() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("net");
    let init = async |replicas| {
        let rest = [
            "--gateways",
            "g0",
            "--dispatchers",
            "d0",
            "--provers",
            "p0,p1",
        ];
        run([
            &["init", "--dir", text(&dir), "--replicas", replicas],
            &rest[..],
        ]
        .concat())
        .await
    };
    init("a,b").await.fails_with("3 or 5 replicas");
    init("a,b,c:7000").await.fails_with("not a host name");
    let (weak, list) = ("00".repeat(32), scratch.path().join("owners.txt"));
    fs::write(&list, &weak).unwrap();
    let hosts = [
        "--replicas=a,b,c",
        "--gateways=g",
        "--dispatchers=d",
        "--provers=p",
    ];
    for keys in [
        &["--issuer", &weak][..],
        &["--fund", text(&list), "--opening-balance=5"],
    ] {
        let refused = run([&["init", "--dir", text(&dir)], &hosts[..], keys].concat()).await;
        refused.fails_with("not a sound Ed25519 key");
    }
    init("a,b,localhost").await.fails_with("loopback");
    assert!(
        init("a,b,c")
            .await
            .success()
            .contains("tally replica --dir replica-2")
    );
    init("a,b,c").await.fails_with("already holds a network");

    run(["gateway", "--dir", text(&dir.join("prover-0"))])
        .await
        .fails_with("not of a gateway");
    run(["replica", "--dir", text(&dir)])
        .await
        .fails_with("not a node folder");
}

/// The manual's set-up for several machines, with a loopback address for each.
#[tokio::test]
async fn five_replicas_run_from_the_folders_that_init_makes_for_their_hosts() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let (dir, [a, b]) = (
        scratch.path(),
        [(); 2].map(|()| rand::random_range(1..=254)),
    );
    let hosts = |range: std::ops::Range<u8>| {
        range
            .map(|c| format!("127.{a}.{b}.{c}"))
            .collect::<Vec<_>>()
            .join(",")
    };
    let (replicas, rest) = (hosts(1..6), hosts(5..7));
    let roles = [
        "--replicas",
        &replicas,
        "--gateways",
        &rest,
        "--dispatchers",
        &rest,
        "--provers",
        &rest,
    ];
    run([&["init", "--dir", text(dir)], &roles[..]].concat())
        .await
        .success();
    let cluster = LocalCluster::open(TALLY.as_ref(), dir).unwrap();
    cluster.start_all().await.unwrap();
    cluster.kill(Peer::replica(0));
    cluster.kill(Peer::replica(3));

    let (wallet, key) = (
        dir.join("issuer.wallet"),
        dir.join("operator/secrets/issuer.key"),
    );
    let issuer = ["wallet", "--wallet", text(&wallet)];
    let new = ["new", "--network", text(dir), "--issuer-key", text(&key)];
    run([&issuer[..], &new].concat()).await.success();
    run([&issuer[..], &["mint", "42"]].concat()).await.success();
    let supply = async || {
        let audit = run(["audit", "--json", "--dir", text(dir)]).await.json();
        (audit["supply"] == 42).then_some(())
    };
    eventually("the audit counts the new money", supply).await;
}

#[tokio::test]
async fn up_lets_go_of_a_replica_that_moves_and_starts_again_without_it() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let (dir, moved) = (scratch.path(), Peer::replica(1));
    let [a, b] = [(); 2].map(|()| rand::random_range(1..=254));
    let [here, there] = [1, 2].map(|it| format!("127.{a}.{b}.{it}"));
    let up = Up::start_with(dir, &["--host", &here]).await;
    let settle = async || {
        run(["status", "--wait", "120", "--dir", text(dir)])
            .await
            .success()
    };
    settle().await;
    let pid_file = dir.join("pids/replica-1");
    let pid = eventually("it has a pid", async || fs::read_to_string(&pid_file).ok()).await;
    let order = ["replicas", "move", "--dir", text(dir), "replica-1", &there];
    run(order).await.success();
    shell(&format!("kill {pid}")).await;
    eventually("it has stopped", async || {
        (!pid_file.exists()).then_some(())
    })
    .await;

    // Its folder opens in one process only, so this fails if `tally up` has started it again.
    let elsewhere = LocalCluster::open(TALLY.as_ref(), dir).unwrap();
    elsewhere.start(moved).unwrap();
    elsewhere.wait_ready(&[moved]).await.unwrap();
    settle().await;
    up.ctrl_c().await;
    let up = Up::start(dir).await;
    settle().await;
    assert!(elsewhere.pid(moved).is_some() && !pid_file.exists());
    up.ctrl_c().await;
}

#[tokio::test]
async fn up_says_how_to_go_on_after_a_restore_and_waits_for_that() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let (dir, store) = (scratch.path().join("net"), scratch.path().join("backups"));
    let up = Up::start(&dir).await;
    let _ports = LocalCluster::open(TALLY.as_ref(), &dir).unwrap();
    up.ctrl_c().await;
    let backup = async |command, replica: &Path| {
        let places = ["--dir", text(replica), "--store", text(&store)];
        let backup = [&["backup", command][..], &places].concat();
        run(backup).await.success();
    };
    backup("save", &dir.join("replica-0")).await;
    for replica in ["replica-0", "replica-1", "replica-2"].map(|it| dir.join(it)) {
        fs::remove_dir_all(replica.join("data")).unwrap();
        backup("restore", &replica).await;
    }
    follow_first_advice(&dir, "backup resume").await;
}

/// Runs the first command that `tally up` prints, which must contain `step`. Then it must come up.
pub async fn follow_first_advice(dir: &Path, step: &str) {
    let mut up = Command::new(TALLY);
    up.args(["up", "--dir"]).arg(dir).stdout(Stdio::piped());
    let mut up = up.kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    let mut line_that_starts = async |start| loop {
        let line = lines.next_line().await.unwrap().unwrap();
        if line.starts_with(start) {
            break line;
        }
    };
    let advice = line_that_starts("  ").await;
    assert!(advice.contains(step), "{advice}");
    shell(&advice).await;
    line_that_starts("Tally is up").await;
}

#[tokio::test]
async fn up_outlives_its_provers_and_keeps_its_pages_port() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let up = Up::start(dir.path()).await;
    let parent = up.child.id().unwrap().to_string();
    let provers = shell(&format!("pgrep --parent {parent} --full 'prover --host'")).await;
    let provers = Pid::from_raw(provers.trim().parse().unwrap()).unwrap();
    rustix::process::kill_process(provers, Signal::KILL).unwrap();
    for command in &up.commands {
        shell(command).await;
    }
    let (page, _ports) = (
        up.page.clone(),
        LocalCluster::open(TALLY.as_ref(), dir.path()),
    );
    up.ctrl_c().await;
    let up = Up::start(dir.path()).await;
    assert_eq!(up.page, page);
    up.ctrl_c().await;
}

#[tokio::test]
async fn the_provers_of_up_get_every_new_key() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let up = Up::start(dir.path()).await;
    let credential = async |args: &[&str]| {
        let command = [&["credential"], args, &["--dir", text(dir.path())]].concat();
        run(&command).await.success();
    };
    let certificate = || fs::read(dir.path().join("prover-0/cert.pem")).unwrap();
    let first = certificate();
    credential(&["renew"]).await;
    assert_ne!(certificate(), first);
    for what in ["pool", "prover-0", "tls-authority"] {
        credential(&["replace", what]).await;
        credential(&["replace", what, "--finish"]).await;
    }
    for command in &up.commands {
        shell(command).await;
    }
    credential(&["revoke", "prover-0"]).await;
    credential(&["replace", "pool"]).await;
    let has = |name| dir.path().join("prover-0/secrets").join(name).exists();
    assert!(has("pool-1.key") && !has("pool-2.key"));
    up.ctrl_c().await;
}

#[tokio::test]
async fn up_keeps_its_provers_until_its_gateways_have_stopped() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    Up::start(dir.path()).await.ctrl_c().await;
    let logs = fs::read_dir(dir.path().join("logs")).unwrap();
    let logs = Vec::from_iter(logs.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    let last_word = |node: &str| {
        let lines = logs
            .iter()
            .filter(|it| it.contains(&format!(r#""node":"{node}"#)));
        // Each line begins with its time.
        lines.flat_map(|it| it.lines()).max().unwrap()
    };
    assert!(last_word("gateway") < last_word("prover"));
}

#[tokio::test]
async fn up_starts_again_beside_nodes_that_were_issued_for_other_hosts() {
    let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
    let [dir, away] = ["net", "away"].map(|it| scratch.path().join(it));
    let up = Up::start(&dir).await;
    let _ports = LocalCluster::open(TALLY.as_ref(), &dir).unwrap();
    let issue = ["credential", "issue", "prover", "--dir", text(&dir)];
    // One already runs, and one has its folder elsewhere.
    for how in [
        &["--host", "127.0.79.41"][..],
        &["--host", "127.0.79.42", "--out", text(&away)],
    ] {
        let issued = Command::new(TALLY).args(issue).args(how).output().await;
        Ran(issued.unwrap()).success();
    }
    let other = LocalCluster::open(TALLY.as_ref(), &dir).unwrap();
    other.start(Peer::prover(1)).unwrap();
    other.wait_ready(&[Peer::prover(1)]).await.unwrap();
    up.ctrl_c().await;

    let up = Up::start(&dir).await;
    for command in &up.commands {
        shell(command).await;
    }
    up.ctrl_c().await;
    assert!(other.pid(Peer::prover(1)).is_some());
}
