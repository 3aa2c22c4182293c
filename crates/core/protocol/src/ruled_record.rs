//! The two parts of a ruled account's record, which anybody can tell apart.

/// The record of a ruled account's intent.
#[derive(Debug, Clone, Copy)]
pub struct RuledRecord<'a> {
    /// The kernel's part, which is sealed.
    pub checked: &'a [u8],
    /// The wallet's own part, which the kernel does not read.
    pub annex: &'a [u8],
}

impl<'a> RuledRecord<'a> {
    pub fn split(record: &'a [u8]) -> Option<Self> {
        let (length, rest) = record.split_first_chunk()?;
        let (checked, annex) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(Self { checked, annex })
    }

    /// `None` if the checked part is longer than any that an intent's limits allow.
    pub fn join(self) -> Option<Vec<u8>> {
        let length = u16::try_from(self.checked.len()).ok()?;
        Some([&length.to_le_bytes(), self.checked, self.annex].concat())
    }
}
