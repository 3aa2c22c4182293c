//! Amounts as people write them.

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("the amount is missing")]
    Missing,
    #[error("the amount must be at least 1")]
    NotPositive,
    #[error("the amount {0:?} is not a number")]
    NotANumber(String),
    #[error("the amount {0:?} is over 2^64 - 1")]
    TooLarge(String),
    #[error(
        "the amount {0:?} is ambiguous: write a whole number of minor units in plain digits, such as 1250 for 12.50"
    )]
    Ambiguous(String),
}

/// Reads a whole number of minor units. Digits may be grouped in threes where that has one reading.
///
/// `1,000` may be one or a thousand, and `12.00` or `$12` may be 12 or 1200 minor units, so those
/// are refused. So is `1E+15`, which a spreadsheet has rounded. `1250.0` is how programs print a
/// whole floating-point number, and no currency is written with one decimal place, so that is read.
pub fn parse_amount(text: &str) -> Result<u64, AmountError> {
    let text = text.trim();
    if text.is_empty() {
        return Err(AmountError::Missing);
    }
    if !text.contains(char::is_numeric) || text.starts_with('#') {
        return Err(AmountError::NotANumber(text.to_owned()));
    }
    let narrow = String::from_iter(text.chars().map(narrowed));
    if narrow.starts_with(['-', '\u{2212}', '(']) {
        return Err(AmountError::NotPositive);
    }
    let ambiguous = || AmountError::Ambiguous(text.to_owned());
    let unsigned = narrow.strip_prefix('+').unwrap_or(&narrow);
    let whole = ['.', ','].into_iter().find_map(|point| {
        let whole = unsigned.strip_suffix('0')?.strip_suffix(point)?;
        (!whole.contains(point)).then_some(whole)
    });
    let unsigned = whole.unwrap_or(unsigned);
    let mut digits = unsigned.to_owned();
    if let Some(mark) = unsigned.chars().find(|it| !it.is_ascii_digit()) {
        let groups: Vec<_> = unsigned.split(mark).collect();
        let only_groups = match mark {
            ',' | '.' => groups.len() > 2 || whole.is_some(),
            _ => mark.is_whitespace() || matches!(mark, '\'' | '\u{2019}' | '_'),
        };
        let in_threes = groups[1..].iter().all(|group| group.len() == 3);
        if !(only_groups && in_threes && (1..=3).contains(&groups[0].len())) {
            return Err(ambiguous());
        }
        digits = groups.concat();
    }
    if digits.is_empty() || !digits.bytes().all(|it| it.is_ascii_digit()) {
        return Err(ambiguous());
    }
    match digits.parse() {
        Ok(0) => Err(AmountError::NotPositive),
        Ok(amount) => Ok(amount),
        Err(_) => Err(AmountError::TooLarge(text.to_owned())),
    }
}

/// The ASCII form of a full-width character. NFKC would also make 122 of `12²`.
fn narrowed(character: char) -> char {
    match character {
        '！'..='～' => char::from((u32::from(character) - u32::from('！')) as u8 + b'!'),
        other => other,
    }
}
