//! Old blocks and backups in an object store.

mod bucket;
mod chains;
mod damage;
mod disk;
mod foreign;
mod gaps;
mod logged;
mod marks;
mod moves;
mod notary;
mod notary_faults;
mod outages;
mod restoring;
mod resumes;
mod s3;
mod saved;
mod search;
mod verified;

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use tally_api::{Call, Cause};
use tally_cluster::Reading;
use tally_node::{NodeFolder, Peer, Role};
use tally_protocol::Outcome;

use super::{ALL, Paid, Replicas, mailbox};
use crate::harness::{Network, OPENING_BALANCE, Ran, eventually, outcome_of, run, text};

const LOCAL_BYTES: u64 = 100_000;

fn settings(location: Option<&str>) -> toml::Table {
    let mut store = toml::toml! { local_bytes = LOCAL_BYTES };
    store.extend(location.map(|location| ("location".to_owned(), location.into())));
    toml::toml! {
        checkpoint_blocks = 10
        retained_log_bytes = 2000
        recent_block_bytes = 0
        store = store
    }
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let files = entries.map(|entry| match entry.path() {
        path if path.is_dir() => files_under(&path),
        path => vec![path],
    });
    files.flatten().collect()
}

fn objects(store: &Path, kind: &str) -> Vec<PathBuf> {
    let network = fs::read_dir(store).unwrap().next().unwrap().unwrap();
    files_under(&network.path().join(kind))
}

/// The segments of entries and of indexes that are on these disks.
fn segments(data: impl IntoIterator<Item = PathBuf>) -> Vec<PathBuf> {
    let folders = (data.into_iter()).flat_map(|it| [it.join("bodies"), it.join("archive/indexes")]);
    folders.flat_map(|folder| files_under(&folder)).collect()
}

fn flip_bits(path: &Path) {
    let bytes: Vec<u8> = fs::read(path).unwrap().iter().map(|b| b ^ 1).collect();
    fs::write(path, bytes).unwrap();
}

/// In place, as a disk would.
fn flip_a_bit(path: &Path, at: u64) {
    let flipped = fs::read(path).unwrap()[at as usize] ^ 1;
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[flipped], at).unwrap();
}

impl Replicas {
    /// A copy of a replica's folder without its data, which reaches a bucket by this access key.
    fn spare_folder(&self, name: &str) -> PathBuf {
        let (own, spare) = (self.folder(ALL[0]).unwrap(), self.dir().join(name));
        NodeFolder::create(
            &spare,
            own.config.clone(),
            own.tls.clone(),
            own.keyring().clone(),
        )
        .unwrap();
        let keys = format!("access_key_id = '{name}'\nsecret_access_key = 'any'");
        fs::write(spare.join("secrets/store.toml"), keys).unwrap();
        spare
    }

    fn segments(&self) -> Vec<PathBuf> {
        segments(ALL.map(|replica| self.data(replica)))
    }

    async fn pay_often(&self) -> Vec<Paid> {
        let mut paid = Vec::new();
        for _ in 0..10 {
            paid.push(self.pay(30).await);
        }
        paid
    }

    /// Returns payments of which no replica's disk holds a byte.
    async fn pay_and_age(&self) -> Vec<Paid> {
        let paid = self.pay_often().await;
        // An index is written within 32 blocks.
        self.pass_blocks(40).await;
        let old = self.segments();
        while old.iter().any(|path| path.exists()) {
            self.pay(100).await;
            let left: Vec<_> = old.iter().filter(|path| path.exists()).collect();
            assert!(self.tip().await.height < 3000, "these stay: {left:#?}");
        }
        paid
    }

    async fn alarm_with(&self, replica: Peer, words: &str) {
        let raised =
            async || (self.status(replica).await.ok()?.alarm).filter(|a| a.contains(words));
        eventually(&format!("an alarm says {words:?}"), raised).await;
    }

    async fn wait_for_backup(&self, replica: Peer, height: u64) -> u64 {
        let saved = async || {
            let metrics = self.operator().metrics(replica).await.ok()?;
            let saved = Reading::parse(&metrics).get("store_backup_height")? as u64;
            (saved >= height).then_some(saved)
        };
        eventually("a backup holds the block", saved).await
    }

    async fn backup(&self, action: &str, replica: Peer, more: &[&str]) -> Ran {
        let folder = self.folder_path(replica);
        run([&["backup", action, "--dir", text(&folder)], more].concat()).await
    }

    async fn restart_all(&self) {
        self.kill_all();
        ALL.iter().for_each(|node| self.start_node(*node));
        self.wait_ready(&ALL).await.unwrap();
    }

    /// Kills every node first.
    fn delete_archives(&self) {
        self.kill_all();
        for replica in ALL {
            fs::remove_dir_all(self.data(replica).join("archive")).unwrap();
        }
    }

    fn edit_store_settings(&self, change: impl Fn(&mut toml::Table)) {
        for replica in ALL {
            let mut folder = self.folder(replica).unwrap();
            change(folder.config.settings["store"].as_table_mut().unwrap());
            folder.save_config().unwrap();
        }
    }

    async fn restore_all(&mut self, more: &[&str]) {
        self.kill_all();
        for replica in ALL {
            self.wipe(replica).unwrap();
            self.backup("restore", replica, more).await.success();
        }
        self.resume_restored().await;
    }

    /// Pays once, and returns when every replica has backed that up.
    async fn pay_and_back_up(&self) -> Paid {
        let paid = self.pay(1).await;
        for replica in ALL {
            self.wait_for_backup(replica, paid.1.height()).await;
        }
        paid
    }

    fn start_node(&self, node: Peer) {
        self.cluster.start(node).unwrap();
    }

    /// Starts replicas that have all been restored.
    async fn resume_restored(&mut self) {
        ALL.iter().for_each(|node| self.start_node(*node));
        self.forget_heights();
        for replica in ALL {
            self.alarm_with(replica, "tally backup resume").await;
        }
        assert!(self.reader.tip().await.is_err());
        let resumed = run([
            "backup",
            "resume",
            "--give-up-backups",
            "--dir",
            text(self.dir()),
        ])
        .await;
        resumed.success();
    }

    async fn assert_all_keep(&self, paid: &[Paid]) {
        for replica in ALL {
            self.assert_keeps(replica, paid).await;
        }
    }

    async fn audit_and_finish(self) {
        self.start_node(Peer::gateway(0));
        self.wait_ready(&[Peer::gateway(0)]).await.unwrap();
        run(["audit", "--dir", text(self.dir())]).await.success();
        self.finish().await;
    }
}

#[tokio::test]
async fn a_note_that_no_replica_holds_is_claimed() {
    let store = tempfile::tempdir().unwrap();
    let mut settings = settings(Some(text(store.path())));
    settings["store"]["local_bytes"] = 0.into();
    let net = Network::start_with(|_, spec| spec.settings.push((Role::Replica, settings))).await;
    let (mut payer, payee, other) = (net.account(), net.account(), net.account());
    let paid = net.pay(&mut payer, &payee, 7).await;
    net.wait_for_height(paid.receipt.height() + 40).await;
    let old = segments(ALL.map(|replica| net.folder(replica).unwrap().data_dir()));
    while old.iter().any(|path| path.exists()) {
        net.pay(&mut payer, &other, 1).await;
    }

    let claim = payee.sign(net.consuming(&payee, &[&paid]).await);
    net.commit(&claim).await;
    assert_eq!(claim.witness.new.balance, OPENING_BALANCE + 7);
    net.finish().await;
}

#[tokio::test]
async fn what_the_log_holds_stays_on_the_disk_whatever_the_limit() {
    let mut settings = settings(Some("own-store"));
    settings["store"]["local_bytes"] = 0.into();
    settings["retained_log_bytes"] = (1 << 30).into();
    let replicas = Replicas::start_with(settings).await;
    let paid = replicas.pay_often().await;
    let held = replicas.segments();
    // A backup ends each look at the disk.
    for _ in 0..4 {
        let height = replicas.pay(30).await.1.height();
        replicas.wait_for_backup(ALL[0], height).await;
    }
    assert!(held.len() > 10 && held.iter().all(|path| path.exists()));
    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn nothing_leaves_the_disk_until_the_default_folder_is_there_and_then_it_stays_level() {
    let replicas = Replicas::start_with(settings(Some("none"))).await;
    // As an earlier release made its networks.
    replicas.edit_store_settings(|store| _ = store.remove("location"));
    replicas.restart_all().await;
    let mut paid = Vec::new();
    for _ in 0..5 {
        paid.extend(replicas.pay_often().await);
    }
    let all = replicas.segments();
    replicas.pass_blocks(80).await;
    assert!(all.iter().all(|path| path.exists()));
    let refused = replicas.backup("check", ALL[0], &[]).await;
    refused.fails_with("no object store");

    for replica in ALL {
        fs::create_dir(replicas.folder_path(replica).join("object-store")).unwrap();
    }
    replicas.restart_all().await;
    for _ in 0..2 {
        paid.extend(replicas.pay_and_age().await);
        let sizes = || segments([replicas.data(ALL[0])]).into_iter();
        let bytes = || sizes().flat_map(fs::metadata).map(|it| it.len());
        let level = async || (bytes().sum::<u64>() <= LOCAL_BYTES).then_some(());
        eventually("the disk is within its limit", level).await;
    }
    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;

    // Its peers have these blocks only in their own stores.
    replicas.kill(ALL[1]);
    replicas.wipe(ALL[1]).unwrap();
    replicas.start_node(ALL[1]);
    replicas.assert_keeps(ALL[1], &paid).await;
    for replica in ALL {
        assert_eq!(replicas.status(replica).await.unwrap().alarm, None);
    }

    // Each store's newest backup is of another block.
    let last = replicas.pay(1).await;
    replicas.wait_for_backup(ALL[2], last.1.height()).await;
    paid.push(last);
    let mut replicas = replicas;
    replicas.restore_all(&[]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_restore_from_the_store_waits_for_resume_and_never_serves_the_lost_blocks() {
    let store = tempfile::tempdir().unwrap();
    let mut settings = settings(Some(text(store.path())));
    settings["checkpoint_blocks"] = 100.into();
    let mut replicas = Replicas::start_with(settings).await;
    let mut kept = replicas.pay_and_age().await;
    let tip = replicas.tip().await.height;
    // Its archive is saved a little after its checkpoint, and so holds some of the lost payments.
    let (mut later, mut height) = (Vec::new(), 0);
    let pay = async {
        loop {
            later.push(replicas.pay(3).await);
        }
    };
    let saved = async {
        height = replicas.wait_for_backup(ALL[0], tip + 1).await;
        replicas.wait_for_backup(ALL[0], height + 1).await;
    };
    tokio::select! { () = pay => {}, () = saved => {} }
    let (before, lost): (Vec<_>, _) = later.into_iter().partition(|it| it.1.height() <= height);
    kept.extend(before);
    let checked = replicas.backup("check", ALL[1], &[]).await.success();
    assert_eq!(checked.matches("is whole").count(), 3, "{checked}");

    replicas.kill_all();
    let chosen = ["--backup", &height.to_string()];
    let refused = replicas.backup("restore", ALL[0], &chosen).await;
    refused.fails_with("is not empty");
    replicas.restore_all(&chosen).await;
    let since = replicas.pay(1).await;
    replicas.wait_for_backup(ALL[0], since.1.height()).await;
    kept.push(since);

    // The store also has higher backups, from the chain that was lost.
    replicas.kill(ALL[2]);
    replicas.wipe(ALL[2]).unwrap();
    replicas.backup("restore", ALL[2], &[]).await.success();
    replicas.start_node(ALL[2]);
    kept.extend(replicas.pay_and_age().await);
    replicas.assert_all_keep(&kept).await;
    assert!(!lost.is_empty());
    for reader in ALL.map(|replica| replicas.only(replica)) {
        let notes = mailbox(&reader, 1024).await;
        for (intent, receipt) in &lost {
            let outcome = reader.ask(outcome_of(intent)).await.unwrap();
            assert!(!matches!(outcome, Outcome::Committed(_)), "{outcome:?}");
            assert!(intent.outputs().all(|it| !notes.contains(&it.commitment)));
            let block = reader.block(receipt.height()).await.unwrap();
            assert_ne!(block.signed.header, receipt.block.header);
        }
    }
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_store_that_is_gone_or_damaged_raises_an_alarm_and_costs_no_payment_or_block() {
    let replicas = Replicas::start_with(settings(Some("own-store"))).await;
    let mut paid = replicas.pay_and_age().await;
    let stores = ALL.map(|replica| replicas.folder_path(replica).join("own-store"));

    // As if no replica's volume had been mounted.
    replicas.kill_all();
    for store in &stores {
        fs::rename(store, store.with_extension("away")).unwrap();
        fs::create_dir(store).unwrap();
    }
    replicas.restart_all().await;
    let held = replicas.segments();
    paid.extend(replicas.pay_often().await);
    for replica in ALL {
        replicas.alarm_with(replica, "not the one that holds").await;
        let (reader, block) = (replicas.only(replica), paid[0].1.height());
        let refusal = reader.ask::<tally_api::BlockPathAnswer>(Call::BlockPath { block });
        assert_eq!(refusal.await.unwrap_err().cause(), Cause::Unavailable);
    }
    replicas.pass_blocks(80).await;
    assert!(held.iter().all(|path| path.exists()));
    for store in &stores {
        assert_eq!(files_under(store), Vec::<PathBuf>::new());
        fs::rename(store.with_extension("away"), store).unwrap();
    }
    replicas.assert_all_keep(&paid).await;

    // Of one replica's objects, some are damaged, some short and some gone.
    replicas.kill(ALL[0]);
    for (number, path) in objects(&stores[0], "segments").iter().enumerate() {
        match number % 3 {
            0 => flip_bits(path),
            1 => fs::write(path, b"tally").unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }
    }
    objects(&stores[0], "pieces")
        .iter()
        .for_each(|it| flip_bits(it));
    let refused = replicas.backup("check", ALL[0], &[]).await;
    refused.fails_with("is damaged");
    replicas.start_node(ALL[0]);
    paid.extend(replicas.pay_and_age().await);
    replicas.alarm_with(ALL[0], "is damaged").await;
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.alarm_with(ALL[0], "fetched again").await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn an_old_outcome_takes_about_one_call_to_the_store_for_each_block() {
    let mut settings = settings(None);
    settings["store"]["local_bytes"] = 0.into();
    let replicas = Replicas::start_with(settings).await;
    let mut paid = Vec::new();
    for own in super::reads::chained(replicas.draft(0), 31) {
        // Enough that no two blocks' entries are near each other in the store.
        let others = (0..30).map(|_| replicas.draft(100));
        paid.push(
            (replicas
                .commit([own].into_iter().chain(others).collect())
                .await)
                .remove(0),
        );
    }
    replicas.pay_and_age().await;
    let mut folder = replicas.folder(ALL[0]).unwrap();
    folder.config.settings["checkpoint_blocks"] = 1_000_000.into();
    folder.save_config().unwrap();
    replicas.restart(ALL[0]).await.unwrap();
    replicas.wait_for_backup(ALL[0], 1).await;

    let calls = async || {
        let metrics = replicas.operator().metrics(ALL[0]).await.unwrap();
        Reading::parse(&metrics).get("store_reads_total").unwrap()
    };
    let (reader, before) = (replicas.only(ALL[0]), calls().await);
    let outcome = super::final_outcome(&reader, &paid[0].0).await;
    assert!(matches!(outcome, Outcome::Committed(it) if it.block.header == paid[0].1.block.header));
    let first = calls().await - before;
    assert!((1.0..=40.0).contains(&first), "{first} calls");
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.finish().await;
}
