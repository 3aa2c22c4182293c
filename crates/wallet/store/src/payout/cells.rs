//! A CSV file's rows, with what the CSV reader forgives and forgets: how each cell was quoted.

use csv::{ReaderBuilder, StringRecord};

pub(super) struct Cells {
    /// As a spreadsheet numbers the row. It counts the empty lines that the reader passes over.
    pub number: usize,
    record: StringRecord,
    /// The indexes of the cells that stood in quotation marks.
    quoted: Vec<usize>,
    /// A quotation mark that opens a cell is not closed, or the cell goes on after the closing one.
    pub broken: bool,
}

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
            // Spaces may follow the closing mark, and the reader adds them to the cell.
            let forms = [cell, cell.trim_end_matches(' ')];
            length = forms.into_iter().find_map(|inside| {
                let form = format!("\"{}\"", inside.replace('"', "\"\""));
                let matches = written.starts_with(form.as_bytes());
                matches.then(|| form.len() + cell.len() - inside.len())
            })?;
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

    /// Whether the comma after cell `index` could be part of a number, as in 1,250 or 12,50.
    pub fn may_split_a_number(&self, index: usize) -> bool {
        let bare = |index| (!self.quoted.contains(&index)).then(|| self.record.get(index))?;
        let (Some(left), Some(right)) = (bare(index), bare(index + 1)) else {
            return false;
        };
        let (left, right) = (left.trim(), right.trim());
        let digits = right.bytes().take_while(u8::is_ascii_digit).count();
        let first_group = left.trim_start_matches(|it: char| !it.is_ascii_digit());
        left.ends_with(|it: char| it.is_ascii_digit())
            && !left.contains(char::is_alphabetic)
            && match digits {
                1 | 2 => {
                    is_unit(without_rate(&right[digits..])) && !is_date(right.split_at(digits))
                }
                // Any text at all can follow a number, so none shows that these are no thousands.
                3 => first_group.len() <= 3,
                _ => false,
            }
    }
}

/// Whether the number is a month or a year, as in 5月工资, or 13月薪 for a bonus. No currency begins so.
fn is_date((number, text): (&str, &str)) -> bool {
    let (text, is_month) = (text.trim_start(), matches!(number.parse(), Ok(1..=16)));
    text.starts_with(['年', '년']) || (is_month && text.starts_with(['月', '월']))
}

/// What stands before the slash of a rate, as in €/h. A date such as 12/03 or 12/Mar/2024 is none.
fn without_rate(text: &str) -> &str {
    match text.split_once('/') {
        Some((unit, per)) if !per.contains(char::is_numeric) => unit.trim_end(),
        _ => text,
    }
}

/// Whether `text` is nothing, or may stand after an amount: a sign such as €, or a code such as EUR.
fn is_unit(text: &str) -> bool {
    let text = text.trim_start();
    let is_code = text.len() == 3 && text.bytes().all(|it| it.is_ascii_uppercase());
    let word = text.trim_end_matches('.').to_lowercase();
    // Most abbreviations, such as Kč, руб or 円, are this short, and so are few memos.
    let is_short = word.chars().count() <= 3 && !word.contains(char::is_numeric);
    let is_local = is_short && (!word.is_ascii() || word.contains('$'));
    let words = [
        "kr", "euro", "euros", "eur", "usd", "gbp", "chf", "dollar", "dollars", "yen", "fr", "ft",
        "lei", "rs", "rp", "rm", "tl",
    ];
    is_code || is_local || words.contains(&&*word) || !text.contains(char::is_alphanumeric)
}
