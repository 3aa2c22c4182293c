//! `tally wallet` and `tally receipt`, as a person or a merchant's script uses them.

mod answers;
mod books;
mod cancelled_rows;
mod cancels;
mod closings;
mod controls;
mod dates;
mod devices;
mod drills;
mod events;
mod exports;
mod fees;
mod finality;
mod heirs;
mod hold_ends;
mod holds;
mod liars;
mod lists;
mod losses;
mod merchants;
mod migrated;
mod names;
mod notices;
mod offices;
mod old_blocks;
mod pairs;
mod payments;
mod payouts;
mod payrolls;
mod phones;
mod phrases;
mod policies;
mod random;
mod refunds;
mod refused_roles;
mod resumed;
mod rulebooks;
mod safeguards;
mod served_jobs;
mod serving;
mod slow_links;
mod stamps;
mod succession;
mod thefts;
mod tiers;
mod till_health;
mod tills;
mod top_ups;
mod twice;
mod typed;
mod unread;
mod views;
mod waits;
mod ways_in;
mod webhooks;
mod withdrawals;

use std::{fs, path::PathBuf, process::Stdio};

use serde_json::Value;
use tally_cluster::{NetworkSpec, Shape};
use tally_wallet::{Book, Kind, Status};
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

use crate::harness::{Network, Ran, TALLY, text};

/// A network, and a folder of wallets in which `issuer` holds a million.
struct Town {
    network: Network,
    dir: TempDir,
}

struct Person {
    file: PathBuf,
    address: String,
    phrase: String,
}

/// The answer to the same order, from a call that did not carry it out.
fn repeat_of(first: &Value) -> Value {
    let mut repeat = first.clone();
    repeat["repeat"] = true.into();
    repeat
}

impl Town {
    async fn start() -> (Self, Person) {
        Self::start_with(|_, _| {}).await
    }

    async fn start_with(adjust: impl FnOnce(&mut Shape, &mut NetworkSpec)) -> (Self, Person) {
        let network = Network::start_with(|shape, spec| {
            spec.issuer = None;
            adjust(shape, spec);
        });
        let network = network.await;
        let key = network.dir().join("operator/secrets/issuer.key");
        let town = Self {
            network,
            dir: tempfile::tempdir().unwrap(),
        };
        let issuer = town
            .person_with("issuer", &["--issuer-key", text(&key)])
            .await;
        issuer.json(&["mint", "1000000"]).await;
        (town, issuer)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> String {
        fs::write(self.path(name), contents).unwrap();
        text(&self.path(name)).to_owned()
    }

    async fn person(&self, name: &str) -> Person {
        self.person_with(name, &[]).await
    }

    async fn person_with(&self, name: &str, options: &[&str]) -> Person {
        let mut person = Person {
            file: self.path(name),
            address: String::new(),
            phrase: String::new(),
        };
        let made = person
            .json(&[&["new", "--network", text(self.network.dir())], options].concat())
            .await;
        person.address = made["address"].as_str().unwrap().to_owned();
        person.phrase = made["phrase"].as_str().unwrap_or_default().to_owned();
        person
    }

    /// Another device of the same account, which has no file yet.
    fn device(&self, name: &str, of: &Person) -> Person {
        Person {
            file: self.path(name),
            address: of.address.clone(),
            phrase: of.phrase.clone(),
        }
    }

    async fn restore(&self, name: &str, of: &Person) -> Person {
        let device = self.device(name, of);
        let restore = ["restore", "--network", text(self.network.dir())];
        device.typing(&of.phrase, &restore).await.success();
        device
    }
}

impl Person {
    fn spawn(&self, args: &[&str]) -> Child {
        let mut command = Command::new(TALLY);
        command
            .args(["wallet", "--wallet", text(&self.file)])
            .args(args);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command.kill_on_drop(true).spawn().unwrap()
    }

    async fn typing(&self, input: &str, args: &[&str]) -> Ran {
        let mut child = self.spawn(args);
        child
            .stdin
            .take()
            .unwrap()
            .write_all(input.as_bytes())
            .await
            .unwrap();
        Ran(child.wait_with_output().await.unwrap())
    }

    async fn run(&self, args: &[&str]) -> Ran {
        self.typing("", args).await
    }

    async fn json(&self, args: &[&str]) -> Value {
        self.run(&[args, &["--json"]].concat()).await.json()
    }

    /// The exit code and the JSON of a command that must not succeed.
    async fn refusal(&self, args: &[&str]) -> (i32, Value) {
        let ran = self.run(&[args, &["--json"]].concat()).await;
        let answer: Value = serde_json::from_str(&ran.stdout()).unwrap();
        assert!(answer["error"].is_string(), "{answer}");
        (ran.0.status.code().unwrap(), answer)
    }

    async fn pay(&self, to: &Person, amount: u64, options: &[&str]) -> Value {
        self.json(&[&["pay", &to.address, &amount.to_string()], options].concat())
            .await
    }

    /// The balance, the unclaimed notes and the reclaimable ones.
    async fn money(&self) -> [u64; 3] {
        let balance = self.json(&["balance"]).await;
        ["balance", "unclaimed", "reclaimable"].map(|name| balance[name].as_u64().unwrap())
    }

    fn count_sent(&self, status: Status) -> usize {
        let history = Book::open(&self.file).unwrap().history().unwrap();
        history
            .iter()
            .filter(|it| it.kind == Kind::Sent && it.status == status)
            .count()
    }
}
