//! Reads a payroll from a CSV file as a spreadsheet saves it.

use std::{collections::HashMap, fmt};

use encoding_rs::Encoding;
use rayon::prelude::*;
use tally_kernel::{Address, MAX_MEMO_BYTES};
use tally_protocol::{NetworkId, encode};
use unicode_normalization::UnicodeNormalization;

use super::{
    cells::{self, Cells},
    currency::find_second_currency,
    parse_amount,
    totals::{Sums, is_labelled},
};
use crate::{MAX_ORDERS, OrderError, Payment, PaymentRequest, RequestError};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows.
const TITLE_ROWS: usize = 50;
const PROBLEMS_SHOWN: usize = 20;
const NO_ADDRESS: &str = "the address is missing: if this is a total, write \"Total\" in its place";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// As a spreadsheet numbers it.
    pub number: usize,
    pub payment: Payment,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SheetError {
    #[error("{0:?} is not a known text encoding")]
    UnknownEncoding(String),
    #[error("the file needs a header row that names the columns \"address\" and \"amount\"")]
    NoHeader,
    #[error("the file has no payment in it")]
    Empty,
    #[error("the file has over {MAX_ORDERS} payments")]
    TooLong,
    #[error("the file's payments come to {found}, and the total that was given is {given}")]
    OtherTotal { found: u128, given: u64 },
    #[error("{0}")]
    Rows(Problems),
}

/// Each is a row's number and what is wrong with it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Problems(pub Vec<(usize, String)>);

impl fmt::Display for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.0.iter().take(PROBLEMS_SHOWN);
        let lines: Vec<_> = shown
            .map(|(row, why)| format!("row {row}: {why}"))
            .collect();
        f.write_str(&lines.join("\n"))?;
        match self.0.len() - lines.len() {
            0 => Ok(()),
            more => write!(f, "\nand {more} more rows"),
        }
    }
}

struct Columns {
    header: Cells,
    address: usize,
    amount: usize,
    memo: Option<usize>,
    /// Whether a number with a comma in it could pass for two cells.
    may_split_numbers: bool,
}

/// What a row of the file is.
enum Line {
    Payment(Payment),
    Total(u64),
    /// An amount with no address and no other text.
    Amount(u64),
}

/// Checks every row. `encoding` is a label such as `utf-8`, and a byte-order mark overrides it.
/// The payments must come to `total`, if that is given.
pub fn read_sheet(
    bytes: &[u8],
    encoding: &str,
    total: Option<u64>,
    network: &NetworkId,
) -> Result<Vec<Row>, SheetError> {
    let known = Encoding::for_label(encoding.as_bytes());
    let known = known.ok_or_else(|| SheetError::UnknownEncoding(encoding.to_owned()))?;
    let (text, _, garbled) = known.decode(bytes);
    let find_header = |delimiter| {
        let mut top = cells::rows(&text, delimiter).take(TITLE_ROWS);
        top.find_map(|cells| Some((delimiter, Columns::named_by(cells)?)))
    };
    let header = DELIMITERS.into_iter().find_map(find_header);
    let (delimiter, mut columns) = header.ok_or(SheetError::NoHeader)?;
    let header_row = columns.header.number;
    if let Err(why) = columns.check_header() {
        return Err(SheetError::Rows(Problems(vec![(header_row, why)])));
    }

    let mut headers = Vec::new();
    let wanted = |cells: &Cells| match cells.number < header_row {
        true => cells.iter().any(has_address),
        false if cells.iter().eq(columns.header.iter()) => {
            headers.push(cells.number);
            false
        }
        false => !cells.iter().all(str::is_empty),
    };
    let records = cells::rows(&text, delimiter).filter(wanted);
    let mut records: Vec<_> = records.take(MAX_ORDERS + 1).collect();
    if records.len() > MAX_ORDERS {
        return Err(SheetError::TooLong);
    }
    // A split would change the sum, and would push a later address out of its column.
    columns.may_split_numbers = delimiter == b','
        && total.is_none()
        && columns.address < columns.amount
        && !counts_the_rows(&records, &columns);
    let read = |cells: &Cells| match cells.number < header_row {
        true => Err("an address stands above the header row".to_owned()),
        false => columns.read(cells, garbled, network),
    };
    let lines: Vec<_> = records.par_iter().map(|it| (it.number, read(it))).collect();
    records.retain(|it| has_address(it.get(columns.address)));
    let second_currency = find_second_currency(&columns.header, &records);
    let (rows, found, mut problems) = add_up(lines);
    if problems.0.is_empty() {
        problems.0.extend(second_currency);
    }
    if headers.len() > 1 {
        problems.0.extend(find_copy(&rows, &headers));
    }
    match total {
        _ if !problems.0.is_empty() => Err(SheetError::Rows(problems)),
        _ if rows.is_empty() => Err(SheetError::Empty),
        Some(given) if found != given.into() => Err(SheetError::OtherTotal { found, given }),
        _ => Ok(rows),
    }
}

/// The payments and their sum, and the rows that could not be read or whose total is wrong.
fn add_up(lines: Vec<(usize, Result<Line, String>)>) -> (Vec<Row>, u128, Problems) {
    let (mut rows, mut sums, mut problems) = (Vec::new(), Sums::default(), Vec::new());
    let last = lines.last().map(|(number, _)| *number);
    for (number, line) in lines {
        let checked = match line {
            Ok(Line::Payment(payment)) => {
                sums.add(payment.amount);
                rows.push(Row { number, payment });
                Ok(())
            }
            // The sum lacks the rows that could not be read.
            Ok(Line::Total(_)) if !problems.is_empty() => Ok(()),
            Ok(Line::Total(amount)) => sums.check_labelled(amount),
            Ok(Line::Amount(amount)) if last == Some(number) && sums.is_grand_total(amount) => {
                Ok(())
            }
            Ok(Line::Amount(_)) => Err(NO_ADDRESS.to_owned()),
            Err(why) => Err(why),
        };
        problems.extend(checked.err().map(|why| (number, why)));
    }
    (rows, sums.all, Problems(problems))
}

/// Whether the column after the amounts numbers the payments from 0 or 1, and so is no end of them.
fn counts_the_rows(rows: &[Cells], columns: &Columns) -> bool {
    let payments = rows
        .iter()
        .filter(|it| has_address(it.get(columns.address)));
    let cells = payments.map(|it| it.get(columns.amount + 1));
    let counts_from = |first: usize| {
        cells
            .clone()
            .zip(first..)
            .all(|(it, n)| it == n.to_string())
    };
    cells.clone().count() > 1 && (counts_from(0) || counts_from(1))
}

/// Finds a row that stands again under a second header, as when a file was appended to itself.
fn find_copy(rows: &[Row], headers: &[usize]) -> Option<(usize, String)> {
    let mut first_rows = HashMap::new();
    rows.iter().find_map(|Row { number, payment }| {
        let first = *first_rows.entry(encode(payment)).or_insert(*number);
        let part = |row| headers.partition_point(|it| *it < row);
        let why = || format!("it repeats row {first} under another header row: remove the copy, or that header if both are to be paid");
        (part(first) != part(*number)).then(|| (*number, why()))
    })
}

fn splits_a_number(next_cell: &str) -> bool {
    next_cell.starts_with(char::is_numeric)
}

fn has_address(cell: &str) -> bool {
    cell.to_ascii_lowercase().contains("tally1")
}

fn check_quoting(cells: &Cells) -> Result<(), String> {
    if cells.of_several_lines().any(has_address) {
        Err("a quotation mark is not closed, and has swallowed the rows after it".into())
    } else if cells.broken {
        Err("a quotation mark is not closed, or its cell goes on after it".into())
    } else {
        Ok(())
    }
}

impl Columns {
    fn named_by(header: Cells) -> Option<Self> {
        let find = |name| header.iter().position(|it| it.eq_ignore_ascii_case(name));
        Some(Self {
            address: find("address")?,
            amount: find("amount")?,
            memo: find("memo"),
            may_split_numbers: false,
            header,
        })
    }

    fn check_header(&self) -> Result<(), String> {
        check_quoting(&self.header)?;
        let count = |name| {
            self.header
                .iter()
                .filter(|it| it.eq_ignore_ascii_case(name))
                .count()
        };
        let mut names = ["address", "amount", "memo"].into_iter();
        let repeated = names.find(|name| count(*name) > 1);
        repeated.map_or(Ok(()), |name| {
            Err(format!("two columns are named {name:?}"))
        })
    }

    /// Refuses a row whose cells may not be the ones that its writer meant.
    fn check_shape(&self, cells: &Cells) -> Result<(), String> {
        check_quoting(cells)?;
        // An unquoted 1,000 or a comma in a memo shifts every cell after it.
        let (amount, next) = (self.amount, cells.get(self.amount + 1));
        let stray = |index| self.header.get(index).is_empty() && !cells.get(index).is_empty();
        if (amount..cells.len()).any(stray)
            || (cells.len() > self.header.len() && splits_a_number(next))
        {
            let why = "it has more cells than the header names";
            return Err(format!("{why}: quote a value that holds the separator"));
        }
        // A split in the cell before would have pushed the real amount into the next.
        let is_number = |at: &usize| !cells.get(*at).contains(char::is_alphabetic);
        let before = amount
            .checked_sub(1)
            .filter(|at| is_number(at) && parse_amount(next).is_ok());
        let mut places = before.into_iter().chain([amount]);
        match places.find(|at| self.may_split_numbers && cells.may_split_a_number(*at)) {
            None => Ok(()),
            Some(at) => Err(format!(
                "{},{} may be one number or two cells. For one, write it in minor units with no comma. For two, put either in quotation marks, save the file with semicolons, or give its sum as --total",
                cells.get(at),
                cells.get(at + 1)
            )),
        }
    }

    fn read(&self, cells: &Cells, garbled: bool, network: &NetworkId) -> Result<Line, String> {
        self.check_shape(cells)?;
        let amount = || parse_amount(cells.get(self.amount)).map_err(|why| why.to_string());
        let is_alone = (0..cells.len()).all(|at| at == self.amount || cells.get(at).is_empty());
        if !cells.iter().any(has_address) && is_labelled(cells) {
            amount().map(Line::Total)
        } else if is_alone {
            amount().map(Line::Amount)
        } else if cells.get(self.address).is_empty() {
            Err(NO_ADDRESS.to_owned())
        } else {
            self.payment(cells, garbled, network).map(Line::Payment)
        }
    }

    fn payment(
        &self,
        cells: &Cells,
        garbled: bool,
        network: &NetworkId,
    ) -> Result<Payment, String> {
        let cell = |index| cells.get(index);
        let to = Address::parse(network, cell(self.address)).map_err(|why| why.to_string())?;
        let amount = parse_amount(cell(self.amount)).map_err(|why| why.to_string())?;
        // However the file was saved, it must come to the same payments, and so to the same name.
        let memo: String = self
            .memo
            .map_or("", cell)
            .replace("\r\n", "\n")
            .nfc()
            .collect();
        if garbled && memo.contains(char::REPLACEMENT_CHARACTER) {
            return Err("the memo is in another text encoding: save as \"CSV UTF-8\", or name the encoding, such as windows-1252".into());
        }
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
}
