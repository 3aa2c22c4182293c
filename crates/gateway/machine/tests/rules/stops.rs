//! No planned stop discards the last copy of an accepted job.

use crate::network::Network;

impl Network {
    fn holds_last_copies(&self, gateway: usize) -> bool {
        self.worlds[gateway].figures().holds_last_copies
    }

    /// As on SIGTERM, but with no time to finish any job. False if it has not stopped in 3 s.
    fn stop(&mut self, gateway: usize) -> bool {
        let world = &mut self.worlds[gateway];
        world.gateway.drain(world.now);
        (0..600).any(|step| {
            self.run(step.min(1) * 5);
            !self.holds_last_copies(gateway)
        })
    }
}

#[test]
fn a_standby_that_is_stopped_while_it_takes_jobs_up_passes_them_on_first() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2500);
    for some in payments.chunks(500) {
        network.accept(some);
    }
    for gateway in [0, 1, 0] {
        assert!(network.stop(gateway));
        network.restart(gateway);
        network.run(5);
        assert!(network.holds_last_copies(1 - gateway));
    }
    network.run(11_500);
    assert_eq!(network.committed(1, &payments), 2500);
    assert!(!network.holds_last_copies(0) && !network.holds_last_copies(1));
}

#[test]
fn accepted_jobs_outlast_rolling_restarts_in_an_outage_of_the_pool_or_the_ledger() {
    for (is_the_ledger, keeps_disks) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let restart = if keeps_disks {
            Network::restart
        } else {
            Network::replace
        };
        let mut network = Network::new(&[0, 1]);
        let chain = network.worlds[0].chain(1, 30);
        network.accept(&chain);
        let set_down = |network: &mut Network, is_down: bool| {
            for world in &mut network.worlds {
                world.pool.is_unreachable = is_down && !is_the_ledger;
                (world.replicas.iter_mut()).for_each(|it| it.is_cut = is_down && is_the_ledger);
            }
        };
        set_down(&mut network, true);
        network.run(2000);
        for gateway in [0, 1, 0, 1] {
            assert!(network.stop(gateway));
            restart(&mut network, gateway);
            network.run(2000);
        }
        // This model's pool keeps nothing that it was sent while it was down.
        set_down(&mut network, false);
        network.run(500);
        restart(&mut network, 0);
        network.run(14_000);
        let finisher = usize::from(!keeps_disks);
        assert_eq!(network.committed(finisher, &chain), 30, "{is_the_ledger}");
    }
}

#[test]
fn a_gateway_with_nobody_to_pass_its_jobs_to_finishes_them_before_it_stops() {
    // It is the only one, or the other has just died, or that is the jobs' own gateway.
    for (zones, died, last) in [
        (&[0][..], None, 0),
        (&[0, 1], Some(1), 0),
        (&[0, 1], Some(0), 1),
    ] {
        let mut network = Network::new(zones);
        let payments = network.payments(5);
        network.accept(&payments);
        network.stopped.extend(died);
        assert!(!network.stop(last), "{died:?}");
        network.run(9000);
        assert_eq!(network.committed(last, &payments), 5);
        assert!(!network.holds_last_copies(last));
    }
}

#[test]
fn two_gateways_that_stop_together_leave_their_jobs_with_a_third() {
    let mut network = Network::new(&[0, 1, 0]);
    let payments = network.payments(5);
    network.accept(&payments);
    let world = &mut network.worlds[1];
    world.gateway.drain(world.now);
    for gateway in [0, 1] {
        assert!(network.stop(gateway));
        network.stopped.push(gateway);
    }
    network.run(12_000);
    assert_eq!(network.committed(2, &payments), 5);
}

#[test]
fn a_gateway_does_not_stay_for_jobs_whose_deadlines_pass_while_no_block_comes() {
    let mut network = Network::new(&[0]);
    let world = &network.worlds[0];
    let deadline_ms = world.ledger.tip().clock_ms + 20_000;
    let payment = world.changed(&world.first(1), |it| it.deadline = deadline_ms);
    network.accept(&[payment]);
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.run(15_000);
    assert!(!network.stop(0));
    network.run(10_000);
    assert!(network.stop(0));
}

#[test]
fn accepted_payments_outlive_restarts_of_every_gateway_with_their_places() {
    for zones in [&[0][..], &[0, 1], &[0, 1, 2]] {
        let mut network = Network::new(zones);
        let mut payments = network.payments(2500);
        payments.extend(network.worlds[0].chain(9000, 3));
        payments.chunks(100).for_each(|it| network.accept(it));
        // The second restart comes before any job is back in the table.
        for pause_ms in [0, 2000, 12_000] {
            (0..zones.len()).for_each(|it| network.restart(it));
            network.worlds[0].pool.least_waited = None;
            network.run(pause_ms);
        }
        assert_eq!(network.committed(0, &payments), payments.len());
        assert!(network.worlds[0].pool.least_waited.unwrap().as_millis() >= 2000);
        assert!(network.worlds[0].journal.is_empty());
    }
}

#[test]
fn nobody_hears_accepted_while_the_disk_hangs_and_payments_still_commit() {
    let mut network = Network::new(&[0, 1]);
    network.worlds[0].disk_hangs = true;
    let intent = network.worlds[0].first(1);
    let phone = network.worlds[0].prove(&intent);
    let asker = network.worlds[0].await_outcome(&intent, 500);
    network.run(4000);
    assert!(phone.waits() && asker.is_pending());
    network.run(7000);
    network.worlds[0].receipt(&phone, &intent);
}

#[test]
fn a_restart_gives_an_accepted_job_no_new_patience() {
    let mut network = Network::new(&[0]);
    network.worlds[0].pool.starved_nonce = Some(1);
    let intent = network.worlds[0].first(1);
    let phone = network.worlds[0].prove_with(&intent, crate::world::GOOD_WITNESS, 20_000);
    network.run(15_000);
    assert!(phone.is_accepted());
    network.restart(0);
    network.run(3000);
    assert_eq!(network.worlds[0].figures().jobs, 1);
    network.run(6000);
    assert_eq!(network.worlds[0].figures().jobs, 0);
}
