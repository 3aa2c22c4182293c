//! The notary, which shows a rollback of every replica.

use std::{fs, time::Duration};

use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tally_history::{NotaryStore, Settings};
use tally_node::{FirstStart, NodeFolder};
use tally_protocol::LIFETIME_BLOCKS;
use tokio::time::sleep;

use super::{ALL, Paid, Replicas, files_under, notary_faults::mount, settings};
use crate::{
    harness::{Ran, TALLY, copy_folder, eventually, run, text, turn},
    replicas::rollbacks::Snapshot,
};

impl Replicas {
    async fn try_resume(&self) -> Ran {
        run([
            "backup",
            "resume",
            "--give-up-backups",
            "--dir",
            text(self.dir()),
        ])
        .await
    }

    pub async fn wait_until_no_alarm(&self) {
        for replica in ALL {
            let is_calm = async || {
                self.status(replica)
                    .await
                    .ok()
                    .filter(|it| it.alarm.is_none())
            };
            eventually("the replica has no alarm", is_calm).await;
        }
    }

    pub async fn adopt_store(&self) -> Ran {
        run(["backup", "adopt-store", "--dir", text(self.dir())]).await
    }

    /// Rolls `part` of every folder back past a payment, and leaves the replicas stopped. Returns the
    /// payment, and the disks that had it.
    async fn lose_a_payment(&self, part: &str) -> (Paid, Snapshot) {
        let earlier = Snapshot::of(self);
        self.restart_all().await;
        let lost = self.pay(1).await;
        self.notarize_the_tip().await;
        let later = Snapshot::of(self);
        earlier.roll_back(part);
        (lost, later)
    }

    /// Starts them, and sees that none answers a read until well after each has raised that alarm.
    async fn assert_start_and_serve_nobody(&mut self, alarm: &str) {
        self.forget_heights();
        ALL.iter().for_each(|it| self.start_node(*it));
        let alarms = async {
            for replica in ALL {
                self.alarm_with(replica, alarm).await;
            }
            sleep(Duration::from_secs(2)).await;
        };
        let served = async {
            while self.reader.tip().await.is_err() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! { () = alarms => {}, () = served => panic!("a tip is served") }
    }

    pub async fn assert_rides_out_the_notarys_outages(&mut self, cut: impl Fn(), mend: impl Fn()) {
        let mut kept = vec![self.pay_and_back_up().await];
        self.lose_a_payment("").await;
        cut();
        (self.assert_start_and_serve_nobody("only the notary can show")).await;
        mend();
        for replica in ALL {
            self.alarm_with(replica, "blocks may be lost").await;
        }
        self.try_resume().await.success();
        self.notarize_the_tip().await;

        cut();
        for replica in ALL {
            self.restart(replica).await.unwrap();
            kept.push(self.pay(1).await);
        }
        self.alarm_with(ALL[0], "the notary fails").await;
        self.kill_all();
        (self.assert_start_and_serve_nobody("tally backup resume --force")).await;
        self.try_resume().await.fails_with("give --force");
        self.force_resume().await;
        kept.push(self.pay(1).await);

        mend();
        self.notarize_the_tip().await;
        self.restart_all().await;
        self.assert_all_keep(&kept).await;
    }

    pub async fn assert_the_first_order_keeps_a_name(&self) {
        let (operator, name) = (self.operator(), |it: u8| format!("0-test-{it:03}"));
        let folder = self.folder(ALL[0]).unwrap();
        let notary = NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap();
        for number in 0..40 {
            for order in [vec![number], vec![]] {
                let held = notary.notarize(&name(number), &order);
                assert_eq!(held.unwrap(), [number][..]);
            }
        }
        let orders = operator.notarized(&name(3)).await.unwrap();
        let expected = (3..40).map(|it| (name(it), vec![it].into()));
        assert_eq!(orders[..37], Vec::from_iter(expected));
    }
}

#[tokio::test]
async fn the_operator_reaches_the_notary_through_any_replica() {
    let replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    replicas.kill(ALL[0]);
    replicas.assert_the_first_order_keeps_a_name().await;
    assert!(replicas.dir().join("notary").is_dir());
}

#[tokio::test]
async fn no_rollback_of_every_data_volume_or_whole_folder_is_served() {
    for part in ["data", ""] {
        let mut replicas = Replicas::start_with(settings(Some("none"))).await;
        let kept = [replicas.pay(1).await];
        replicas.lose_a_payment(part).await;
        (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
        replicas.kill_all();
        replicas.resume_restored().await;
        assert!(replicas.tip().await.restored_ms > 0);
        replicas.assert_all_keep(&kept).await;
        replicas.audit_and_finish().await;
    }
}

#[tokio::test]
async fn rolled_back_replicas_make_no_block_so_the_later_disks_can_come_back_with_no_loss() {
    let mut replicas = Replicas::start().await;
    let (paid, later) = replicas.lose_a_payment("").await;
    (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
    ALL[..2].iter().for_each(|it| replicas.kill(*it));
    for &replica in &ALL[..2] {
        later.put_back(&replica.to_string());
        replicas.start_node(replica);
    }
    replicas.assert_all_keep(&[paid]).await;
    assert_eq!(replicas.tip().await.restored_ms, 0);
    replicas.finish().await;
}

#[tokio::test]
async fn no_rollback_to_before_a_resume_is_served() {
    let mut replicas = Replicas::start().await;
    let snapshot = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.force_resume().await;
    let first = replicas.tip().await.restored_ms;
    replicas.kill_all();
    snapshot.roll_back("");
    (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
    replicas.try_resume().await.success();
    assert!(replicas.tip().await.restored_ms > first);
}

#[tokio::test]
async fn a_notary_that_is_not_mounted_stops_no_payment_but_holds_up_a_full_restart() {
    let volume = tempfile::tempdir().unwrap();
    let [store, real, bare, next] =
        ["store", "real", "bare", "next"].map(|it| volume.path().join(it));
    let mount = |folder| {
        fs::create_dir_all(folder).unwrap();
        std::os::unix::fs::symlink(folder, &next).unwrap();
        fs::rename(&next, &store).unwrap();
    };
    mount(&real);
    let mut replicas = Replicas::start_with(settings(Some(text(&store)))).await;
    (replicas.assert_rides_out_the_notarys_outages(|| mount(&bare), || mount(&real))).await;
}

#[tokio::test]
async fn a_replica_that_has_lost_its_store_and_its_way_to_the_notary_holds_up_no_restart() {
    let replicas = Replicas::start_with(settings(None)).await;
    let paid = [replicas.pay_and_back_up().await];
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    let mut folder = replicas.folder(ALL[2]).unwrap();
    fs::remove_dir_all(folder.path().join(NodeFolder::DEFAULT_STORE)).unwrap();
    let store = folder.config.settings["store"].as_table_mut().unwrap();
    store.insert("notary".into(), "node.toml/no-folder".into());
    folder.save_config().unwrap();
    replicas.restart_all().await;
    replicas.assert_keeps(ALL[0], &paid).await;
}

#[tokio::test]
async fn a_notary_that_is_lost_is_made_again_only_by_replicas_that_run_and_on_the_operators_word() {
    let mut replicas = Replicas::start().await;
    let [notary, gone] = ["notary", "gone"].map(|it| replicas.dir().join(it));
    replicas.notarize_the_tip().await;
    fs::rename(&notary, gone).unwrap();
    for replica in ALL {
        replicas
            .alarm_with(replica, "tally backup adopt-store")
            .await;
    }
    assert!(replicas.operator().notary_head().await.is_err());
    replicas.adopt_store().await.success();
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    replicas.kill_all();
    let is_tip = |it: &&std::path::PathBuf| it.parent().unwrap().ends_with("tips");
    (files_under(&notary).iter().filter(is_tip)).for_each(|it| fs::remove_file(it).unwrap());
    (replicas.assert_start_and_serve_nobody("it is empty")).await;
    replicas.kill_all();
    fs::remove_dir_all(&notary).unwrap();
    (replicas.assert_start_and_serve_nobody("it is empty")).await;
    replicas.adopt_store().await.fails_with("it does not serve");
    replicas.force_resume().await;
    replicas.adopt_store().await.success();
    replicas.notarize_the_tip().await;
}

#[tokio::test]
async fn folders_from_before_the_first_start_begin_no_second_chain() {
    let mut replicas = Replicas::start_with(settings(Some("none"))).await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    let operator = Operator::open(replicas.dir()).unwrap();
    for replica in ALL {
        replicas.wipe(replica).unwrap();
        FirstStart::of(operator.folder()).grant(replica).unwrap();
    }
    (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
    assert!(!operator.begin_if_new(true).await.unwrap());
}

#[tokio::test]
async fn replicas_stop_serving_once_a_copy_of_them_has_claimed_the_next_chain() {
    let replicas = Replicas::start().await;
    let before = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.force_resume().await;
    let after = Snapshot::of(&replicas);
    before.roll_back_unnoticed();
    replicas.restart_all().await;
    replicas.notarize_the_tip().await;
    after.put_back(&format!(
        "notary/{}/notary/chains/0000000001",
        replicas.genesis().network()
    ));
    for replica in ALL {
        replicas.alarm_with(replica, "tally backup resume").await;
        assert!(replicas.only(replica).tip().await.is_err());
    }
}

#[tokio::test]
async fn disks_of_a_history_that_was_given_up_unnoticed_serve_nobody_whatever_their_terms() {
    let mut replicas = Replicas::start().await;
    let earlier = Snapshot::of(&replicas);
    for _ in 0..4 {
        replicas.restart_all().await;
        replicas.pay(1).await;
    }
    replicas.pass_blocks(100).await;
    let given_up = Snapshot::of(&replicas);
    earlier.roll_back_unnoticed();
    replicas.forget_heights();
    replicas.restart_all().await;
    replicas.pay(1).await;
    replicas.notarize_the_tip().await;
    // Without their records they know no term's id, and only the block itself can show it.
    for keeps_records in [true, false] {
        replicas.kill_all();
        given_up.roll_back("");
        for replica in ALL.iter().filter(|_| !keeps_records) {
            fs::remove_file(replicas.data(*replica).join("recovery")).unwrap();
        }
        (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
    }
}

#[tokio::test]
async fn replicas_with_no_archive_serve_however_old_the_notarys_tip_is() {
    let replicas = Replicas::start_with(keeping_the_log()).await;
    replicas.pay(1).await;
    replicas.notarize_the_tip().await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pass_blocks(2 * LIFETIME_BLOCKS).await;
    replicas.delete_archives();
    // As if it had been down since.
    earlier.put_back("notary");
    replicas.restart_all().await;
    replicas.pay(1).await;
    assert_eq!(replicas.tip().await.restored_ms, 0);
}

#[tokio::test]
async fn disks_of_a_history_that_was_given_up_serve_nobody_without_their_archives_either() {
    let mut replicas = Replicas::start_with(keeping_the_log()).await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pay(1).await;
    replicas.notarize_the_tip().await;
    let notarized = Snapshot::of(&replicas);
    let folder = replicas.folder(ALL[0]).unwrap();
    let notary = NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap();
    let (term, index) = notary.head().unwrap().unwrap().tip.unwrap().position;
    earlier.roll_back_unnoticed();
    replicas.forget_heights();
    // Their logs must end after the notary's tip, or that alone would show it.
    replicas.restart_all().await;
    while replicas.status(ALL[0]).await.unwrap().details["term"].as_u64() < Some(term) {
        replicas.restart_all().await;
    }
    replicas.pass_blocks(index + 2 * LIFETIME_BLOCKS).await;
    replicas.delete_archives();
    notarized.put_back("notary");
    (replicas.assert_start_and_serve_nobody("tally backup resume")).await;

    // Now they have neither the block nor its term's id.
    replicas.kill_all();
    for replica in ALL {
        fs::remove_file(replicas.data(replica).join("recovery")).unwrap();
    }
    (replicas.assert_start_and_serve_nobody("it lacks that block")).await;
    let resume = [
        "backup",
        "resume",
        "--force",
        "--give-up-old-blocks",
        "--dir",
    ];
    (run(resume.into_iter().chain([text(replicas.dir())])).await).success();
    replicas.pay(1).await;
}

/// No replica then needs a peer's checkpoint, so each sees every term begin.
fn keeping_the_log() -> toml::Table {
    let mut settings = settings(Some("none"));
    settings["retained_log_bytes"] = (1 << 30).into();
    settings
}

#[tokio::test]
async fn a_resume_claims_no_chain_while_another_copy_of_the_network_is_serving() {
    let replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    let folder = replicas.folder(ALL[0]).unwrap();
    let notary = NotaryStore::open(&folder, &Settings::default(), None).unwrap();
    let mut tip = notary.head().unwrap().unwrap().tip.unwrap();
    let other_copy = async {
        loop {
            tip.height += 1000;
            notary.add_tip(&tip).unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = other_copy => {}
        ran = run(["backup", "resume", "--force", "--dir", text(replicas.dir())]) => {
            ran.fails_with("another copy of this network is serving");
        }
    }
    assert_eq!(notary.head().unwrap().unwrap().chain, 0);
}

#[tokio::test]
async fn an_empty_disk_does_not_make_a_resume_take_a_lost_notary_for_a_new_one() {
    let replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    replicas.kill_all();
    fs::remove_dir_all(replicas.dir().join("notary")).unwrap();
    ALL[1..].iter().for_each(|it| replicas.wipe(*it).unwrap());
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.try_resume().await.fails_with("it is empty");
}

/// A replica never dials its own address.
fn pretend_to_be_on_several_machines(cluster: &LocalCluster) {
    for replica in ALL {
        let mut folder = cluster.folder(replica).unwrap();
        folder.config.replicas[replica.index as usize] = format!("{replica}.invalid:7400");
        folder.save_config().unwrap();
    }
}

#[tokio::test]
async fn a_network_on_several_machines_begins_only_with_a_shared_store() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let spec = NetworkSpec {
        work_rounds: Some(1),
        ..NetworkSpec::default()
    };
    let [net, store] = ["net", "store"].map(|it| dir.path().join(it));
    let cluster = LocalCluster::create(TALLY.as_ref(), &net, Shape::default(), spec).unwrap();
    pretend_to_be_on_several_machines(&cluster);
    let start_and_wait = async || {
        cluster.kill_all();
        (cluster.nodes().into_iter()).for_each(|node| cluster.start(node).unwrap());
        run(["status", "--dir", text(&net), "--wait", "120"]).await
    };
    start_and_wait().await.fails_with("tally backup set-store");
    (run(["backup", "set-store", "--dir", text(&net), text(&store)]).await).success();
    start_and_wait().await.success();
}

#[tokio::test]
async fn an_older_network_with_no_shared_store_says_so_and_notices_a_rollback_of_its_data() {
    let mut replicas = Replicas::start().await;
    pretend_to_be_on_several_machines(&replicas);
    for replica in ALL {
        replicas.restart(replica).await.unwrap();
    }
    let kept = [replicas.pay(1).await];
    replicas.notarize_the_tip().await;
    replicas.alarm_with(ALL[0], "share no notary").await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pay(1).await;
    let lost = replicas.tip().await.height;
    for replica in ALL {
        let folder = replicas.folder(replica).unwrap();
        let own = NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap();
        let has_it = async || own.head().ok()??.tip.filter(|it| it.height >= lost);
        eventually("its own notary has the block", has_it).await;
    }
    replicas.kill_all();
    earlier.roll_back("data");
    (replicas.assert_start_and_serve_nobody("tally backup resume")).await;
    replicas.try_resume().await.success();
    replicas.assert_all_keep(&kept).await;
}

#[tokio::test]
async fn a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back() {
    let mut replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pay(1).await;
    replicas.pass_blocks(100).await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    let [notary, real, stale] = ["notary", "real", "stale"].map(|it| replicas.dir().join(it));
    fs::rename(&notary, &real).unwrap();
    earlier.roll_back_unnoticed();
    fs::rename(&notary, &stale).unwrap();
    mount(&stale, &notary);
    replicas.forget_heights();
    replicas.restart_all().await;
    mount(&real, &notary);
    for replica in ALL {
        replicas.alarm_with(replica, "blocks may be lost").await;
        assert!(replicas.only(replica).tip().await.is_err());
    }
    replicas.try_resume().await.success();
    replicas.pay(1).await;
}

#[tokio::test]
async fn old_settings_retire_the_notary_in_use_only_once_their_place_is_adopted() {
    let replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    let (dir, place) = (replicas.dir().to_owned(), replicas.dir().join("new"));
    let folder = replicas.folder(ALL[0]).unwrap();
    let configs = ALL.map(|it| dir.join(it.to_string()).join("node.toml"));
    let configs = configs.map(|path| (fs::read(&path).unwrap(), path));
    copy_folder(&dir.join("notary"), &place);
    let store = Settings::of(&folder).unwrap().location;
    let store = store.as_deref().unwrap_or(NodeFolder::DEFAULT_STORE);
    let set_store = ["backup", "set-store", "--dir", text(&dir), store];
    run(set_store.into_iter().chain(["--notary", text(&place)]))
        .await
        .success();
    replicas.restart_all().await;
    replicas.pay(1).await;
    let folder = replicas.folder(ALL[0]).unwrap();
    let old = NotaryStore::former(&folder, "../notary".into()).unwrap();
    let new = NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap();
    eventually("the old place is retired", async || old.head().err()).await;
    // With this, every replica has recorded the new place.
    replicas.adopt_store().await.success();

    for (replica, (config, path)) in ALL.into_iter().zip(configs) {
        fs::write(path, config).unwrap();
        replicas.restart(replica).await.unwrap();
        replicas.pay(1).await;
    }
    // A replica visits within a second of serving.
    sleep(Duration::from_secs(2)).await;
    new.head().expect("the notary in use is not retired");

    replicas.adopt_store().await.success();
    eventually("the new place is retired", async || new.head().err()).await;
    replicas.kill_all();
    replicas.restart_all().await;
    replicas.pay(1).await;
}

#[tokio::test]
async fn the_place_that_a_notary_has_moved_from_hides_no_rollback() {
    let mut replicas = Replicas::start().await;
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    let before = Snapshot::of(&replicas);
    let (dir, new) = (replicas.dir().to_owned(), replicas.dir().join("new"));
    copy_folder(&dir.join("notary"), &new);
    let store = Settings::of(&replicas.folder(ALL[0]).unwrap())
        .unwrap()
        .location;
    let set_store = [
        "backup",
        "set-store",
        "--dir",
        text(&dir),
        store.as_deref().unwrap_or(NodeFolder::DEFAULT_STORE),
    ];
    run(set_store.into_iter().chain(["--notary", text(&new)]))
        .await
        .success();
    assert!(run(set_store).await.success().contains(text(&new)));
    replicas.restart_all().await;
    replicas.pay(1).await;
    let old = NotaryStore::former(&replicas.folder(ALL[0]).unwrap(), "../notary".into()).unwrap();
    eventually("the old place is retired", async || old.head().err()).await;
    replicas.kill_all();
    before.roll_back("");
    (replicas.assert_start_and_serve_nobody("the notary has moved")).await;
    replicas
        .try_resume()
        .await
        .fails_with("the notary has moved");
}
