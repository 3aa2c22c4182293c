//! Rows of totals, which check the sum of the payments above them.
//!
//! A payee whose address is missing can look like one. So a row counts as a total only if it says so,
//! or says nothing else, and any other row without an address is refused. Names and memos hold the
//! same words as labels, so a label that says more counts only if another total agrees.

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
/// These stand beside a label, and make no name of it.
const QUALIFIERS: [&str; 12] = [
    "grand", "sub", "of", "amount", "amounts", "payments", "payroll", "salaries", "wages", "net",
    "gross", "due",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Label {
    /// It says "total" and nothing else.
    Plain,
    /// As "Sales total" or "Soma". A payee might be called so, and be owed just that sum.
    Doubtful,
}

impl Label {
    fn of_cell(cell: &str) -> Option<Self> {
        let cell = cell.to_lowercase();
        let words = cell.split(|it: char| !it.is_alphanumeric());
        let words = Vec::from_iter(words.filter(|it| !it.is_empty()));
        let is_known = |it| LABELS.contains(it) || QUALIFIERS.contains(it);
        let is_plain = |it: &&str| *it == "of" || (LABELS.contains(it) && !NAMES.contains(it));
        let label = match words.iter().all(is_known) && words.iter().any(is_plain) {
            true => Self::Plain,
            false => Self::Doubtful,
        };
        words.iter().any(|it| LABELS.contains(it)).then_some(label)
    }

    /// `party` stands where an address would. `cells` are the row's others, without its amount and those
    /// that a payment has in their column. Numbers after a label may be other columns' totals.
    pub fn of_row<'a>(party: &str, cells: impl Iterator<Item = &'a str>) -> Option<Self> {
        Self::of_cell(party).or_else(|| {
            let cells = Vec::from_iter(cells);
            let (first, rest) = cells.split_first()?;
            match rest.iter().any(|it| it.contains(char::is_alphabetic)) {
                true => (cells.iter().find_map(|it| Self::of_cell(it))).and(Some(Self::Doubtful)),
                false => Self::of_cell(first),
            }
        })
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

    /// Whether an amount that stands alone in the last row is the total, and no second payment like the last.
    pub fn is_grand_total(&self, amount: u64) -> bool {
        self.last_payment != amount && self.all == amount.into()
    }
}
