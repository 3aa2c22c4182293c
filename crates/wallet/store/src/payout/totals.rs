//! Rows of totals, which check the sum of the payments above them.
//!
//! A payee whose address is missing can look like one. So a row counts as a total only if it says so,
//! or says nothing else, and any other row without an address is refused. Names and memos hold the
//! same words as labels, so a label must say little else.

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

/// These are people's names too.
const NAMES: [&str; 4] = ["sum", "suma", "summa", "soma"];
const QUALIFIERS: [&str; 2] = ["grand", "sub"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Label {
    /// It says "total" and nothing else.
    Plain,
    /// As "Sales total" or "Soma". A payee might be called so.
    Doubtful,
}

impl Label {
    fn of_cell(cell: &str) -> Option<Self> {
        let cell = cell.to_lowercase();
        let words = cell.split(|it: char| !it.is_alphabetic());
        let words = Vec::from_iter(words.filter(|it| !it.is_empty() && !QUALIFIERS.contains(it)));
        let ends = [words.first()?, words.last()?];
        let is_no_name = (ends.iter()).any(|it| LABELS.contains(it) && !NAMES.contains(it));
        match (is_no_name, words.iter().all(|it| LABELS.contains(it))) {
            (true, true) => Some(Self::Plain),
            (false, false) => None,
            _ => Some(Self::Doubtful),
        }
    }

    /// `party` stands where an address would. `texts` are the row's that no payment has in their column.
    pub fn of_row<'a>(party: &str, mut texts: impl Iterator<Item = &'a str>) -> Option<Self> {
        if Self::of_cell(party).is_some() {
            return Some(Self::Plain);
        }
        Self::of_cell(texts.next()?).filter(|it| *it == Self::Plain || texts.next().is_none())
    }
}

/// The sums of the payments that have been read so far.
#[derive(Default)]
pub(super) struct Sums {
    pub all: u128,
    since_last_total: u128,
    last_payment: u64,
}

impl Sums {
    pub fn add(&mut self, amount: u64) {
        self.all += u128::from(amount);
        self.since_last_total += u128::from(amount);
        self.last_payment = amount;
    }

    /// Whether the amount may as well be a second payment like the last.
    pub fn repeats(&self, amount: u64) -> bool {
        self.last_payment == amount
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

    /// Whether an amount that stands alone in the last row is the total.
    pub fn is_grand_total(&self, amount: u64) -> bool {
        !self.repeats(amount) && self.all == amount.into()
    }
}
