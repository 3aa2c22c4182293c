//! The history's cursors. They count in one file's places, so each is sealed to that numbering.

use sha2::{Digest, Sha256};

use crate::{Book, Error};

/// Where a page ended: below which order and which note, and after how many lost payments.
pub(super) struct Bookmark {
    pub place: i64,
    pub position: i64,
    pub lost: usize,
    /// The place of the last order that had committed when the first page was read.
    pub last_committed: i64,
}

impl Bookmark {
    /// With no cursor, the top of the history.
    pub fn read(book: &Book, cursor: Option<&str>) -> Result<Self, Error> {
        let Some(cursor) = cursor else {
            let sql = "SELECT coalesce(max(place), 0) FROM
                (SELECT place FROM orders WHERE committed ORDER BY place DESC LIMIT 1)";
            return Ok(Self {
                place: i64::MAX,
                position: i64::MAX,
                lost: 0,
                last_committed: book.value(sql, [])?,
            });
        };
        match Self::parse(cursor) {
            Some(at) if at.write(book)? == cursor => Ok(at),
            _ => Err(Error::UnknownPage),
        }
    }

    fn parse(cursor: &str) -> Option<Self> {
        let mut parts = cursor.split('.');
        Some(Self {
            place: parts.next()?.parse().ok()?,
            position: parts.next()?.parse().ok()?,
            lost: parts.next()?.parse().ok()?,
            last_committed: parts.next()?.parse().ok()?,
        })
    }

    pub fn write(&self, book: &Book) -> Result<String, Error> {
        let Self {
            place,
            position,
            lost,
            last_committed,
        } = self;
        let numbers = format!("{place}.{position}.{lost}.{last_committed}");
        // The key tells a file from its copy, once they have gone different ways.
        let sql = "SELECT id || ' ' || coalesce((SELECT key FROM orders WHERE place = ?), '')
            FROM numbering";
        let numbering: String = book.value(sql, [last_committed])?;
        // A lost payment that is made again leaves that list, and the rest move up.
        let sealed = format!("{numbers} {} {numbering}", book.count_lost()?);
        let seal = Sha256::digest(sealed);
        Ok(format!("{numbers}.{}", hex::encode(&seal[..8])))
    }
}
