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
/// are refused. So is `1E+15`, which a spreadsheet has rounded.
pub fn parse_amount(text: &str) -> Result<u64, AmountError> {
    let text = text.trim();
    if text.is_empty() {
        return Err(AmountError::Missing);
    }
    if !text.contains(char::is_numeric) || text.starts_with('#') {
        return Err(AmountError::NotANumber(text.to_owned()));
    }
    if text.starts_with(['-', '\u{2212}', '(']) {
        return Err(AmountError::NotPositive);
    }
    let ambiguous = || AmountError::Ambiguous(text.to_owned());
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let mut digits = unsigned.to_owned();
    if let Some(mark) = unsigned.chars().find(|it| !it.is_ascii_digit()) {
        let groups: Vec<_> = unsigned.split(mark).collect();
        let only_groups = match mark {
            ',' | '.' => groups.len() > 2,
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
