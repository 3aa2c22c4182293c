//! Finds a payroll that is in more than one currency. The ledger has one, and converts nothing.

use unicode_normalization::UnicodeNormalization;

use super::cells::Cells;

/// How a word ends that names the currency, in the languages that spreadsheets most often come in.
const HEADERS: [&str; 12] = [
    "currency", "ccy", "währung", "waehrung", "devise", "moneda", "moeda", "divisa", "valuta",
    "waluta", "通貨", "币种",
];
const SHORT_HEADERS: [&str; 2] = ["cur", "curr"];
/// Headers of free text. Any other may name the currency, in a language that is not listed.
pub(super) const TEXT_HEADERS: [&str; 9] = [
    "memo",
    "note",
    "notes",
    "comment",
    "reference",
    "name",
    "initials",
    "team",
    "department",
];
/// Codes that a column of free text is as likely to hold.
const WORDS: [&str; 12] = [
    "ALL", "AMD", "BOB", "CUP", "GEL", "MAD", "MOP", "PEN", "PHP", "SOS", "TOP", "TRY",
];
const SIGNS: &str = "$€£¥₹₩₽₺₪₫₦₴₱฿";

/// The first row whose currency differs from an earlier row's, and why.
pub(super) fn find_second_currency(header: &Cells, rows: &[Cells]) -> Option<(usize, String)> {
    (0..header.len()).find_map(|column| {
        let name = header.get(column).to_lowercase();
        let name = name.trim_matches(|it: char| !it.is_alphabetic());
        let cells = rows.iter().map(|row| (row.number, row.get(column)));
        let is_word = |cell: &str| TEXT_HEADERS.contains(&name) && WORDS.contains(&cell);
        // In small letters, a code may be a name such as Bob.
        let is_plain = |cell: &str| is_currency(cell) && !cell.contains(char::is_lowercase) && !is_word(cell);
        // A value date or a sum "in local currency" stands under such a header too.
        let has_numbers = cells.clone().any(|(_, it)| it.contains(char::is_numeric) && !is_numeric_code(it));
        let is_of_currencies = (names_currency(name) && !has_numbers)
            || cells.clone().all(|(_, it)| it.is_empty() || is_plain(it));
        let has_only_codes = cells.clone().all(|(_, it)| it.is_empty() || is_currency(it));
        if !has_only_codes && !names_currency(name) {
            return None;
        }
        // Where only the foreign rows are marked, an empty cell is a currency too.
        let mut cells = cells.filter(|(_, cell)| is_of_currencies || is_currency(cell));
        let (first_row, first) = cells.next()?;
        let (row, other) = cells.find(|(_, cell)| *cell != first && spelling(cell).ne(spelling(first)))?;
        let [first, other] = [first, other].map(|cell| match cell {
            "" => "a currency that it does not name".to_owned(),
            named => format!("{named:?}"),
        });
        let why = format!(
            "it is in {other} and row {first_row} is in {first}, but all amounts are paid in the ledger's one currency. If the column {:?} does not give the amount's currency, remove it",
            header.get(column)
        );
        Some((row, why))
    })
}

/// What `EUR`, `eur.` and `ＥＵＲ` have in common.
fn spelling(cell: &str) -> impl Iterator<Item = char> {
    cell.nfkc()
        .filter(|it| *it != '.')
        .flat_map(char::to_lowercase)
}

fn names_currency(header: &str) -> bool {
    let mut words = header.split(|it: char| !it.is_alphabetic());
    let is_the_word = |word: &str| {
        HEADERS
            .iter()
            .any(|it| word.trim_end_matches("code").ends_with(it))
    };
    SHORT_HEADERS.contains(&header) || words.any(is_the_word)
}

fn is_currency(cell: &str) -> bool {
    let is_sign = cell.chars().count() == 1 && SIGNS.contains(cell);
    is_sign || iso_currency::Currency::from_code(&cell.to_ascii_uppercase()).is_some()
}

/// As 978 is the euro's.
fn is_numeric_code(cell: &str) -> bool {
    cell.parse()
        .is_ok_and(|it| iso_currency::Currency::from_numeric(it).is_some())
}
