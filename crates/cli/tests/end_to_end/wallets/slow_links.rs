//! A wallet on the worst link that must work: a 3 s round trip, at 64 kbit/s.

use std::time::Duration;

use tally_node::testing::{Conditions, Proxy};
use tally_timing::{PHONE_ROUND_TRIP, SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP};

use super::{Person, Town};
use crate::harness::text;

/// Reading them, or claiming them, outlasts every time-out on the slowest link.
const NOTES: u64 = 200;

/// The bytes that each step moves: reading a full mailbox, claiming it, paying and restoring.
async fn live(
    town: &Town,
    name: &str,
    person: &Person,
    to: &Person,
    conditions: Conditions,
) -> [usize; 4] {
    let mut network = town.network.client_file();
    let proxy = |address: &String| Proxy::to(address, conditions.clone());
    let links: Vec<_> = network.gateways.iter().map(proxy).collect();
    network.gateways = links.iter().map(|link| link.address.clone()).collect();
    let file = town.path(&format!("{name}.json"));
    network.write(&file).unwrap();
    person.json(&["network", text(&file)]).await;
    let mut before = 0;
    let mut moved = || {
        let bytes: usize = links.iter().map(|link| link.traffic().bytes()).sum();
        bytes - std::mem::replace(&mut before, bytes)
    };

    assert_eq!(person.money().await, [0, NOTES, 0]);
    let reading = moved();
    person.json(&["claim"]).await;
    let claiming = moved();
    person.pay(to, 5, &[]).await;
    let paying = moved();
    let device = town.device(&format!("{name}-restored"), person);
    let restore = ["restore", "--network", text(&file)];
    device.typing(&person.phrase, &restore).await.success();
    let restoring = moved();
    assert_eq!(device.money().await[0], NOTES - 5);
    [reading, claiming, paying, restoring]
}

#[tokio::test]
async fn paying_claiming_and_restoring_move_little_more_on_the_slowest_link_than_on_a_good_one() {
    let (town, issuer) = Town::start().await;
    let link = |round_trip: Duration, bytes_per_second, blocks_udp| Conditions {
        round_trip,
        bytes_per_second,
        blocks_udp,
        ..Conditions::default()
    };
    let slowest = Some(SLOWEST_BYTES_PER_SECOND as u32);
    let links = [
        ("good", link(PHONE_ROUND_TRIP, None, false)),
        ("good-tcp", link(PHONE_ROUND_TRIP, None, true)),
        ("slow", link(SLOWEST_ROUND_TRIP, slowest, false)),
        ("slow-tcp", link(SLOWEST_ROUND_TRIP, slowest, true)),
    ];
    let mut people = Vec::new();
    for (name, _) in &links {
        let person = town.person(name).await;
        let rows = (0..NOTES).map(|row| format!("{},1,row {row}\n", person.address));
        let sheet = String::from_iter(["address,amount,memo\n".to_owned()].into_iter().chain(rows));
        issuer
            .json(&["payout", &town.write(&format!("{name}.csv"), sheet)])
            .await;
        people.push(person);
    }
    let lives = (links.iter().zip(&people))
        .map(|((name, link), person)| live(&town, name, person, &issuer, link.clone()));
    let moved = futures::future::join_all(lives).await;
    println!("bytes to read, claim, pay and restore: {moved:?}");
    let (good, slow) = moved.split_at(2);
    let mut steps = good.as_flattened().iter().zip(slow.as_flattened());
    assert!(steps.all(|(good, slow)| 2 * slow <= 3 * good), "{moved:?}");
    town.network.finish().await;
}
