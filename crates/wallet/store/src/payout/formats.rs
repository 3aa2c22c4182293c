//! The two kinds of list that come as spreadsheets: a payroll's payments and a biller's charges.

use tally_kernel::{Address, MAX_MEMO_BYTES};
use tally_protocol::{Hash, NetworkId};
use unicode_normalization::UnicodeNormalization;

use super::sheet::{Fields, Format, SheetError, read_rows};
use crate::{OrderError, Payment, PaymentRequest, RequestError};

const DIGITS_OF_LARGEST_AMOUNT: usize = 20;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// As a spreadsheet numbers it.
    pub number: usize,
    pub payment: Payment,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChargeRow {
    /// As a spreadsheet numbers it.
    pub number: usize,
    pub mandate: Hash,
    pub amount: u64,
}

/// Checks every row. `encoding` is a label such as `utf-8`, and a byte-order mark overrides it.
/// The payments must come to `total`, if that is given.
pub fn read_sheet(
    bytes: &[u8],
    encoding: &str,
    total: Option<u64>,
    network: &NetworkId,
) -> Result<Vec<Row>, SheetError> {
    let rows = read_rows(&Payments(network), bytes, encoding, total)?.into_iter();
    Ok(rows
        .map(|(number, payment)| Row { number, payment })
        .collect())
}

/// The same for a file with the column `mandate` in place of `address`. No cell that counts has an
/// accent, so the file needs no name for its encoding.
pub fn read_charges(bytes: &[u8], total: Option<u64>) -> Result<Vec<ChargeRow>, SheetError> {
    let rows = read_rows(&Charges, bytes, "utf-8", total)?.into_iter();
    let row = |(number, (mandate, amount))| ChargeRow {
        number,
        mandate,
        amount,
    };
    Ok(rows.map(row).collect())
}

struct Payments<'a>(&'a NetworkId);

impl Format for Payments<'_> {
    type Item = Payment;
    const PARTY: &'static str = "address";
    const A_PARTY: &'static str = "an address";
    const HAS_MEMOS: bool = true;

    fn names_a_party(cell: &str) -> bool {
        cell.to_ascii_lowercase().contains("tally1")
    }

    fn read(&self, row: Fields) -> Result<Payment, String> {
        let to = Address::parse(self.0, row.party).map_err(|why| why.to_string())?;
        let amount = row.amount?;
        // However the file was saved, it must come to the same payments, and so to the same name.
        let memo: String = row.memo.replace("\r\n", "\n").nfc().collect();
        if memo.len() > MAX_MEMO_BYTES {
            return Err(OrderError::MemoTooLong(memo.len()).to_string());
        }
        if PaymentRequest::without_ids(&memo) != memo {
            return Err(RequestError::MarkInMemo.to_string());
        }
        let payment = Payment {
            memo,
            ..Payment::new(to, amount)
        };
        payment.check_sealable().map_err(|why| why.to_string())?;
        Ok(payment)
    }

    fn amount(payment: &Payment) -> u64 {
        payment.amount
    }
}

struct Charges;

impl Format for Charges {
    type Item = (Hash, u64);
    const PARTY: &'static str = "mandate";
    const A_PARTY: &'static str = "a mandate's id";
    const HAS_MEMOS: bool = false;

    fn names_a_party(cell: &str) -> bool {
        let mut runs = cell.split(|it: char| !it.is_ascii_hexdigit());
        runs.any(|it| it.len() > DIGITS_OF_LARGEST_AMOUNT)
    }

    fn read(&self, row: Fields) -> Result<Self::Item, String> {
        let why = |_| {
            format!(
                "{:?} is no mandate's id, which has 64 hex digits",
                row.party
            )
        };
        Ok((row.party.parse().map_err(why)?, row.amount?))
    }

    fn amount((_, amount): &Self::Item) -> u64 {
        *amount
    }
}
