//! Finds the damage that a file took while only its rows' bodies had checksums, so that the pages'
//! checksums do not vouch for it. What needs the keys is left to [`mend`](crate::store::mend).

use crate::{
    Book, Error, HeldNote,
    store::{
        rows::column,
        write::{index_note, run},
    },
};

/// Makes the tables that find notes anew, from the notes themselves.
pub fn index_notes(book: &Book) -> Result<(), Error> {
    let (db, account) = (&book.connection, book.address()?.account);
    let stray =
        "SELECT EXISTS (SELECT 1 FROM open_notes WHERE position IN (SELECT position FROM consumed)
        OR position NOT IN (SELECT position FROM notes))";
    let mut lacks_open_notes: bool = book.value(stray, [])?;
    db.execute_batch("DELETE FROM note_ids; DELETE FROM requests")?;
    let mut query = db.prepare(
        "SELECT body, position, position IN (SELECT position FROM open_notes)
            OR position IN (SELECT position FROM consumed) FROM notes",
    )?;
    let mut rows = query.query([])?;
    while let Some(row) = rows.next()? {
        let held: HeldNote = column(row, 0)?;
        if held.position != row.get::<_, u64>(1)? {
            return Err(Error::Damaged);
        }
        // No other party can have consumed it.
        lacks_open_notes |= held.note.reclaim().is_none() && !row.get::<_, bool>(2)?;
        index_note(db, &account, &held)?;
    }
    if lacks_open_notes {
        // The next sync closes those again that the other party has consumed.
        run(db, "DELETE FROM open_notes", [])?;
        let sql = "INSERT INTO open_notes SELECT position FROM notes
            EXCEPT SELECT position FROM consumed";
        run(db, sql, [])?;
    }
    Ok(())
}
