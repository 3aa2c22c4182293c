//! What people type, paste or keep in files.

use std::{fmt::Debug, fmt::Display, str::FromStr};

use tally_fuzz::{fuzz, fuzz_text};
use tally_kernel::Address;
use tally_node::Peer;
use tally_protocol::{AccountId, Genesis, HeaderChecker, Keyring, Nullifier, encode};
use tally_wallet::payout::{parse_amount, read_sheet};
use tally_wallet::{Key, PaymentProof, PaymentRequest, Seed};

use crate::chain::Chain;

fn reads_back<T: FromStr + Display + Debug + PartialEq>(sample: impl ToString) {
    fuzz_text(&[sample.to_string()], |text| {
        let again = |it: &T| assert_eq!(it.to_string().parse().ok().as_ref(), Some(it));
        text.parse().ok().inspect(again).is_some()
    });
}

#[test]
fn a_name_or_a_request_that_is_read_prints_as_the_same_one() {
    let chain = Chain::new();
    reads_back::<AccountId>(chain.address.account);
    reads_back::<Nullifier>(chain.transaction.intent.nullifiers().next().unwrap());
    reads_back::<Peer>(Peer::dispatcher(10));
    reads_back::<Key>("order-17");
    let query = "amount=250&memo=Table+4%C3%A9&id=order-17&label=x";
    reads_back::<PaymentRequest>(format!("tally:{}?{query}", chain.address));
}

#[test]
fn a_mistyped_address_is_never_read_as_another() {
    let address = Chain::new().address;
    fuzz_text(&[address.to_string()], |text| {
        let read = text.parse::<Address>();
        read.inspect(|read| assert_eq!(*read, address)).is_ok()
    });
}

#[test]
fn any_phrase_is_read_or_refused() {
    let phrase = format!("{}about", "abandon ".repeat(11));
    fuzz_text(&[phrase], |text| Seed::from_phrase(text).is_ok());
}

#[test]
fn an_amount_that_is_read_is_exactly_its_digits_before_any_fraction_of_0() {
    let samples = [
        "1250",
        " +7 ",
        "1,000,000",
        "18446744073709551615",
        "1250.0",
        "１２５０",
    ];
    fuzz_text(&samples, |text| {
        let narrow = |wide: char| {
            let mut forms = "０１２３４５６７８９．，"
                .chars()
                .zip("0123456789.,".chars());
            forms.find(|it| it.0 == wide).map_or(wide, |it| it.1)
        };
        let plain = String::from_iter(text.trim().chars().map(narrow));
        let whole = plain
            .strip_suffix(".0")
            .or(plain.strip_suffix(",0"))
            .unwrap_or(&plain);
        let digits: String = whole.chars().filter(char::is_ascii_digit).collect();
        let exact = |amount: &u64| assert_eq!(digits.parse(), Ok(*amount));
        parse_amount(text).inspect(exact).is_ok()
    });
}

#[test]
fn a_damaged_payroll_pays_no_stranger() {
    let chain = Chain::new();
    let to = chain.address;
    let plain = format!("address,amount,memo\r\n{to},5,\"a, \"\"b\"\"\"\r\n\r\n{to},60,é\r\n");
    let wide = format!("\u{feff}Pay\nAmount\tAddress\n7\t{to}\n");
    let wide = wide.encode_utf16().flat_map(u16::to_le_bytes).collect();
    fuzz(&[plain.into_bytes(), wide], |bytes| {
        let Ok(rows) = read_sheet(bytes, "utf-8", None, &chain.genesis().network()) else {
            return false;
        };
        assert!(
            rows.iter()
                .all(|row| row.payment.to == to && row.payment.amount > 0)
        );
        true
    });
}

#[test]
fn a_receipt_file_proves_no_other_payment() {
    let chain = Chain::new();
    let (intent, note) = (
        &chain.transaction.intent,
        &chain.transaction.witness.outputs[0].note,
    );
    let sample = serde_json::json!({
        "version": 1,
        "statement": hex::encode(intent.bytes()),
        "receipt": hex::encode(encode(&chain.receipt)),
        "note": hex::encode(encode(note)),
    });
    let headers = HeaderChecker::new(chain.keyring());
    let proves = |text: &str| {
        let paid = PaymentProof::from_json(text).and_then(|proof| proof.verify(&headers));
        paid.inspect(|it| assert_eq!((it.transaction, &it.note), (intent.id(), note)))
            .is_ok()
    };
    fuzz_text(&[sample.to_string()], proves);
    // Few edits of the text leave it hexadecimal.
    for part in ["statement", "receipt", "note"] {
        let bytes = hex::decode(sample[part].as_str().unwrap()).unwrap();
        fuzz(&[bytes], |bytes| {
            let mut file = sample.clone();
            file[part] = hex::encode(bytes).into();
            proves(&file.to_string())
        });
    }
}

#[test]
fn a_genesis_file_that_is_read_can_be_computed_with() {
    let sample = serde_json::to_string(Chain::new().genesis()).unwrap();
    fuzz_text(&[sample], |text| {
        let Ok(genesis) = serde_json::from_str::<Genesis>(text) else {
            return false;
        };
        let keyring = Keyring::new(genesis.clone());
        assert!(keyring.majority() * 2 > keyring.replica_count());
        assert!(genesis.era_count(0) > u64::from(genesis.era_of(0)));
        assert_eq!(genesis.header().network, genesis.network());
        true
    });
}
