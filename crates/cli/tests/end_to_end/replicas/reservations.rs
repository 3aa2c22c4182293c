//! Reservations and their jobs, with the test as the gateway that makes them.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use futures::future::join_all;
use tally_api::{
    Call, Cause, Refusal,
    pb::{
        JobBundle, JobIds, Offered, Opening, PausePromisesRequest, Slice, StoredJob,
        job_store_client::JobStoreClient, replica_client::ReplicaClient,
        reservations_client::ReservationsClient,
    },
};
use tally_cluster::{LocalCluster, Reading};
use tally_kernel::SignedIntent;
use tally_node::{Peer, Role};
use tally_proof::{Batcher, Effort, Verifier};
use tally_protocol::{
    AccountReservations, Grant, Header, Intent, IntentFields, Order, Reserve, Run, decode,
    testing::transaction,
};
use tonic::{Code, transport::Channel};

use super::{ALL, Replicas, offers::Offer, watches::Watch};
use crate::{
    harness::{self, Network, eventually, outcome_of, run, settle, text},
    offering,
};

fn links(cluster: &LocalCluster, of: Peer) -> Vec<Channel> {
    cluster.folder(of).unwrap().replica_channels().unwrap()
}

fn job(intent: &Intent) -> StoredJob {
    StoredJob {
        intent: intent.bytes().clone(),
        sealed_witness: [(); 32]
            .map(|()| rand::random::<[u8; 32]>())
            .concat()
            .into(),
        anchor_height: None,
    }
}

fn bundle(tip: &Header, jobs: Vec<StoredJob>) -> JobBundle {
    JobBundle {
        jobs,
        order_by: tip.clock_ms + 30_000,
        lost_races: Vec::new(),
    }
}

fn reserve(tip: &Header, intent: &Intent) -> Order {
    Order::Reserve(Reserve {
        account: intent.account(),
        nonce: intent.nonce(),
        intent: intent.id(),
        old: Reserve::half(&intent.old_commitment()),
        new: Reserve::half(&intent.new_commitment()),
        until: intent.deadline().min(tip.clock_ms + 600_000),
        order_by: tip.clock_ms + 30_000,
        asked_at: tip.clock_ms,
        keys: tally_protocol::OrderKeys::UNTOLD,
        checked_at: tip.height,
    })
}

impl Offer {
    fn order(&self, key: &Batcher, run: Run, orders: &[Order]) {
        _ = self.offers.unbounded_send(Offered {
            orders: key.sign_orders(run, orders).unwrap(),
            run,
            ..Offered::default()
        });
    }
}

async fn metric(cluster: &LocalCluster, node: Peer, name: &str) -> Option<f64> {
    Reading::parse(&cluster.operator().metrics(node).await.ok()?).get(name)
}

/// Sends the orders until that many reservations stand.
async fn obtain(cluster: &LocalCluster, key: &Batcher, orders: &[Order], standing: usize) {
    let link = links(cluster, Peer::gateway(0)).remove(0);
    let ask = async || {
        let mut offer = Offer::open_with(ReplicaClient::new(link.clone())).await;
        offer.until(|it| it.promise_credit > 0).await.ok()?;
        offer.order(key, 1, orders);
        offer.until(|_| true).await.ok()?;
        (metric(cluster, ALL[0], "reservations").await? == standing as f64).then_some(())
    };
    eventually("the orders are obeyed", ask).await;
}

fn is_anywhere_in(path: &Path, bytes: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(folder) => (folder.flatten()).any(|it| is_anywhere_in(&it.path(), bytes)),
        Err(_) => (fs::read(path).unwrap_or_default().windows(bytes.len())).any(|it| it == bytes),
    }
}

#[tokio::test]
async fn a_reservation_and_its_job_outlive_the_loss_of_every_disk_in_turn() {
    let replicas = Replicas::start().await;
    let (payment, tip) = (replicas.draft(1), replicas.tip().await);
    let (intent, gateways) = (
        replicas.encode(&payment),
        links(&replicas, Peer::gateway(0)),
    );
    let job = job(&intent);
    for link in &gateways[..2] {
        let put = bundle(&tip, vec![job.clone()]);
        JobStoreClient::new(link.clone())
            .put_jobs(put)
            .await
            .unwrap();
    }
    obtain(&replicas, &replicas.folder, &[reserve(&tip, &intent)], 1).await;
    let ids = JobIds {
        ids: intent.id().0.to_vec().into(),
    };
    let has_job = async |link: &Channel| {
        let ask = async || {
            let mut client = JobStoreClient::new(link.clone());
            client.get_jobs(ids.clone()).await.ok()
        };
        eventually("it answers", ask).await.into_inner().jobs == [job.clone()]
    };
    for (replica, link) in ALL.into_iter().zip(&gateways) {
        replicas.kill(replica);
        replicas.wipe(replica).unwrap();
        replicas.start(replica).unwrap();
        replicas.wait_ready(&ALL).await.unwrap();
        assert!(has_job(link).await, "{replica} is ready without the job");
    }
    replicas.kill_all();
    ALL.iter().for_each(|it| replicas.start(*it).unwrap());
    replicas.wait_ready(&ALL).await.unwrap();

    // Another run hears of the orphan, adopts it, and is told which account to watch.
    let opening = Opening {
        run: 2,
        ..Opening::default()
    };
    let mut watch = Watch::open_as(&replicas, ALL[1], opening, &[payment.account]).await;
    let first = watch.until(|it| it.serial > 0).await.first_reservations;
    let keeper =
        |list: &[u8]| decode::<Vec<AccountReservations>>("list", list).unwrap()[0].chain[0].keeper;
    assert_eq!(keeper(&first), 1);
    let mut offer = Offer::open(&replicas, ALL[2]).await;
    offer.until(|it| it.orphan == 1).await.unwrap();
    offer.order(&replicas.folder, 2, &[Order::Adopt { from: 1, most: 1 }]);
    let Slice { kept, block, .. } = watch.until(|it| !it.kept.is_empty()).await;
    assert_eq!(
        (&kept[..], keeper(&block.unwrap().reservations)),
        (&payment.account.0[..16], 2)
    );

    let rival = IntentFields {
        outputs: replicas.draft(1).outputs,
        ..payment.clone()
    };
    replicas.order(&[replicas.encode(&rival)]).await;
    let pause = async |replica: Peer| {
        let link = replicas.channels[replica.index as usize].clone();
        let answer = ReservationsClient::new(link)
            .pause_promises(PausePromisesRequest {})
            .await;
        answer
            .map(|it| it.into_inner().count)
            .map_err(|it| Refusal::from(it).cause())
    };
    let [leader, follower, _] = replicas.roles().await;
    assert_eq!(
        [pause(leader).await, pause(follower).await],
        [Ok(1), Err(Cause::NotLeader)]
    );
    offer.until(|it| it.promise_credit == 0).await.unwrap();
    replicas.commit(vec![payment]).await;
    eventually("none stands", async || {
        (pause(leader).await == Ok(0)).then_some(())
    })
    .await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_witness_reaches_only_the_job_store_and_only_gateways_and_replicas_get_it() {
    let replicas = Replicas::start().await;
    let (intent, tip) = (replicas.encode(&replicas.draft(1)), replicas.tip().await);
    let (job, operators) = (job(&intent), replicas.channels[0].clone());
    let store = |of| JobStoreClient::new(links(&replicas, of).remove(0));
    let put = bundle(&tip, vec![job.clone()]);
    let refused = store(ALL[1]).put_jobs(put.clone()).await.unwrap_err();
    assert_eq!(refused.code(), Code::PermissionDenied);
    store(Peer::gateway(0)).put_jobs(put).await.unwrap();
    obtain(&replicas, &replicas.folder, &[reserve(&tip, &intent)], 1).await;
    for mut client in [JobStoreClient::new(operators), store(Peer::dispatcher(0))] {
        let refused = client.get_jobs(JobIds::default()).await.unwrap_err();
        assert_eq!(refused.code(), Code::PermissionDenied);
    }

    replicas.pass_blocks(10).await;
    replicas.stop(ALL[0]).await.unwrap();
    let (folder, saved) = (replicas.folder_path(ALL[0]), replicas.dir().join("saved"));
    let backup = async |verb| {
        run([
            "backup",
            verb,
            "--dir",
            text(&folder),
            "--store",
            text(&saved),
        ])
        .await
    };
    backup("save").await.success();
    let (witness, jobs) = (
        &job.sealed_witness[..32],
        replicas.data(ALL[0]).join("jobs"),
    );
    assert!(is_anywhere_in(&jobs, witness) && is_anywhere_in(&saved, &intent.id().0));
    replicas.kill_all();
    ALL.iter()
        .for_each(|it| _ = fs::remove_dir_all(replicas.data(*it).join("jobs")));
    assert!(!is_anywhere_in(replicas.dir(), witness));

    // The backup's checkpoint has the reservation, or this replica would disagree with the others.
    replicas.wipe(ALL[0]).unwrap();
    backup("restore").await.success();
    ALL.iter().for_each(|it| replicas.start(*it).unwrap());
    replicas.wait_ready(&ALL).await.unwrap();
    replicas.pass_blocks(3).await;
    let stands = async || {
        metric(&replicas, ALL[0], "reservations")
            .await
            .filter(|it| *it == 1.0)
    };
    eventually("the reservation stands", stands).await;
    replicas.finish().await;
}

/// Stops the provers, and reserves a payment under a run that is never heard of again.
async fn with_an_orphan() -> (Network, [SignedIntent; 2]) {
    let network = Network::start_with(|shape, _| shape.mirrors = 1).await;
    (network.nodes_of(Role::Prover).into_iter()).for_each(|it| network.kill(it));
    let (tip, payer) = (network.tip().await, network.account());
    let [payment, rival] = [1, 2].map(|amount| payer.payment(&tip, &network.account(), amount));
    let Call::Prove {
        sealed_witness,
        anchor_height,
        ..
    } = network.prove(&payment)
    else {
        unreachable!("it asks for a proof");
    };
    let job = StoredJob {
        intent: payment.intent.bytes().clone(),
        sealed_witness,
        anchor_height,
    };
    for link in links(&network, Peer::gateway(0)) {
        let put = bundle(&tip, vec![job.clone()]);
        JobStoreClient::new(link).put_jobs(put).await.unwrap();
    }
    obtain(
        &network,
        &gateways_key(&network).await,
        &[reserve(&tip, &payment.intent)],
        1,
    )
    .await;
    (network, [payment, rival])
}

async fn gateways_key(network: &Network) -> Batcher {
    let keys = network
        .operator()
        .issue_keys(&[Grant::Gateway])
        .await
        .unwrap();
    Batcher::new(
        network.genesis(),
        keys[0].secret.signing_key(),
        keys[0].credential,
    )
}

async fn commits_once_provers_return(network: &Network, payment: &Intent) {
    (network.nodes_of(Role::Prover).into_iter()).for_each(|it| network.start(it).unwrap());
    let is_paid = async || {
        let outcome = settle(&network.gateway(0), outcome_of(payment))
            .await
            .ok()?;
        assert_eq!(harness::never(&outcome), None);
        outcome.tip().is_none().then_some(outcome)
    };
    network.receipt(payment, eventually("the payment commits", is_paid).await);
}

#[tokio::test]
async fn mirrors_and_the_audit_follow_a_chain_in_which_a_rival_was_held_back() {
    let ((network, [payment, rival]), mirror) = (with_an_orphan().await, Peer::mirror(0));
    let keys = network
        .operator()
        .issue_keys(&[Grant::Prover])
        .await
        .unwrap();
    let (key, rival) = (
        gateways_key(&network).await,
        transaction(rival.intent, &*network.tip().await),
    );
    let proof = harness::prover(network.genesis(), &keys[0]).prove(rival.id(), Effort::Work);
    let proved = Verifier::new(network.genesis().clone())
        .verify(rival, &proof)
        .unwrap();
    offering::store(
        &links(&network, Peer::gateway(0)),
        key.fold(&[proved]).unwrap(),
    )
    .await;
    commits_once_provers_return(&network, &payment.intent).await;

    let height = network.tip().await.height;
    let has_followed = async || {
        network
            .status(mirror)
            .await
            .ok()?
            .height
            .filter(|it| *it >= height)
    };
    eventually("the mirror has the blocks", has_followed).await;
    assert!(
        !fs::read_to_string(network.log_path(mirror))
            .unwrap()
            .contains("starting again")
    );
    let held_back = &network.tally(&["audit", "--json"]).await.json()["held_back"];
    assert!(
        held_back["rejections"] != 0 && held_back["rejections"] == held_back["lost_to_a_rival"]
    );
    network.finish().await;
}

async fn outlives_a_restart_of_all_but(survivor: Role) {
    let (network, [payment, _]) = with_an_orphan().await;
    // It must see the chain move for a while.
    network
        .wait_for_height(network.tip().await.height + 24)
        .await;
    let restarts = |it: &Peer| ![survivor, Role::Prover].contains(&it.role);
    let nodes = Vec::from_iter(network.nodes().into_iter().filter(restarts));
    nodes.iter().for_each(|it| network.kill(*it));
    for node in &nodes {
        _ = fs::remove_file(network.folder_path(*node).join("chain-clock"));
        network.start(*node).unwrap();
    }
    commits_once_provers_return(&network, &payment.intent).await;
    assert_eq!(network.tip().await.clock().leaps(), 0);
    network.finish().await;
}

#[tokio::test]
async fn a_reservation_outlives_a_restart_of_every_machine_but_the_dispatchers() {
    outlives_a_restart_of_all_but(Role::Dispatcher).await;
}

#[tokio::test]
async fn a_reservation_outlives_a_restart_of_every_machine_but_a_mirrors() {
    outlives_a_restart_of_all_but(Role::Mirror).await;
}

#[tokio::test]
#[ignore = "it measures, for journal/reservations-in-the-ledger.md"]
async fn what_promises_at_the_full_rate_cost_the_replicas() {
    const SECONDS: u32 = 8;
    const PER_BUNDLE: usize = 750;
    let replicas = Replicas::start_with(toml::Table::new()).await;
    let (tip, stores) = (replicas.tip().await, links(&replicas, Peer::gateway(0)));
    let prepare = |_| {
        let intents = Vec::from_iter((0..PER_BUNDLE).map(|_| replicas.encode(&replicas.draft(2))));
        let orders = Vec::from_iter(intents.iter().map(|it| reserve(&tip, it)));
        (bundle(&tip, intents.iter().map(job).collect()), orders)
    };
    let bundles = Vec::from_iter((0..40 * SECONDS).map(prepare));
    let offer = Offer::open(&replicas, replicas.roles().await[0]).await;
    let ticks_of = |replica| {
        let stat =
            fs::read_to_string(format!("/proc/{}/stat", replicas.pid(replica).unwrap())).unwrap();
        (stat.split(' ').skip(13).take(2))
            .map(|it| it.parse::<u64>().unwrap())
            .sum::<u64>()
    };
    let (before, began) = (ALL.map(ticks_of), Instant::now());
    let promise = async |((bundle, orders), turn): ((JobBundle, Vec<Order>), u32)| {
        let due = began + Duration::from_millis(25) * turn;
        tokio::time::sleep_until(due.into()).await;
        let put = async |link: &Channel| {
            JobStoreClient::new(link.clone())
                .put_jobs(bundle.clone())
                .await
        };
        let stored = join_all(stores.iter().map(put))
            .await
            .into_iter()
            .flatten()
            .count();
        if stored >= 2 {
            offer.order(&replicas.folder, 1, &orders);
        }
        due.elapsed()
    };
    let mut waits = join_all(bundles.into_iter().zip(0..).map(promise)).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    waits.sort();
    let blocks = replicas.tip().await.height - tip.height;
    println!(
        "stored on all after {:?}, and at most {:?}; {blocks} blocks",
        waits[waits.len() / 2],
        waits.last()
    );
    println!(
        "CPU ticks before {before:?}, and after {:?}",
        ALL.map(ticks_of)
    );
    for name in ["reservations", "stored_job_bytes"] {
        println!(
            "{name}: {:?}",
            join_all(ALL.map(|it| metric(&replicas, it, name))).await
        );
    }
    assert!(metric(&replicas, ALL[0], "reservations").await > Some(0.0));
}
