//! After a loss of blocks, what a wallet has not read does not count as absent.

use std::{fs, future::poll_fn, task::Poll};

use serde_json::json;
use tally_kernel::{Address, SealingSecret, SignerKey};
use tally_protocol::Namespace;
use tally_wallet::{Book, Error, Keys, OpenWallet, Options, Seed};

use super::Town;

#[tokio::test]
async fn junk_delays_a_payment_to_a_lost_address_and_does_not_hide_it() {
    let (town, issuer) = Town::start().await;
    let owner = town.funded(&issuer, "owner", 10).await;
    town.back_up().await;
    let rotated = owner
        .typing(&owner.phrase, &["rotate", "--json"])
        .await
        .json();
    let lost = rotated["address"].as_str().unwrap();
    town.lose_every_disk().await;
    issuer.money().await;
    let phone = town.restore("phone", &owner).await;
    let junk = Address {
        sealing_key: issuer.address.parse::<Address>().unwrap().sealing_key,
        ..lost.parse().unwrap()
    };
    let rows = format!(
        "address,amount\n{lost},5000\n{}",
        format!("{junk},1\n").repeat(70)
    );
    issuer
        .json(&["pay-list", &town.write("rows.csv", rows), "--key", "k"])
        .await;
    phone.money().await;
    assert_eq!(phone.money().await, [10, 5000, 0]);
}

#[tokio::test]
async fn a_lost_payment_is_not_verified_and_a_lost_holds_cursor_is_refused() {
    let (town, issuer) = Town::start().await;
    let (member, gym) = (
        town.funded(&issuer, "member", 1000).await,
        town.person("gym").await,
    );
    let create = [
        "mandate",
        "create",
        &gym.address,
        "1",
        "--every",
        "month",
        "--periods",
        "6",
    ];
    town.back_up().await;
    member.json(&create).await;
    member.pay(&gym, 700, &["--key", "fee"]).await;
    let receipt = town.write("receipt", member.run(&["receipt", "fee"]).await.stdout());
    let cursor = gym.json(&["holds"]).await[2]["cursor"].clone();
    town.lose_every_disk().await;
    member.money().await;
    member.json(&create).await;

    let verify = ["receipt", "verify", &receipt, "--offline"];
    town.network
        .tally(&verify[..3])
        .await
        .fails_with("does not hold that payment");
    assert!(
        town.network
            .tally(&verify)
            .await
            .stdout()
            .contains("was not asked")
    );
    let open = gym.open().await;
    let stale = open
        .holds_after(None, cursor.as_str().unwrap().to_owned(), 10)
        .await;
    assert!(matches!(stale, Err(Error::UnknownPage)), "{stale:?}");
    let all = open.holds(None, None, 10).await.unwrap();
    let bare = open.holds(None, Some(all[2].position), 10).await;
    assert_eq!(bare.map_err(|it| it.code()), Err("unknown_cursor"));
    assert_eq!(
        open.holds_after(None, all[2].cursor.clone(), 10)
            .await
            .unwrap(),
        all[3..]
    );
}

#[tokio::test]
async fn junk_does_not_hide_a_payment_to_an_address_that_only_the_phrase_reaches() {
    let (town, issuer) = Town::start().await;
    town.back_up().await;
    town.lose_every_disk().await;
    issuer.money().await;
    // The third of the numbered generations, which 0.4.0's rotations led to.
    let (secret, network) = ([7; 32], town.network.client_file());
    let derive = |secret: [u8; 32], purpose: &str, context: &[u8]| {
        Namespace::WalletKey.hash(&(secret, purpose, context)).0
    };
    let sealing = derive(derive(secret, "generation", &[3]), "sealing", &[]);
    let seed = Seed::from_bytes(secret);
    let sealed_to = |secret| Address {
        sealing_key: SealingSecret::new(&secret).public(),
        ..Keys::new(&seed, &network.keyring.network()).address()
    };
    let junk = format!("{},1\n", sealed_to([9; 32])).repeat(20);
    let rows = format!("address,amount\n{},5000\n{junk}", sealed_to(sealing));
    issuer
        .json(&["pay-list", &town.write("rows.csv", rows), "--key", "k"])
        .await;

    let file = town.path("phone");
    let restore = async |seed| OpenWallet::restore(&file, &network, seed, Options::default()).await;
    // The file is there before the search begins, and a call that is dropped gets no further.
    let mut first = Box::pin(restore(&seed));
    poll_fn(|context| match first.as_mut().poll(context) {
        _ if file.exists() => Poll::Ready(()),
        Poll::Ready(ended) => panic!("there is no file: {:?}", ended.err()),
        Poll::Pending => Poll::Pending,
    })
    .await;
    drop(first);
    let cut_off = Book::open(&file).unwrap().balance().unwrap();
    assert!(
        cut_off.unclaimed == 0 && cut_off.unsearched_notes.is_some(),
        "{cut_off:?}"
    );
    let another = Seed::from_bytes([8; 32]);
    assert!(matches!(restore(&another).await, Err(Error::Exists(_))));
    let shop = town.funded(&issuer, "shop", 10).await;
    let roles = json!([
        {"name": "owner", "power": "govern", "keys": ["self"]},
        {"name": "till", "power": "till", "keys": [SignerKey::from(seed.member_key()).to_string()]},
    ]);
    let kit = fs::read_to_string(town.rule(&shop, json!({"roles": roles})).await).unwrap();
    let joined = OpenWallet::join(
        &file,
        &network,
        &kit.parse().unwrap(),
        &seed,
        Options::default(),
    )
    .await;
    assert!(matches!(joined, Err(Error::Exists(_))));
    let whole = restore(&seed).await.unwrap().balance().await.unwrap();
    assert_eq!((whole.unclaimed, whole.unsearched_notes), (5000, None));
    assert!(matches!(restore(&seed).await, Err(Error::Exists(_))));
}
