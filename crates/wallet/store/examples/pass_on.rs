//! Times how soon a phone that claims late can spend what it is paid: `pass_on TIMES WALLET WALLET...`.
//!
//! Only the first wallet may have money. All of it goes round the ring, so each payment spends the last.

use std::time::{Duration, Instant};

use tally_wallet::{OpenWallet, Options, Payment};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let times: usize = arguments.next().ok_or("give a count")?.parse()?;
    let mut ring = Vec::new();
    for file in arguments {
        let wallet = OpenWallet::open(file.as_ref(), Options::default()).await?;
        wallet.set_claiming_late(true).await?;
        wallet.sync().await?;
        ring.push(wallet);
    }
    if ring.len() < 2 || times == 0 {
        return Err("give a count above 0, and at least two wallet files".into());
    }
    let amount = ring[0].balance().await?.spendable;
    let (mut spendable, mut paid) = (Vec::new(), Vec::new());
    for turn in 0..times {
        let [payer, payee] = [turn, turn + 1].map(|it| &ring[it % ring.len()]);
        let payment = Payment::new(payee.address().await?, amount);
        let tap = Instant::now();
        payer.pay(format!("turn-{turn}").parse()?, payment).await?;
        paid.push(tap.elapsed());
        while payee.balance().await?.spendable < amount {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        spendable.push(tap.elapsed());
    }
    for (what, mut waits) in [("spendable", spendable), ("the payer's receipt", paid)] {
        waits.sort_unstable();
        let (median, longest) = (waits[times / 2], waits[times - 1]);
        println!("from the tap to {what}: median {median:.0?}, longest {longest:.0?}");
    }
    for wallet in ring {
        wallet.close().await;
    }
    Ok(())
}
