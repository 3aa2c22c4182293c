use super::*;

fn empty() -> Disk {
    Disk {
        is_lost: true,
        chain: Some(0),
        ..Disk::default()
    }
}

fn restored() -> Disk {
    Disk {
        has_history: true,
        ..empty()
    }
}

fn kept() -> Disk {
    Disk {
        is_lost: false,
        ..restored()
    }
}

fn on(chain: u64, disk: Disk) -> Disk {
    let chain = Some(chain);
    Disk { chain, ..disk }
}

fn told(disk: Disk) -> Disk {
    Disk {
        loss_ms: 7,
        is_held: true,
        is_leaving: true,
        ..disk
    }
}

fn disks(all: &[Option<Disk>]) -> Disks {
    Disks((0..).zip(all.iter().copied()).collect())
}

fn way(own: Disk, peers: &[Option<Disk>]) -> Option<Joining> {
    disks(&[&[Some(own)], peers].concat()).way_to_join(0, Leave::None)
}

fn may_join(own: Disk, peers: &[Option<Disk>]) -> bool {
    way(own, peers).is_some()
}

#[test]
fn empty_disks_begin_only_with_leave_and_if_nothing_shows_an_earlier_run() {
    let begins = |third, leave| disks(&[Some(empty()), Some(empty()), third]).way_to_join(0, leave);
    assert_eq!(
        begins(Some(empty()), Leave::Found),
        Some(Joining::Beginning)
    );
    assert_eq!(begins(Some(empty()), Leave::None), None);
    assert_eq!(begins(None, Leave::Given), Some(Joining::Beginning));
    assert_eq!(begins(Some(kept()), Leave::Given), None);
    let witnessed = Disk {
        high_water_height: 1,
        ..empty()
    };
    for third in [None, Some(restored()), Some(kept()), Some(witnessed)] {
        assert_eq!(begins(third, Leave::Found), None);
    }
}

#[test]
fn a_newcomers_empty_log_brings_back_no_voter_of_genesis() {
    let naming = |voters, disk| Some(Disk { voters, ..disk });
    let [voter, newcomer] = [naming(0b1101, kept()), naming(0b0111, empty())];
    let all = disks(&[voter, newcomer, Some(empty()), voter]);
    assert!(!all.need_resume());
    assert!(all.way_to_join(2, Leave::None).is_some());
}

#[test]
fn a_lost_disk_joins_a_majority_that_kept_theirs() {
    let [k, e, r] = [kept(), empty(), restored()].map(Some);
    for own in [empty(), restored()] {
        assert!(may_join(own, &[k, k]) && may_join(own, &[k, k, k, None]));
        for peers in [&[k, None][..], &[k, e], &[r, e], &[k, k, r, e]] {
            assert!(!may_join(own, peers));
        }
    }
}

#[test]
fn added_replicas_count_as_lost_only_once_a_kept_log_says_that_they_vote() {
    let with = |said: [u32; 2]| {
        let [first, third] = said.map(|voters| Disk { voters, ..kept() });
        disks(&[first, empty(), third, empty(), empty()].map(Some))
    };
    let joins = |me, said| with(said).way_to_join(me, Leave::None).is_some();
    assert!(joins(1, [0b111, 0b111]) && !with([0b111, 0b111]).need_resume());
    assert!(!joins(1, [0b111, 0b11111]) && !joins(1, [0b111, 0]));
    assert!(!joins(3, [0b111, 0b111]), "it waits for replica 1");
}

#[test]
fn a_disk_of_another_chain_does_not_join_but_an_empty_one_does() {
    let peers = [Some(on(7, kept())); 2];
    assert!(!may_join(restored(), &peers) && !may_join(on(8, restored()), &peers));
    for own in [on(7, restored()), empty()] {
        assert_eq!(way(own, &peers), Some(Joining::AsMinority { chain: 7 }));
    }
    assert!(!may_join(empty(), &[peers[0], Some(kept())]));
}

#[test]
fn a_replica_of_an_earlier_release_is_on_no_chain_before_that_of_its_header() {
    let unlabelled = |restored_ms| Disk {
        chain: None,
        restored_ms,
        ..kept()
    };
    let joins_seven = Some(Joining::AsMinority { chain: 7 });
    let replaying = [unlabelled(0), on(7, kept())].map(Some);
    assert_eq!(way(empty(), &replaying), joins_seven);
    assert_eq!(way(empty(), &[Some(unlabelled(7)); 2]), joins_seven);
    assert!(!may_join(restored(), &[Some(unlabelled(7)); 2]));
    assert_eq!(disks(&replaying).strangers_to(1), []);
}

#[test]
fn after_a_loss_none_joins_until_every_replica_has_heard_of_it() {
    let own = told(restored());
    assert!(may_join(own, &[told(kept()), told(empty())].map(Some)));
    assert!(!may_join(own, &[kept(), told(restored())].map(Some)));
    assert!(!may_join(own, &[None, Some(told(restored()))]));
    assert!(may_join(own, &[None, Some(on(7, kept()))]));
    assert!(!may_join(restored(), &[told(kept()); 2].map(Some)));
}

#[test]
fn whenever_all_answer_and_a_lost_disk_cannot_join_a_resume_may_go_ahead() {
    for count in 2..=5 {
        for lost in 1..=count {
            let disk = |index| Some(if index < lost { restored() } else { kept() });
            let all = disks(&Vec::from_iter((0..count).map(disk)));
            assert_eq!(all.need_resume(), all.way_to_join(0, Leave::None).is_none());
        }
    }
}
