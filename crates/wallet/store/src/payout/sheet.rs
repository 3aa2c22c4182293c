//! Reads a payroll from a CSV file as a spreadsheet saves it.

use std::fmt;

use csv::{ReaderBuilder, StringRecord, Trim};
use encoding_rs::Encoding;
use rayon::prelude::*;
use tally_kernel::{Address, MAX_MEMO_BYTES};
use tally_protocol::NetworkId;
use unicode_normalization::UnicodeNormalization;

use super::parse_amount;
use crate::{MAX_ORDERS, OrderError, Payment};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows.
const TITLE_ROWS: usize = 50;
const PROBLEMS_SHOWN: usize = 20;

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
    header: StringRecord,
    address: usize,
    amount: usize,
    memo: Option<usize>,
}

/// Checks every row. `encoding` is a label such as `utf-8`, and a byte-order mark overrides it.
pub fn read_sheet(
    bytes: &[u8],
    encoding: &str,
    network: &NetworkId,
) -> Result<Vec<Row>, SheetError> {
    let known = Encoding::for_label(encoding.as_bytes());
    let known = known.ok_or_else(|| SheetError::UnknownEncoding(encoding.to_owned()))?;
    let (text, _, garbled) = known.decode(bytes);
    let find_header = |delimiter| {
        let mut top = records(&text, delimiter).take(TITLE_ROWS);
        top.find_map(|(row, cells)| Some((delimiter, row, Columns::named_by(cells)?)))
    };
    let header = DELIMITERS.into_iter().find_map(find_header);
    let (delimiter, header_row, columns) = header.ok_or(SheetError::NoHeader)?;
    if let Some(name) = columns.repeated() {
        let why = format!("two columns are named {name:?}");
        return Err(SheetError::Rows(Problems(vec![(header_row, why)])));
    }

    let records: Vec<_> = records(&text, delimiter).collect();
    let read = |(number, cells): (usize, StringRecord)| {
        let payment = if number < header_row && cells.iter().any(has_address) {
            Err("an address stands above the header row".to_owned())
        } else if number < header_row || cells == columns.header || cells.iter().all(str::is_empty)
        {
            return None;
        } else {
            columns.payment(&cells, garbled, network)
        };
        Some(
            payment
                .map(|payment| Row { number, payment })
                .map_err(|why| (number, why)),
        )
    };
    let results: Vec<_> = records.into_par_iter().filter_map(read).collect();
    let (mut rows, mut problems) = (Vec::new(), Problems::default());
    for result in results {
        match result {
            Ok(row) => rows.push(row),
            Err(problem) => problems.0.push(problem),
        }
    }
    match rows.len() {
        _ if !problems.0.is_empty() => Err(SheetError::Rows(problems)),
        0 => Err(SheetError::Empty),
        1..=MAX_ORDERS => Ok(rows),
        _ => Err(SheetError::TooLong),
    }
}

/// With their row numbers, which count the empty lines that the CSV reader passes over.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut reader = ReaderBuilder::new();
    reader
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All);
    let records = reader.from_reader(text.as_bytes()).into_records();
    let records = records.map(|it| it.expect("text in memory has no I/O or UTF-8 error"));
    records.scan(0, |row, cells| {
        let start = cells.position().map_or(0, |it| it.byte() as usize);
        let bytes = text.as_bytes();
        let breaks = (start..bytes.len()).take_while(|&at| matches!(bytes[at], b'\r' | b'\n'));
        let ends_crlf = |&at: &usize| bytes[at] == b'\n' && at > 0 && bytes[at - 1] == b'\r';
        *row += 1 + breaks.filter(|at| !ends_crlf(at)).count();
        Some((*row, cells))
    })
}

fn splits_a_number(next_cell: &str) -> bool {
    next_cell.starts_with(|it: char| it.is_ascii_digit())
}

fn has_address(cell: &str) -> bool {
    cell.to_ascii_lowercase().contains("tally1")
}

impl Columns {
    fn named_by(header: StringRecord) -> Option<Self> {
        let find = |name| header.iter().position(|it| it.eq_ignore_ascii_case(name));
        Some(Self {
            address: find("address")?,
            amount: find("amount")?,
            memo: find("memo"),
            header,
        })
    }

    fn repeated(&self) -> Option<&'static str> {
        let count = |name| {
            self.header
                .iter()
                .filter(|it| it.eq_ignore_ascii_case(name))
                .count()
        };
        ["address", "amount", "memo"]
            .into_iter()
            .find(|name| count(*name) > 1)
    }

    fn payment(
        &self,
        cells: &StringRecord,
        garbled: bool,
        network: &NetworkId,
    ) -> Result<Payment, String> {
        let cell = |index| cells.get(index).unwrap_or_default();
        // An unquoted 1,000 or a comma in a memo shifts every cell after it.
        let unnamed = |index| self.header.get(index).is_none_or(str::is_empty);
        if (self.amount..cells.len()).any(|index| unnamed(index) && !cell(index).is_empty())
            || (cells.len() > self.header.len() && splits_a_number(cell(self.amount + 1)))
        {
            return Err(
                "it has more cells than the header names: quote a value that holds the separator"
                    .into(),
            );
        }
        if cells
            .iter()
            .any(|it| it.contains(['\n', '\r']) && has_address(it))
        {
            return Err(
                "a quotation mark is not closed, and has swallowed the rows after it".into(),
            );
        }
        if cell(self.address).is_empty() {
            return Err("the address is missing (if this is a total, remove the row)".into());
        }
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
        let payment = Payment {
            memo,
            ..Payment::new(to, amount)
        };
        payment.check_sealable().map_err(|why| why.to_string())?;
        Ok(payment)
    }
}
