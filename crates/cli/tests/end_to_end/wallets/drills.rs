//! `tally drill` restores a backup under keys that the real network does not trust.

use std::{collections::BTreeSet, fs, path::Path};

use tally_cluster::Operator;
use tally_node::{NodeFolder, Peer, Role};

use super::{Person, Town};
use crate::{
    getting_started::Up,
    harness::{Ran, eventually, run, settle, text},
};

impl Town {
    async fn save_a_backup(&self) {
        let (network, replica) = (&self.network, Peer::replica(2));
        let height = network.tip().await.height;
        let has_all = async || {
            let status = network.operator().status(replica).await.ok()?;
            (status.height >= Some(height)).then_some(())
        };
        eventually("the replica has every block", has_all).await;
        network.stop(replica).await.unwrap();
        let (folder, store) = (network.folder_path(replica), self.path("saved"));
        let save = [
            "backup",
            "save",
            "--dir",
            text(&folder),
            "--store",
            text(&store),
        ];
        run(save).await.success();
        network.start(replica).unwrap();
    }

    /// It is given only copies of the two public files.
    async fn drill(&self) -> Ran {
        let public = self.path("public");
        fs::create_dir_all(&public).unwrap();
        let funded = Path::new("operator").join(tally_node::funded::FILE_NAME);
        for file in [Path::new("client.json"), &funded] {
            let copy = public.join(file.file_name().unwrap());
            fs::copy(self.network.dir().join(file), copy).unwrap();
        }
        let (dir, store) = (self.path("drill"), self.path("saved"));
        run([
            "drill",
            "--dir",
            text(&dir),
            "--network",
            text(&public),
            "--store",
            text(&store),
        ])
        .await
    }

    async fn person_in_the_drill(&self, name: &str, options: &[&str]) -> Person {
        let (file, drill) = (self.path(name), self.path("drill"));
        let new = [
            "wallet",
            "--json",
            "-w",
            text(&file),
            "new",
            "--network",
            text(&drill),
        ];
        let made = run([&new, options].concat()).await.json();
        Person {
            address: made["address"].as_str().unwrap().to_owned(),
            phrase: String::new(),
            file,
        }
    }
}

fn secrets_in(network: &Path) -> BTreeSet<Vec<u8>> {
    let folders = fs::read_dir(network).unwrap();
    let secrets = folders.filter_map(|it| fs::read_dir(it.unwrap().path().join("secrets")).ok());
    let read = secrets
        .flatten()
        .map(|it| fs::read(it.unwrap().path()).unwrap());
    read.collect()
}

#[tokio::test]
async fn nothing_that_a_drill_signs_counts_in_the_real_network() {
    let (town, issuer) = Town::start().await;
    let (real, drill) = (town.network.dir(), town.path("drill"));
    let bob = town.person("bob").await;
    town.save_a_backup().await;
    town.drill().await.success();
    let secrets = secrets_in(&drill);
    assert!(secrets.len() > 10 && secrets.is_disjoint(&secrets_in(real)));

    let up = Up::start(&drill).await;
    let key = drill.join("operator/secrets/issuer.key");
    let bank = town
        .person_in_the_drill("bank", &["--issuer-key", text(&key)])
        .await;
    bank.json(&["mint", "700"]).await;
    bank.pay(&bob, 700, &["--key", "trial"]).await;
    let receipt = town.write("receipt", bank.run(&["receipt", "trial"]).await.success());
    let verify = async |at| run(["receipt", "verify", &receipt, "--network", text(at)]).await;
    verify(&drill).await.success();
    verify(real).await.fails_with("not attested");
    let audit = run(["audit", "--json", "--dir", text(&drill)]).await.json();
    assert_eq!(audit["supply"], town.network.tip().await.supply + 700);

    let moved = bob
        .run(&["network", text(&drill.join("client.json"))])
        .await;
    moved.fails_with("another network");
    let stray = NodeFolder::inspect(drill.join("gateway-0")).unwrap();
    let charter = stray.keyring().charter().unwrap();
    assert!(town.network.keyring().afresh().adopt(&charter).is_err());
    issuer.pay(&bob, 5, &[]).await;
    up.ctrl_c().await;
    town.drill().await.fails_with("a drill needs a new folder");
}

#[tokio::test]
async fn a_drill_names_no_node_of_a_network_whose_keys_and_nodes_have_changed() {
    let (town, _) = Town::start().await;
    let (network, drill) = (&town.network, town.path("drill"));
    for change in [
        &["credential", "replace", "replica-1"][..],
        &["credential", "revoke", "prover-0"],
        &["credential", "revoke", "gateway-0"],
    ] {
        network.tally(change).await.success();
    }
    town.save_a_backup().await;
    town.drill().await.success();

    let up = Up::start(&drill).await;
    run(["status", "--wait", "60", "--dir", text(&drill)])
        .await
        .success();
    run(["audit", "--dir", text(&drill)]).await.success();
    let (real, own) = (network.operator().layout(), Operator::open(&drill).unwrap());
    assert_eq!(own.layout().0.len(), 5);
    assert!(own.layout().0.iter().all(|it| !real.0.contains(it)));
    up.ctrl_c().await;
}

#[tokio::test]
async fn real_replicas_serve_nobody_from_a_drills_data() {
    let (town, issuer) = Town::start().await;
    let (network, bob) = (&town.network, town.person("bob").await);
    town.save_a_backup().await;
    town.drill().await.success();
    let replicas = network.nodes_of(Role::Replica);
    let swap_disks = || {
        replicas.iter().for_each(|it| network.kill(*it));
        for replica in &replicas {
            let real = network.folder_path(*replica).join("data");
            let drills = town.path(&format!("drill/{replica}/data"));
            fs::rename(&real, town.path("aside")).unwrap();
            fs::rename(&drills, real).unwrap();
            fs::rename(town.path("aside"), drills).unwrap();
        }
        replicas.iter().for_each(|it| network.start(*it).unwrap());
    };
    swap_disks();
    for replica in &replicas {
        let says_why = async || {
            let status = network.status(*replica).await.ok()?;
            assert!(!status.ready);
            status.alarm.filter(|it| it.contains("may be a drill's"))
        };
        eventually("it names the cause", says_why).await;
    }
    // The notary has not taken the drill's chain for the newest.
    swap_disks();
    network.wait_ready(&replicas).await.unwrap();
    issuer.pay(&bob, 5, &[]).await;
}

#[tokio::test]
async fn the_real_network_refuses_what_a_real_key_has_signed_in_a_drill() {
    let (town, _) = Town::start().await;
    let (network, drill) = (&town.network, town.path("drill"));
    town.save_a_backup().await;
    town.drill().await.success();
    let up = Up::start(&drill).await;
    let reader = Operator::open(&drill).unwrap().reader().unwrap();
    let there = eventually("the drill serves", async || reader.tip().await.ok()).await;
    up.ctrl_c().await;
    let (payer, here) = (network.account(), network.tip().await);
    let send_until = async |deadline| {
        let signed = payer.sign(tally_kernel::Draft {
            deadline,
            ..payer.draft(&here)
        });
        settle(network.reader.client(), network.prove(&signed)).await
    };
    let refusal = send_until(there.clock_ms + 20_000).await.unwrap_err();
    assert!(refusal.to_string().contains("signed in a drill"));
    let with_no_end = send_until(u64::MAX).await.unwrap();
    assert!(matches!(with_no_end, tally_protocol::Outcome::Committed(_)));
}
