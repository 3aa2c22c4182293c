//! Rows of totals, which check the sum of the payments above them.
//!
//! A payee whose address is missing can look like one. So a row counts as a total only if it says so,
//! or says nothing else, and any other row without an address is refused.

use super::cells::Cells;

/// A label in another language is refused with its way out, and so is never misread.
const LABELS: [&str; 30] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "gesamtergebnis",
    "zwischensumme",
    "ergebnis",
    "totale",
    "totaal",
    "suma",
    "summa",
    "soma",
    "razem",
    "celkem",
    "toplam",
    "yhteensä",
    "итого",
    "всего",
    "合计",
    "总计",
    "小计",
    "合計",
    "總計",
    "総計",
    "小計",
    "합계",
    "총계",
];

/// Whether a cell that ends or begins with a word for a total labels the row.
pub(super) fn is_labelled(cells: &Cells) -> bool {
    cells.iter().any(|cell| {
        let cell = cell.to_lowercase();
        let mut words = cell
            .split(|it: char| !it.is_alphabetic())
            .filter(|it| !it.is_empty());
        let ends = [words.next(), words.next_back()];
        ends.iter().flatten().any(|it| LABELS.contains(it))
    })
}

/// The sums of the payments that have been read so far.
#[derive(Default)]
pub(super) struct Sums {
    pub all: u128,
    since_last_total: u128,
    payments: usize,
}

impl Sums {
    pub fn add(&mut self, amount: u64) {
        self.all += u128::from(amount);
        self.since_last_total += u128::from(amount);
        self.payments += 1;
    }

    /// A labelled row sums all the payments above it, or those since the last such row.
    pub fn check_labelled(&mut self, amount: u64) -> Result<(), String> {
        let (all, part) = (self.all, std::mem::take(&mut self.since_last_total));
        if [all, part].contains(&amount.into()) {
            return Ok(());
        }
        let mut why =
            format!("it gives a total of {amount}, but the payments above it come to {all}");
        if part != all && part > 0 {
            why += &format!(", and those since the last total to {part}");
        }
        Err(why + ": mend the amounts or the total")
    }

    /// Whether an amount that stands alone in the last row is the total. Below a single payment it may
    /// as well be a second one.
    pub fn is_grand_total(&self, amount: u64) -> bool {
        self.payments > 1 && self.all == amount.into()
    }
}
