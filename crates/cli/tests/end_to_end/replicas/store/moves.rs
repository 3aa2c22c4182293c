//! Every way in which a notary leaves a place behind, and a first start beside the wrong one.

use std::{collections::BTreeSet, fs, path::Path};

use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_history::{NotaryStore, Settings};
use tally_node::{Peer, Role};

use super::{
    ALL, Replicas, bucket::Bucket, notary_faults::mount, objects, s3::replicas_with_store_at,
    settings,
};
use crate::{
    harness::{Ran, TALLY, copy_folder, eventually, text, turn},
    key_changes::register::tally,
    replicas::{faults::Faults, rollbacks::Snapshot},
};

impl Replicas {
    async fn with_notary_at(place: &Path) -> Self {
        let mut settings = settings(Some("none"));
        let store = settings["store"].as_table_mut().unwrap();
        store.insert("notary".into(), text(place).into());
        let replicas = Self::start_with(settings).await;
        replicas.notarize_the_tip().await;
        // Every disk now records that place.
        replicas.restart_all().await;
        replicas
    }

    async fn set_in_turn(&self, setting: &str, value: &str) {
        self.edit_store_settings(|it| _ = it.insert(setting.into(), value.into()));
        for replica in ALL {
            self.restart(replica).await.unwrap();
        }
    }

    fn name_notary(&self, replica: Peer, place: &Path) {
        let mut folder = self.folder(replica).unwrap();
        folder.config.settings["store"]["notary"] = text(place).into();
        folder.save_config().unwrap();
    }

    fn notary(&self) -> tally_recovery::Notary<NotaryStore> {
        let folder = self.folder(ALL[0]).unwrap();
        NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap()
    }
}

async fn wait_until_it_has(notary: &tally_recovery::Notary<NotaryStore>, height: u64) {
    let has_it = async || (notary.look().ok()??.head.tip).filter(|it| it.height >= height);
    eventually("the place has the block", has_it).await;
}

async fn wait_until_retired(notary: &tally_recovery::Notary<NotaryStore>) {
    let is_retired = async || {
        notary
            .head()
            .err()
            .filter(|it| it.to_string().contains("has moved"))
    };
    eventually("the old place is retired", is_retired).await;
}

#[tokio::test]
async fn a_former_notary_that_is_not_mounted_is_an_alarm_until_it_is_retired_or_gone() {
    let volume = tempfile::tempdir().unwrap();
    let [point, old, bare, new] = ["point", "old", "bare", "new"].map(|it| volume.path().join(it));
    mount(&old, &point);
    let replicas = Replicas::with_notary_at(&point).await;
    let first = replicas.notary();
    copy_folder(&old, &new);
    mount(&bare, &point);
    replicas.set_in_turn("notary", text(&new)).await;
    replicas.adopt_store().await.fails_with("--former-is-gone");
    for replica in ALL {
        replicas.alarm_with(replica, "the former notary").await;
    }
    mount(&old, &point);
    wait_until_retired(&first).await;
    replicas.wait_until_no_alarm().await;

    replicas.kill_all();
    fs::rename(&new, volume.path().join("third")).unwrap();
    let third = volume.path().join("third");
    replicas.edit_store_settings(|it| it["notary"] = text(&third).into());
    replicas.restart_all().await;
    replicas.alarm_with(ALL[0], "the former notary").await;
    // Release 0.5.0 takes a record with any more bytes for a damaged one.
    let record = tally_replica::read_record(&replicas.data(ALL[0]))
        .unwrap()
        .unwrap();
    assert_eq!(record.later_notaries, [text(&third)]);
    let bytes = fs::read(replicas.data(ALL[0]).join("recovery")).unwrap();
    let alone = tally_recovery::Record::decode(&bytes).unwrap();
    assert_eq!(
        (alone.notary, alone.later_notaries),
        (record.notary, vec![])
    );
    let forgotten = tally(replicas.dir(), "backup adopt-store --former-is-gone");
    forgotten.await.success();
    replicas.wait_until_no_alarm().await;
}

#[tokio::test]
async fn adopting_an_empty_place_retires_the_former_even_while_the_first_replica_is_down() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    let first = replicas.notary();
    replicas.set_in_turn("notary", text(&new)).await;
    replicas.kill(ALL[0]);
    let adopted = replicas.adopt_store().await;
    adopted.fails_with("replica-0 does not answer");
    wait_until_retired(&first).await;
    replicas.notarize_the_tip().await;
}

#[tokio::test]
async fn a_rollback_in_the_middle_of_a_move_is_noticed_at_whichever_place_has_the_block() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    let first = replicas.notary();
    replicas.kill_all();
    copy_folder(&old, &new);
    replicas.name_notary(ALL[0], &new);
    replicas.restart_all().await;
    wait_until_retired(&first).await;
    let snapshot = Snapshot::of(&replicas);
    let saved = volume.path().join("saved");
    copy_folder(&new, &saved);

    // As if the first had died just before the snapshot.
    replicas.restart_all().await;
    replicas.kill(ALL[0]);
    copy_folder(&saved, &new);
    wait_until_it_has(&first, replicas.pay(1).await.1.height()).await;
    // The second time, the two have taken the advice of their alarms.
    for moved in [&ALL[..1], &ALL] {
        replicas.kill_all();
        snapshot.roll_back("");
        moved.iter().for_each(|it| replicas.name_notary(*it, &new));
        let newest = || replicas.notary().head().unwrap().unwrap().tip;
        let before = newest();
        ALL.iter().for_each(|it| replicas.start_node(*it));
        replicas
            .alarm_with(ALL[1], "committed blocks may be lost")
            .await;
        assert_eq!(newest(), before);
        assert!(replicas.reader.tip().await.is_err());
    }
}

#[tokio::test]
async fn in_a_move_the_place_that_has_no_leader_gets_a_tip_every_second_too() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    let first = replicas.notary();
    replicas.kill_all();
    copy_folder(&old, &new);
    replicas.restart_all().await;
    replicas.kill(ALL[0]);
    replicas.pay(1).await;
    replicas.name_notary(ALL[0], &new);
    replicas.start_node(ALL[0]);
    wait_until_retired(&first).await;
    // Visits alone would put 80 blocks between two tips.
    let (second, mut heights) = (replicas.notary(), BTreeSet::new());
    let end = replicas.tip().await.height + 60;
    while replicas.tip().await.height < end {
        heights.insert(second.head().unwrap().unwrap().tip.unwrap().height);
        replicas.pass_blocks(1).await;
    }
    assert!(heights.len() > 2, "{heights:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_of_the_same_name_at_another_endpoint_is_another_place() {
    let (old, new) = (Bucket::start().await, Bucket::start().await);
    let replicas = replicas_with_store_at(old.address).await;
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    let first = replicas.notary();
    let endpoint = format!("http://{}", new.address);
    replicas.set_in_turn("endpoint", &endpoint).await;
    replicas.adopt_store().await.success();
    wait_until_retired(&first).await;
    replicas.notarize_the_tip().await;
}

#[tokio::test]
async fn a_network_that_was_made_days_ago_begins_only_on_the_operators_word() {
    let (faults, _turn, dir) = (
        Faults::new().await,
        turn().await,
        tempfile::tempdir().unwrap(),
    );
    let spec = NetworkSpec {
        work_rounds: Some(1),
        ..NetworkSpec::default()
    };
    let cluster = LocalCluster::create(TALLY.as_ref(), dir.path(), Shape::default(), spec).unwrap();
    let operator = start_apart(&cluster);
    let status_days_later = async |words: &[&str]| {
        let mut status = tokio::process::Command::new(TALLY);
        (status
            .args(["status", "--dir", text(operator.path())])
            .args(words))
        .env("LD_PRELOAD", faults.library())
        .env("DATE_OFF_BY", "200000");
        Ran(status.output().await.unwrap())
    };
    (status_days_later(&["--wait", "120"]).await).fails_with("add --begin");
    assert!(!dir.path().join("notary").exists());
    (status_days_later(&["--wait", "120", "--begin"]).await).success();
}

/// Its replicas cannot find the operator's leave, as on machines of their own.
fn start_apart(cluster: &LocalCluster) -> tempfile::TempDir {
    let apart = tempfile::tempdir().unwrap();
    copy_folder(cluster.dir(), apart.path());
    fs::remove_dir_all(cluster.dir().join("operator/first-start")).unwrap();
    (cluster.nodes().into_iter()).for_each(|node| cluster.start(node).unwrap());
    apart
}

#[tokio::test]
async fn no_network_begins_until_its_replicas_share_their_notary() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let settings = toml::toml! { store = { notary = "mount-point" } };
    let spec = NetworkSpec {
        work_rounds: Some(1),
        settings: vec![(Role::Replica, settings)],
        ..NetworkSpec::default()
    };
    let [net, shared] = ["net", "shared"].map(|it| dir.path().join(it));
    let cluster = LocalCluster::create(TALLY.as_ref(), &net, Shape::default(), spec).unwrap();
    let operator = start_apart(&cluster);
    let begun = tally(operator.path(), "status --wait 120").await;
    begun.fails_with("do not share it");
    for replica in ALL {
        let point = cluster.folder_path(replica).join("mount-point");
        fs::remove_dir_all(&point).unwrap();
        mount(&shared, &point);
    }
    tally(operator.path(), "status --wait 120").await.success();
}

#[tokio::test]
async fn a_move_back_to_a_retired_place_is_an_alarm_from_its_first_step() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    copy_folder(&old, &new);
    replicas.set_in_turn("notary", text(&new)).await;
    replicas.adopt_store().await.success();
    let second = replicas.notary();
    replicas.edit_store_settings(|it| it["notary"] = text(&old).into());
    for replica in ALL {
        replicas.restart(replica).await.unwrap();
        replicas.alarm_with(replica, "If it is moving back").await;
    }
    replicas.adopt_store().await.success();
    wait_until_retired(&second).await;
    replicas.wait_until_no_alarm().await;
}

#[tokio::test]
async fn a_move_in_which_every_replica_is_emptied_retires_the_former_notary() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    let first = replicas.notary();
    for replica in ALL {
        let has_noted = async || has_chain_object(&old, &format!("-{}", replica.index));
        eventually("the replica has served from there", has_noted).await;
    }
    replicas.kill_all();
    copy_folder(&old, &new);
    replicas.restart_all().await;
    for replica in ALL {
        replicas.kill(replica);
        replicas.wipe(replica).unwrap();
        replicas.name_notary(replica, &new);
        replicas.start_node(replica);
        replicas.wait_ready(&ALL).await.unwrap();
    }
    wait_until_retired(&first).await;
    let is_barred = async || has_chain_object(&old, BAR);
    eventually("release 0.5.0 refuses it too", is_barred).await;
    replicas.wait_until_no_alarm().await;
}

/// Release 0.5.0 takes it for the newest claim, and for a damaged one.
const BAR: &str = "/4294967295";

fn has_chain_object(place: &Path, ending: &str) -> Option<()> {
    let names = objects(place, "notary/chains");
    names
        .iter()
        .any(|it| text(it).ends_with(ending))
        .then_some(())
}

#[tokio::test]
async fn release_5_is_barred_from_the_former_notary_and_not_from_a_copy_of_it() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    replicas.kill_all();
    copy_folder(&old, &new);
    (ALL[..2].iter()).for_each(|it| replicas.name_notary(*it, &new));
    replicas.restart_all().await;
    eventually("the old place is barred", async || {
        has_chain_object(&old, BAR)
    })
    .await;

    replicas.kill_all();
    for object in objects(&old, "notary/chains") {
        fs::copy(&object, new.join(object.strip_prefix(&old).unwrap())).unwrap();
    }
    replicas.name_notary(ALL[2], &new);
    replicas.restart_all().await;
    let is_free = async || has_chain_object(&new, BAR).is_none().then_some(());
    eventually("the new place is not", is_free).await;
    assert!(has_chain_object(&old, BAR).is_some());
}

#[tokio::test]
async fn an_emptied_replica_stays_out_until_its_new_notary_names_the_former() {
    let volume = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| volume.path().join(it));
    let replicas = Replicas::with_notary_at(&old).await;
    let first = replicas.notary();
    eventually("it has served from there", async || {
        has_chain_object(&old, "-0")
    })
    .await;
    replicas.kill_all();
    let whole = volume.path().join("whole");
    copy_folder(&old, &whole);
    replicas.restart_all().await;
    replicas.kill(ALL[0]);
    replicas.wipe(ALL[0]).unwrap();
    replicas.name_notary(ALL[0], &new);
    replicas.start_node(ALL[0]);
    replicas
        .alarm_with(ALL[0], "no replica has used the notary")
        .await;

    // As release 0.5.0 left its objects.
    replicas.kill(ALL[0]);
    copy_folder(&whole, &new);
    for object in objects(&new, "notary/chains") {
        if text(&object).contains("/used-") {
            fs::remove_file(object).unwrap();
        }
    }
    replicas.start_node(ALL[0]);
    replicas
        .alarm_with(ALL[0], "no replica has used the notary")
        .await;
    replicas.pay(1).await;
    assert!(!replicas.status(ALL[0]).await.unwrap().ready);

    for object in objects(&whole, "notary/chains") {
        fs::copy(&object, new.join(object.strip_prefix(&whole).unwrap())).unwrap();
    }
    replicas.wait_ready(&ALL).await.unwrap();
    wait_until_retired(&first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn data_of_release_5_is_refused_if_its_notary_may_have_been_on_another_server() {
    let bucket = Bucket::start().await;
    let replicas = replicas_with_store_at(bucket.address).await;
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    replicas.kill(ALL[0]);
    let data = replicas.data(ALL[0]);
    let mut record = tally_replica::read_record(&data).unwrap().unwrap();
    let place = replicas.notary().0.location;
    record.notary = Some(place.split(" at ").next().unwrap().to_owned());
    fs::write(data.join("recovery"), record.encode()).unwrap();
    replicas.start_node(ALL[0]);
    replicas.wait_ready(&ALL[..1]).await.unwrap_err();
    let log = fs::read_to_string(replicas.log_path(ALL[0])).unwrap();
    assert!(log.contains("release 0.6.0 here first"), "{log}");
}
