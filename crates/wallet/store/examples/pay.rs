//! Pays from a wallet file: `pay WALLET KEY ADDRESS AMOUNT`.

use tally_wallet::{OpenWallet, Options, Payment};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, key, address, amount] = &arguments[..] else {
        return Err("give a wallet file, a key, an address and an amount".into());
    };
    let wallet = OpenWallet::open(file.as_ref(), Options::default()).await?;
    let paid = wallet
        .pay(
            key.parse()?,
            Payment::new(address.parse()?, amount.parse()?),
        )
        .await;
    wallet.close().await;
    println!("Paid in block {}", paid?.height);
    Ok(())
}
