//! Reads a list of payments or charges from a CSV file as a spreadsheet saves it.

use std::{
    collections::{HashMap, HashSet},
    fmt,
    sync::LazyLock,
};

use borsh::BorshSerialize;
use encoding_rs::Encoding;
use rayon::prelude::*;
use tally_protocol::encode;

use super::{
    cells::{self, Cells, words},
    currency::find_second_currency,
    parse_amount,
    signs::find_second_sign,
    totals::{Label, Sums},
};
use crate::MAX_ORDERS;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows.
const TITLE_ROWS: usize = 50;
const PROBLEMS_SHOWN: usize = 20;
/// Programs from DOS and mainframes end a file with it.
const CTRL_Z: char = '\x1a';

type Numbered<T> = Vec<(usize, T)>;

/// What one kind of list has beside its amounts.
pub(super) trait Format: Sync {
    type Item: BorshSerialize + Send;
    /// The header of the column that names each row's other party, and what one cell of it is called.
    const PARTY: &str;
    const A_PARTY: &str;
    const HAS_MEMOS: bool;

    /// Whether the cell may name one, even if that is mistyped.
    fn names_a_party(cell: &str) -> bool;
    fn read(&self, row: Fields) -> Result<Self::Item, String>;
    fn amount(item: &Self::Item) -> u64;
}

pub(super) struct Fields<'a> {
    pub party: &'a str,
    pub amount: Result<u64, String>,
    pub memo: &'a str,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SheetError {
    #[error("{0:?} is not a known text encoding")]
    UnknownEncoding(String),
    #[error("the file needs a header row that names the columns {0:?} and \"amount\"")]
    NoHeader(&'static str),
    #[error(
        "the file is not text in the expected encoding: save a workbook or UTF-16 text as \"CSV UTF-8\""
    )]
    NotText,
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

struct Columns<'a, F> {
    format: &'a F,
    header: Cells,
    party: usize,
    amount: usize,
    memo: Option<usize>,
    /// Whether a number with a comma in it could pass for two cells.
    may_split_numbers: bool,
}

/// What a row of the file is.
enum Line<T> {
    Payment(T),
    Total(Label, u64),
    /// An amount with no party and no other text.
    Amount(u64),
}

/// Checks every row, and gives each with its number as a spreadsheet has it.
pub(super) fn read_rows<F: Format>(
    format: &F,
    bytes: &[u8],
    encoding: &str,
    total: Option<u64>,
) -> Result<Numbered<F::Item>, SheetError> {
    let known = Encoding::for_label(encoding.as_bytes());
    let known = known.ok_or_else(|| SheetError::UnknownEncoding(encoding.to_owned()))?;
    let (text, _, garbled) = known.decode(bytes);
    let find_header = |delimiter| {
        let text = cells::without_padding(text.trim_end_matches(CTRL_Z), delimiter);
        let columns = (cells::rows(&text, delimiter).take(TITLE_ROWS))
            .find_map(|cells| Columns::named_by(format, cells))?;
        Some((text, delimiter, columns))
    };
    let header = DELIMITERS.into_iter().find_map(find_header);
    let (text, delimiter, mut columns) = header.ok_or_else(|| match text.contains('\0') {
        true => SheetError::NotText,
        false => SheetError::NoHeader(F::PARTY),
    })?;
    let header_row = columns.header.number;
    if let Err(why) = columns.check_header() {
        return Err(SheetError::Rows(Problems(vec![(header_row, why)])));
    }

    let mut headers = Vec::new();
    let wanted = |cells: &Cells| match cells.number < header_row {
        true => cells.iter().any(F::names_a_party),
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
        && columns.party < columns.amount
        && !counts_the_rows(&records, &columns);
    let payments_cells = LazyLock::new(|| {
        let payments = (records.iter()).filter(|it| F::names_a_party(it.get(columns.party)));
        HashSet::<_>::from_iter(payments.flat_map(|it| it.iter().enumerate()))
    });
    let read = |cells: &Cells| match cells.number < header_row {
        true => Err(format!("{} stands above the header row", F::A_PARTY)),
        false => columns.read(cells, garbled, |it| payments_cells.contains(it)),
    };
    let lines: Vec<_> = records.par_iter().map(|it| (it.number, read(it))).collect();
    drop(payments_cells);
    records.retain(|it| F::names_a_party(it.get(columns.party)));
    let second_currency = find_second_currency(&columns.header, &records);
    let read = Vec::from_iter(columns.memo.into_iter().chain([columns.party]));
    let second_sign = find_second_sign(&columns.header, &records, columns.amount, &read);
    let (rows, found, mut problems) = add_up::<F>(lines, total.is_some());
    if problems.0.is_empty() {
        problems.0.extend(second_currency);
    }
    // It goes first, since it also explains a row of totals that does not add up.
    problems.0.splice(..0, second_sign);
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
fn add_up<F: Format>(
    lines: Numbered<Result<Line<F::Item>, String>>,
    is_total_given: bool,
) -> (Numbered<F::Item>, u128, Problems) {
    let (mut rows, mut sums, mut problems) = (Vec::new(), Sums::default(), Vec::new());
    let last = lines.last().map(|(number, _)| *number);
    // The rows that may be payees, and that no sum of the payments has left out so far.
    let mut doubtful = Vec::new();
    for (number, line) in lines {
        let checked = match line {
            Ok(Line::Payment(payment)) => {
                sums.add(F::amount(&payment));
                rows.push((number, payment));
                Ok(())
            }
            // The sum lacks the rows that could not be read.
            Ok(Line::Total(..)) if !problems.is_empty() => Ok(()),
            Ok(Line::Total(Label::Doubtful, amount)) => {
                let checked = sums.check_labelled(amount).map_err(|_| no_party::<F>());
                checked.map(|()| doubtful.push(number))
            }
            Ok(Line::Total(Label::Plain, amount)) => {
                if sums.all == amount.into() {
                    doubtful.clear();
                }
                sums.check_labelled(amount)
            }
            Ok(Line::Amount(amount)) if last == Some(number) && sums.is_grand_total(amount) => {
                doubtful.clear();
                Ok(())
            }
            Ok(Line::Amount(_)) => Err(no_party::<F>()),
            Err(why) => Err(why),
        };
        problems.extend(checked.err().map(|why| (number, why)));
    }
    if problems.is_empty() && !is_total_given {
        let why = no_party::<F>() + ", or give the sum of all payments as --total";
        problems.extend(doubtful.into_iter().map(|number| (number, why.clone())));
    }
    (rows, sums.all, Problems(problems))
}

/// Whether the column after the amounts numbers the payments from 0 or 1, and so is no end of them.
fn counts_the_rows<F: Format>(rows: &[Cells], columns: &Columns<F>) -> bool {
    let payments = rows
        .iter()
        .filter(|it| F::names_a_party(it.get(columns.party)));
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
fn find_copy(rows: &[(usize, impl BorshSerialize)], headers: &[usize]) -> Option<(usize, String)> {
    let mut first_rows = HashMap::new();
    rows.iter().find_map(|(number, payment)| {
        let first = *first_rows.entry(encode(payment)).or_insert(*number);
        let part = |row| headers.partition_point(|it| *it < row);
        let why = || format!("it repeats row {first} under another header row: remove the copy, or that header if both are to be paid");
        (part(first) != part(*number)).then(|| (*number, why()))
    })
}

fn splits_a_number(next_cell: &str) -> bool {
    next_cell.starts_with(char::is_numeric)
}

fn no_party<F: Format>() -> String {
    format!(
        "the {} is missing: if this is a total, write \"Total\" in its place",
        F::PARTY
    )
}

fn check_quoting<F: Format>(cells: &Cells) -> Result<(), String> {
    if cells.of_several_lines().any(F::names_a_party) {
        Err("a quotation mark is not closed, and has swallowed the rows after it".into())
    } else if cells.broken {
        Err("a quotation mark is not closed, or its cell goes on after it".into())
    } else {
        Ok(())
    }
}

/// Those with just that name or, if there is none, with marks around it, as in `'memo'` or `Memo:`.
/// A sign of a unit, as in `Amount $` or `Amount %`, is no such mark.
fn columns_named(header: &Cells, name: &str) -> Vec<usize> {
    let is_mark = |it: char| it.is_whitespace() || "\"'‘’“”„«»`*:.[]\u{200b}\u{feff}".contains(it);
    let find = |is_named: &dyn Fn(&str) -> bool| {
        Vec::from_iter((0..header.len()).filter(|at| is_named(header.get(*at))))
    };
    match find(&|it| it.eq_ignore_ascii_case(name)) {
        none if none.is_empty() => find(&|it| it.trim_matches(is_mark).eq_ignore_ascii_case(name)),
        exact => exact,
    }
}

impl<'a, F: Format> Columns<'a, F> {
    fn named_by(format: &'a F, header: Cells) -> Option<Self> {
        let find = |name| columns_named(&header, name).first().copied();
        Some(Self {
            format,
            party: find(F::PARTY)?,
            amount: find("amount")?,
            memo: find("memo").filter(|_| F::HAS_MEMOS),
            may_split_numbers: false,
            header,
        })
    }

    fn check_header(&self) -> Result<(), String> {
        check_quoting::<F>(&self.header)?;
        let mut names = [F::PARTY, "amount", "memo"].into_iter();
        if let Some(name) = names.find(|name| columns_named(&self.header, name).len() > 1) {
            return Err(format!("two columns are named {name:?}"));
        }
        // "Memo (optional)" is meant for the payee, and "Memo (internal)" is not.
        let may_be_memos = |name: &&str| {
            let first = words(name.split(['(', '[']).next().unwrap_or_default());
            F::HAS_MEMOS && self.memo.is_none() && matches!(&*first, "memo" | "memos")
        };
        self.header.iter().find(may_be_memos).map_or(Ok(()), |name| {
            Err(format!(
                "the column {name:?} may hold the memos: name it \"memo\" to send them, or anything else to leave them out"
            ))
        })
    }

    /// Refuses a row whose cells may not be the ones that its writer meant.
    fn check_shape(&self, cells: &Cells) -> Result<(), String> {
        check_quoting::<F>(cells)?;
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

    fn read<'c>(
        &self,
        cells: &'c Cells,
        is_garbled: bool,
        is_a_payments: impl Fn(&(usize, &'c str)) -> bool,
    ) -> Result<Line<F::Item>, String> {
        self.check_shape(cells)?;
        let fields = [("amount", Some(self.amount)), ("memo", self.memo)];
        let is_unreadable = |at| is_garbled && cells.get(at).contains(char::REPLACEMENT_CHARACTER);
        if let Some((name, _)) = fields.iter().find(|it| it.1.is_some_and(is_unreadable)) {
            return Err(format!(
                "the {name} is in another text encoding: save as \"CSV UTF-8\", or name the encoding, such as windows-1252"
            ));
        }
        let amount = || parse_amount(cells.get(self.amount)).map_err(|why| why.to_string());
        let is_alone = (0..cells.len()).all(|at| at == self.amount || cells.get(at).is_empty());
        let others = (cells.iter().enumerate())
            .filter(|it| it.0 != self.amount && !it.1.is_empty() && !is_a_payments(it));
        if !cells.iter().any(F::names_a_party)
            && let Some(label) = Label::of_row(cells.get(self.party), others.map(|it| it.1))
        {
            amount().map(|it| Line::Total(label, it))
        } else if is_alone {
            amount().map(Line::Amount)
        } else if cells.get(self.party).is_empty() {
            Err(no_party::<F>())
        } else {
            let row = Fields {
                party: cells.get(self.party),
                amount: amount(),
                memo: self.memo.map_or("", |at| cells.get(at)),
            };
            self.format.read(row).map(Line::Payment)
        }
    }
}
