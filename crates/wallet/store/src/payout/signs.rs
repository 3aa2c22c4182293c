//! Finds a list whose amounts have their sign in another column, as ledgers and banks export them.
//!
//! Which mark means "pay" depends on whose books the file is from. So a file whose rows all bear the
//! same mark is paid, and one whose rows differ is refused.

use super::{
    cells::{Cells, words},
    currency::TEXT_HEADERS,
    parse_amount,
};

/// Marks that come in twos, as [`words`] spells them.
const PAIRS: [[&str; 2]; 30] = [
    ["+", "-"],
    ["plus", "minus"],
    ["d", "c"],
    ["d", "k"],
    ["d", "h"],
    ["s", "h"],
    ["dr", "cr"],
    ["db", "cr"],
    ["dt", "ct"],
    ["dbt", "crd"],
    ["dbit", "crdt"],
    ["debit", "credit"],
    ["debet", "credit"],
    ["debet", "kredit"],
    ["debito", "credito"],
    ["soll", "haben"],
    ["debe", "haber"],
    ["dare", "avere"],
    ["cargo", "abono"],
    ["af", "bij"],
    ["out", "in"],
    ["outflow", "inflow"],
    ["outgoing", "incoming"],
    ["expense", "income"],
    ["withdrawal", "deposit"],
    ["payable", "receivable"],
    ["дебет", "кредит"],
    ["借", "贷"],
    ["借方", "貸方"],
    ["支出", "收入"],
];
/// Kinds of entry that run against the others of a list.
const REVERSALS: [&str; 10] = [
    "credit note",
    "credit memo",
    "deduction",
    "reversal",
    "chargeback",
    "clawback",
    "storno",
    "gutschrift",
    "abzug",
    "avoir",
];
/// Headers of signs. So is one that names both marks of a pair.
const HEADERS: [&str; 9] = [
    "sign",
    "amount sign",
    "signe",
    "signo",
    "segno",
    "vorzeichen",
    "sens",
    "cdtdbtind",
    "shkzg",
];
/// Headers of codes whose letters may happen to be a pair's.
const GRADES: [&str; 8] = [
    "grade", "band", "class", "level", "group", "shift", "rating", "size",
];

/// The first row whose sign differs from the first row's, and why. `read` are the columns that have
/// another meaning.
pub(super) fn find_second_sign(
    header: &Cells,
    rows: &[Cells],
    amount: usize,
    read: &[usize],
) -> Option<(usize, String)> {
    let names = Vec::from_iter(header.iter().map(words));
    let mut others = (0..header.len()).filter(|it| *it != amount && !read.contains(it));
    others.find_map(|column| {
        let name = names[column].as_str();
        if TEXT_HEADERS.contains(&name) || GRADES.contains(&name) {
            return None;
        }
        let marks = Vec::from_iter(rows.iter().map(|it| mark(it.get(column))));
        let is_opposite = |it: &String| PAIRS.contains(&[name, it]) && name.len() > 1;
        let cells = || rows.iter().map(|it| (it.get(column), it.get(amount)));
        let at = if names_signs(name) || are_of_a_pair(&marks) {
            first_other(marks.iter())
        } else if names.iter().any(is_opposite) {
            // Each amount stands again under "Debit" or under "Credit".
            first_other(cells().map(|(it, _)| it.contains(|it: char| it.is_alphanumeric() && it != '0')))
        } else {
            first_other(marks.iter().map(|it| REVERSALS.contains(&it.as_str())))
                .or_else(|| first_other(cells().map(|(it, amount)| negates(it, amount))))
        }?;
        let why = format!(
            "the column {:?} has {:?} here and {:?} in row {}, so one of the two may be money that is owed the other way. Remove the rows that are not to be paid, or that column if it gives no sign",
            header.get(column),
            rows[at].get(column),
            rows[0].get(column),
            rows[0].number,
        );
        Some((rows[at].number, why))
    })
}

fn first_other<T: PartialEq>(mut all: impl Iterator<Item = T>) -> Option<usize> {
    let first = all.next()?;
    Some(1 + all.position(|it| it != first)?)
}

fn mark(cell: &str) -> String {
    match cell.trim_matches(['(', ')', '\'']) {
        "+" | "＋" | "+1" => "+".to_owned(),
        "-" | "−" | "–" | "－" | "-1" => "-".to_owned(),
        _ => words(cell),
    }
}

fn names_signs(header: &str) -> bool {
    let has = |mark: &&str| header.split(' ').any(|it| it == *mark);
    HEADERS.contains(&header) || PAIRS.iter().any(|pair| pair.iter().all(has))
}

/// Whether the column holds both marks of a pair, or the only entry in it is one that nothing else is
/// called. A dash or a letter by itself may mean anything, and so may a word among other text.
fn are_of_a_pair(marks: &[String]) -> bool {
    let has = |mark: &&str| marks.iter().any(|it| it == mark);
    let has_only = |pair: &[&str]| (marks.iter()).all(|it| it.is_empty() || pair.contains(&&**it));
    let is_plain = |mark: &&str| mark.len() > 1 && has(mark);
    ["cr", "credit", "debit", "minus"]
        .iter()
        .any(|it| has(it) && has_only(&[it]))
        || PAIRS
            .iter()
            .any(|pair| pair.iter().all(is_plain) || (pair.iter().all(has) && has_only(pair)))
}

/// Whether `cell` is the row's `amount` with a minus sign.
fn negates(cell: &str, amount: &str) -> bool {
    let unsigned = (cell.strip_prefix(['-', '−']).or(cell.strip_suffix('-')))
        .or_else(|| cell.strip_prefix('(')?.strip_suffix(')'));
    unsigned.is_some_and(|it| parse_amount(it).is_ok_and(|it| Ok(it) == parse_amount(amount)))
}
