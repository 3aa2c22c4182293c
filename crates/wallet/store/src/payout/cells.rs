//! A CSV file's rows, with what the CSV reader forgives and forgets: how each cell was quoted.

use csv::{ReaderBuilder, StringRecord};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

pub(super) struct Cells {
    /// As a spreadsheet numbers the row. It counts the empty lines that the reader passes over.
    pub number: usize,
    record: StringRecord,
    /// The indexes of the cells that stood in quotation marks.
    quoted: Vec<usize>,
    /// A quotation mark that opens a cell is not closed, or the cell goes on after the closing one.
    pub broken: bool,
}

/// A header or a mark in small letters, without accents, and with one space in place of all punctuation.
pub(super) fn words(cell: &str) -> String {
    let letters = cell.nfkd().filter(|it| !is_combining_mark(*it));
    let letters = String::from_iter(letters.flat_map(char::to_lowercase));
    let words = letters.split(|it: char| !it.is_alphanumeric());
    Vec::from_iter(words.filter(|it| !it.is_empty())).join(" ")
}

/// Drops the spaces before each quoted cell, as in `1250, "Rent"`. The CSV reader would take its marks
/// for text. They still are if the cell goes on after them, as in `1250, "Big" Joe`.
pub(super) fn without_padding(mut text: &str, delimiter: u8) -> String {
    let ends = [char::from(delimiter), '\r', '\n'];
    let is_padding = |it: char| it.is_whitespace() && !ends.contains(&it);
    let mut tight = String::with_capacity(text.len());
    while !text.is_empty() {
        let cell = text.trim_start_matches(is_padding);
        let after = after_quoted(cell);
        let next = after.map(|it| it.trim_start_matches(is_padding));
        if let Some((after, next)) = after.zip(next)
            && (next.is_empty() || next.starts_with(ends))
        {
            tight += &cell[..cell.len() - after.len()];
            text = next;
        }
        let length = text.find(ends).map_or(text.len(), |it| it + 1);
        tight += &text[..length];
        text = &text[length..];
    }
    tight
}

/// What follows the closing mark, if `text` begins with a quoted cell.
fn after_quoted(text: &str) -> Option<&str> {
    let mut rest = text.strip_prefix('"')?.split_once('"')?.1;
    while let Some(inside) = rest.strip_prefix('"') {
        rest = inside.split_once('"')?.1;
    }
    Some(rest)
}

/// `text` is [`without_padding`].
pub(super) fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Cells> {
    let mut reader = ReaderBuilder::new();
    reader
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true);
    let records = reader.from_reader(text.as_bytes()).into_records();
    let records = records.map(|it| it.expect("text in memory has no I/O or UTF-8 error"));
    records.scan(0, move |number, record| {
        let start = record.position().map_or(0, |it| it.byte() as usize);
        let bytes = text.as_bytes();
        let breaks = (start..bytes.len()).take_while(|&at| matches!(bytes[at], b'\r' | b'\n'));
        let ends_crlf = |&at: &usize| bytes[at] == b'\n' && at > 0 && bytes[at - 1] == b'\r';
        *number += 1 + breaks.clone().filter(|at| !ends_crlf(at)).count();
        let quoted = quoted_cells(&bytes[start + breaks.count()..], &record);
        Some(Cells {
            number: *number,
            broken: quoted.is_none(),
            quoted: quoted.unwrap_or_default(),
            record,
        })
    })
}

/// `None` unless each cell that opens with a quotation mark is written as RFC 4180 says.
fn quoted_cells(mut written: &[u8], record: &StringRecord) -> Option<Vec<usize>> {
    let mut quoted = Vec::new();
    for (index, cell) in record.iter().enumerate() {
        let mut length = cell.len();
        if written.starts_with(b"\"") {
            let form = format!("\"{}\"", cell.replace('"', "\"\""));
            length = written.starts_with(form.as_bytes()).then_some(form.len())?;
            quoted.push(index);
        }
        written = written.get(length + 1..).unwrap_or_default();
    }
    Some(quoted)
}

impl Cells {
    pub fn len(&self) -> usize {
        self.record.len()
    }

    /// Without the spaces around it. Past the row's end it is empty.
    pub fn get(&self, index: usize) -> &str {
        self.record.get(index).unwrap_or_default().trim()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(str::trim)
    }

    /// The cells that run over more than one line of the file.
    pub fn of_several_lines(&self) -> impl Iterator<Item = &str> {
        self.record.iter().filter(|it| it.contains(['\n', '\r']))
    }

    /// Whether the comma after cell `index` could be part of a number, as in 1,250 or 12,5000. Any text
    /// at all can follow the digits, so the text shows nothing.
    pub fn may_split_a_number(&self, index: usize) -> bool {
        let bare = |index| (!self.quoted.contains(&index)).then(|| self.get(index));
        let (Some(left), Some(right)) = (bare(index), bare(index + 1)) else {
            return false;
        };
        left.ends_with(char::is_numeric)
            && right.starts_with(char::is_numeric)
            && !is_date(left)
            && !is_date(right)
            && !begins_with_a_month(right)
    }
}

/// Whether the cell begins with three numbers and one mark between them, as in 30.04.27. No part of an
/// amount that has a comma in it can look so.
fn is_date(cell: &str) -> bool {
    let first_word = cell.split_whitespace().next().unwrap_or_default();
    let is_part =
        |it: &str| matches!(it.len(), 1 | 2 | 4) && it.bytes().all(|it| it.is_ascii_digit());
    ['.', '/', '-']
        .into_iter()
        .any(|mark| first_word.split(mark).count() == 3 && first_word.split(mark).all(is_part))
}

/// As in 2027-05, 2027-05-31T10:00 or 2027年5月.
fn begins_with_a_month(cell: &str) -> bool {
    cell.split_once(['-', '/', '年'])
        .is_some_and(|(year, rest)| {
            let month = rest.split(|it: char| !it.is_ascii_digit()).next();
            matches!(year.parse(), Ok(1900..2200))
                && matches!(month.map(str::parse), Some(Ok(1..=12)))
        })
}
