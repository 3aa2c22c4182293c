//! Replicas that are slow or half cut off, but not dead.

use std::{cell::Cell, fs, time::Duration};

use futures::future::join_all;
use tally_api::Call;
use tally_node::Peer;
use tally_timing::{HICCUP, STALL};
use tokio::time::sleep;

use super::{
    ALL, Replicas,
    links::{Links, Trouble},
};
use crate::harness::eventually;

fn thin(replica: Peer, bytes_per_second: u32) -> Trouble {
    Trouble::Slow {
        replica,
        bytes_per_second,
        delay: Duration::ZERO,
    }
}

/// Waits until `slow` has handed over, and every replica says why.
async fn assert_is_left(replicas: &Replicas, slow: Peer, why: &str) {
    let replaced = async || (replicas.roles().await[0] != slow).then_some(());
    eventually("another replica leads", replaced).await;
    for replica in ALL {
        let says_why = async || {
            let said = replicas.status(replica).await.ok()?.details["slow"].take();
            let mut said = said.as_array()?.iter();
            let said = said.find(|it| it["replica"] == slow.index)?;
            said["why"].as_str()?.starts_with(why).then_some(())
        };
        eventually("the status says why", says_why).await;
    }
    let paid = replicas.pay(1).await;
    replicas.assert_keeps(slow, &[paid]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_frozen_nine_tenths_of_the_time_hands_over() {
    let replicas = Replicas::start().await;
    let limping = Cell::new(replicas.roles().await[0]);
    let limp = async {
        loop {
            let leader = limping.get();
            replicas.pause(leader).unwrap();
            sleep(Duration::from_millis(90)).await;
            replicas.resume(leader).unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    // On a busy machine an election can come first. It does not count, and its winner limps next.
    // Nor does it count if that winner yields the lead "to catch up first".
    let handed_over = async || {
        let leader = replicas.leader().await;
        let log = fs::read_to_string(replicas.log_path(limping.get())).unwrap();
        let has_handed_over = log.contains("handing over the lead, since");
        if !has_handed_over && let Some(leader) = leader {
            limping.set(leader);
        }
        has_handed_over.then_some(())
    };
    let left = async {
        eventually("it hands over", handed_over).await;
        assert_is_left(&replicas, limping.get(), "its process is kept waiting").await;
    };
    tokio::select! {
        () = limp => {}
        () = left => {}
    }
    replicas.resume(limping.get()).unwrap();
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_behind_a_slow_link_hands_over_and_counts_as_well_once_it_is() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [leader, follower, _] = replicas.roles().await;
    links.set(Trouble::Slow {
        replica: leader,
        bytes_per_second: 2_000_000,
        delay: Duration::from_millis(100),
    });
    assert_is_left(&replicas, leader, "its links").await;

    links.set(Trouble::None);
    let all_well = async || {
        let status = replicas.status(follower).await.ok()?;
        status.details["slow"].as_array()?.is_empty().then_some(())
    };
    eventually("nobody is slow", all_well).await;
    replicas.finish().await;
}

/// A follower that is cut from the leader, and how things stood before.
struct Cut<'a> {
    replicas: &'a Replicas,
    links: &'a Links,
    roles: [Peer; 3],
    term: u64,
}

impl<'a> Cut<'a> {
    async fn make(replicas: &'a Replicas, links: &'a Links) -> Self {
        links.watch_silences();
        let (term, roles) = (term(replicas).await, replicas.roles().await);
        links.set(Trouble::Cut([roles[0], roles[1]]));
        Self {
            replicas,
            links,
            roles,
            term,
        }
    }

    /// Fails at an election that the cut alone has caused. A busy machine may also hold up one of
    /// the other two, and then the follower rightly serves under the next leader.
    async fn was_ended_by_a_stall(&self) -> bool {
        if term(self.replicas).await == self.term {
            return false;
        }
        let [leader, _, other] = self.roles;
        let silence = self.links.longest_silence([leader, other]);
        assert!(
            silence >= 2 * HICCUP,
            "the term changed, though {leader} and {other} heard each other every {silence:?}"
        );
        true
    }
}

/// The highest of any replica.
async fn term(replicas: &Replicas) -> u64 {
    let term = async |it| replicas.status(it).await.unwrap().details["term"].as_u64();
    join_all(ALL.map(term))
        .await
        .into_iter()
        .max()
        .flatten()
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_cut_from_the_leader_disturbs_nobody_and_stops_answering() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let (mut paid, mut refusals) = (Vec::new(), 0);
    for stalls in 0.. {
        assert!(stalls <= 20, "the lead never stays for two payments");
        let cut = Cut::make(&replicas, &links).await;
        let alone = replicas.only(cut.roles[1]);
        paid.push(replicas.pay(1).await);
        // No answer may be older than this.
        sleep(STALL).await;
        let (floor, mut answer) = (paid[paid.len() - 1].1.height(), None);
        while refusals < 40 && answer.is_none() {
            paid.push(replicas.pay(1).await);
            answer = alone.client().call(Call::TIP.at_least(0)).await.ok();
            refusals += usize::from(answer.is_none());
        }
        links.set(Trouble::None);
        replicas.assert_keeps(cut.roles[1], &paid).await;
        let was_ended = cut.was_ended_by_a_stall().await;
        let Some(answer) = answer else { break };
        assert!(was_ended, "it answered while it was cut from the leader");
        assert!(answer.height >= floor, "it answered from before the cut");
    }
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_cut_from_the_leader_answers_again_only_once_it_has_caught_up_with_the_next() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let cut = Cut::make(&replicas, &links).await;
    let alone = replicas.only(cut.roles[1]);
    let paid = replicas.pay(1).await;
    sleep(STALL).await;
    replicas.pause(cut.roles[0]).unwrap();
    let answers = async || alone.client().call(Call::TIP.at_least(0)).await.ok();
    assert!(eventually("it answers", answers).await.height >= paid.1.height());
    replicas.resume(cut.roles[0]).unwrap();
    links.set(Trouble::None);
    replicas.assert_keeps(cut.roles[0], &[paid]).await;
    assert!(cut.was_ended_by_a_stall().await);
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_go_on_while_the_leaders_only_follower_cannot_dial_it() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [leader, follower, unreached] = replicas.roles().await;
    let height = async || replicas.status(follower).await.unwrap().height.unwrap();
    links.set(Trouble::CannotDial([
        [leader, unreached],
        [follower, leader],
    ]));
    let goal = height().await + 60;
    eventually("blocks go on", async || {
        (height().await > goal).then_some(())
    })
    .await;
    links.set(Trouble::None);
    replicas.finish().await;
}

async fn wiped_behind_a_thin_link(replicas: Replicas) {
    let links = Links::install(&replicas).await;
    // About 3 MB of blocks, which take 12 s to cross the link.
    let mut paid = Vec::new();
    for _ in 0..4 {
        let drafts = (0..6).map(|_| replicas.draft(900)).collect();
        paid.extend(replicas.commit(drafts).await);
    }
    replicas.pass_blocks(40).await;
    let [_, far, _] = replicas.roles().await;
    replicas.kill(far);
    replicas.wipe(far).unwrap();
    links.set(thin(far, 250_000));
    replicas.start(far).unwrap();

    let whole = async || {
        let status = replicas.status(far).await.ok()?;
        (status.ready && status.details["blocks_missing"] == 0).then_some(status)
    };
    assert_eq!(eventually("it has caught up", whole).await.alarm, None);
    replicas.assert_keeps(far, &paid[..1]).await;
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_behind_a_thin_link_catches_up_from_the_log() {
    wiped_behind_a_thin_link(Replicas::start_with(toml::Table::new()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_behind_a_thin_link_catches_up_from_a_checkpoint() {
    let settings = toml::toml! {
        checkpoint_blocks = 20
        retained_log_bytes = 200_000
    };
    wiped_behind_a_thin_link(Replicas::start_with(settings).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_gets_nowhere_raises_an_alarm_until_it_has_caught_up() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [_, far, _] = replicas.roles().await;
    replicas.kill(far);
    replicas.wipe(far).unwrap();
    links.set(thin(far, 1000));
    replicas.start(far).unwrap();

    let raised = async || replicas.status(far).await.ok()?.alarm;
    let alarm = eventually("it raises an alarm", raised).await;
    assert!(alarm.contains("no progress"), "{alarm}");

    links.set(Trouble::None);
    replicas.wait_ready(&[far]).await.unwrap();
    assert_eq!(replicas.status(far).await.unwrap().alarm, None);
}
