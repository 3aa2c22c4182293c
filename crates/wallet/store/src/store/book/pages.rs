//! A layer under SQLite that passes each page of a wallet's file, and of its journal, through a [`Codec`].

#![expect(unsafe_code, reason = "rusqlite does not wrap SQLite's file layer")]

use std::{
    ffi::{CStr, CString, c_int, c_void},
    ptr, slice,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use rusqlite::{
    Connection,
    ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs},
};

use super::{
    codec::{Codec, Header, LAST_WRITE},
    journal::{self, Nonce},
};
use crate::{Error, store::cipher::Cipher};

/// SQLite reads less only of the header, and reads that again with the whole first page.
const SMALLEST_PAGE: c_int = 512;

/// It is known to SQLite by its name while it lives, so it must outlive its connections.
pub(in crate::store) struct Layer(*mut Registered);

// SAFETY: SQLite changes the registered layer only under its own mutex, and nothing else changes it.
unsafe impl Send for Layer {}
// SAFETY: as above.
unsafe impl Sync for Layer {}

/// The system's own layer, but for how it opens a file.
#[repr(C)]
struct Registered {
    changed: sqlite3_vfs,
    system: *mut sqlite3_vfs,
    codec: Codec,
    name: CString,
}

/// An open file's methods. They stand behind the system's own state of that file.
#[repr(C)]
struct Methods {
    changed: sqlite3_io_methods,
    system: sqlite3_io_methods,
    codec: *const Codec,
    /// In a journal: where the last page's sum stands, and what encoding that page has added to it.
    sum_change: Option<(i64, u32)>,
    /// In a journal: the methods of its wallet's file, which stays open for longer.
    wallet: *mut Methods,
    /// In a wallet's file: that of the journal which is being written for it.
    nonce: Option<Nonce>,
}

impl Layer {
    /// The one for a file under that cipher, or for a file with checksums.
    pub fn new(cipher: Option<Arc<Cipher>>) -> Arc<Self> {
        static CHECKING: LazyLock<Arc<Layer>> =
            LazyLock::new(|| Layer::register("tally-checking", Codec::Checking));
        static ENCRYPTING: AtomicU64 = AtomicU64::new(0);
        let Some(cipher) = cipher else {
            return CHECKING.clone();
        };
        let number = ENCRYPTING.fetch_add(1, Ordering::Relaxed);
        Self::register(
            &format!("tally-encrypting-{number}"),
            Codec::Encrypting(cipher),
        )
    }

    pub fn summing() -> Arc<Self> {
        static SUMMING: LazyLock<Arc<Layer>> =
            LazyLock::new(|| Layer::register("tally-summing", Codec::Summing));
        SUMMING.clone()
    }

    fn register(name: &str, codec: Codec) -> Arc<Self> {
        let name = CString::new(name).expect("it is plain text");
        // SAFETY: SQLite has a default layer on every system, which is never freed. Ours is freed only
        // once it is unregistered.
        unsafe {
            let system = ffi::sqlite3_vfs_find(ptr::null());
            let changed = sqlite3_vfs {
                szOsFile: (place_of_methods(system) + size_of::<Methods>()) as c_int,
                zName: name.as_ptr(),
                xOpen: Some(open),
                // The system's may be read only under SQLite's mutex.
                pNext: ptr::null_mut(),
                ..*system
            };
            let layer = Box::into_raw(Box::new(Registered {
                changed,
                system,
                codec,
                name,
            }));
            ffi::sqlite3_vfs_register(layer.cast(), 0);
            Arc::new(Self(layer))
        }
    }

    pub fn name(&self) -> &CStr {
        // SAFETY: it lives as long as `self`.
        unsafe { &(*self.0).name }
    }

    fn codec(&self) -> &Codec {
        // SAFETY: it lives as long as `self`.
        unsafe { &(*self.0).codec }
    }

    pub fn cipher(&self) -> Option<&Cipher> {
        match self.codec() {
            Codec::Encrypting(cipher) => Some(cipher),
            Codec::Checking | Codec::Summing => None,
        }
    }

    /// Leaves it room in each page: at once in an empty file, else in what the next `VACUUM` writes.
    pub fn reserve_room(&self, db: &Connection) -> Result<(), Error> {
        let mut bytes = self.codec().reserved_bytes() as c_int;
        // SAFETY: this request takes a pointer to one `int`.
        unsafe { control(db, ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut bytes).cast()) }
    }
}

impl Drop for Layer {
    fn drop(&mut self) {
        // SAFETY: `register` made it, and its connections are closed.
        unsafe {
            ffi::sqlite3_vfs_unregister(self.0.cast());
            drop(Box::from_raw(self.0));
        }
    }
}

/// Through SQLite's own descriptor, since closing another would drop this process's locks on the file.
pub fn header(db: &Connection) -> Result<Header, Error> {
    let (mut file, mut header) = (ptr::null_mut::<sqlite3_file>(), [0; _]);
    // SAFETY: this request gives the open file, whose read fills no more than the bytes asked for.
    let code = unsafe {
        control(db, ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast())?;
        let read = (*(*file).pMethods).xRead.expect("it is required");
        read(
            file,
            header.as_mut_ptr().cast(),
            size_of::<Header>() as c_int,
            0,
        )
    };
    match code {
        ffi::SQLITE_IOERR_SHORT_READ => Ok(header),
        code => check(code).map(|()| header),
    }
}

unsafe fn control(db: &Connection, request: c_int, argument: *mut c_void) -> Result<(), Error> {
    // SAFETY: the connection is open, and the caller gives the argument that the request takes.
    check(unsafe { ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), request, argument) })
}

fn check(code: c_int) -> Result<(), Error> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into()),
    }
}

unsafe fn place_of_methods(system: *const sqlite3_vfs) -> usize {
    // SAFETY: the caller gives a registered layer.
    (unsafe { (*system).szOsFile } as usize).next_multiple_of(align_of::<Methods>())
}

unsafe extern "C" fn open(
    layer: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: `layer` came from `register`, and `file` has the room that was asked for there.
    unsafe {
        let layer = layer.cast::<Registered>();
        let (system, codec) = ((*layer).system, &raw const (*layer).codec);
        let encrypts = matches!(*codec, Codec::Encrypting(_));
        let is_journal = flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0;
        let holds_pages = is_journal || flags & ffi::SQLITE_OPEN_MAIN_DB != 0;
        if encrypts && !holds_pages {
            // A temporary file would hold plain text. Its connections keep those in memory.
            (*file).pMethods = ptr::null();
            return ffi::SQLITE_CANTOPEN;
        }
        let code = (*system).xOpen.expect("it is required")(system, name, file, flags, granted);
        if code == ffi::SQLITE_OK && holds_pages {
            let methods = file.byte_add(place_of_methods(system)).cast::<Methods>();
            let system = *(*file).pMethods;
            let changed = match is_journal {
                true => sqlite3_io_methods {
                    xRead: Some(read_journal),
                    xWrite: Some(write_journal),
                    ..system
                },
                false => sqlite3_io_methods {
                    // Later versions can map the file into memory, past `read`.
                    iVersion: 1,
                    xRead: Some(read),
                    xWrite: Some(write),
                    xDeviceCharacteristics: Some(characteristics),
                    ..system
                },
            };
            let mut wallet = ptr::null_mut::<Methods>();
            if is_journal {
                wallet = (*ffi::sqlite3_database_file_object(name))
                    .pMethods
                    .cast_mut()
                    .cast();
                (*wallet).nonce = None;
            }
            methods.write(Methods {
                changed,
                system,
                codec,
                sum_change: None,
                wallet,
                nonce: None,
            });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// A file that `open` has opened, for the length of one of SQLite's calls.
struct File<'a> {
    file: *mut sqlite3_file,
    system: &'a sqlite3_io_methods,
    codec: &'a Codec,
    sum_change: &'a mut Option<(i64, u32)>,
    wallet: *mut Methods,
    nonce: Option<Nonce>,
}

impl File<'_> {
    unsafe fn of(file: *mut sqlite3_file) -> Self {
        // SAFETY: the caller gives a file whose methods `open` has changed. SQLite makes one call on it
        // at a time, and its layer outlives it.
        unsafe {
            let methods = (*file).pMethods.cast::<Methods>().cast_mut();
            Self {
                file,
                system: &(*methods).system,
                codec: &*(*methods).codec,
                sum_change: &mut (*methods).sum_change,
                wallet: (*methods).wallet,
                nonce: (*methods).nonce,
            }
        }
    }

    fn write(&self, bytes: &[u8], offset: i64) -> c_int {
        let write = self.system.xWrite.expect("it is required");
        // SAFETY: the file is open.
        unsafe {
            write(
                self.file,
                bytes.as_ptr().cast(),
                bytes.len() as c_int,
                offset,
            )
        }
    }

    /// Gives the bytes if they were filled, which a short read does with zeros.
    unsafe fn read<'b>(
        &self,
        buffer: *mut c_void,
        length: c_int,
        offset: i64,
    ) -> (c_int, Option<&'b mut [u8]>) {
        // SAFETY: the caller gives `length` bytes.
        unsafe {
            let code =
                match self.system.xRead.expect("it is required")(self.file, buffer, length, offset)
                {
                    // SQLite would call the file corrupt, though its disk may only be away.
                    ffi::SQLITE_IOERR_CORRUPTFS => ffi::SQLITE_IOERR_READ,
                    code => code,
                };
            let is_filled = matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ);
            (
                code,
                is_filled.then(|| slice::from_raw_parts_mut(buffer.cast(), length as usize)),
            )
        }
    }

    /// Where the page belongs that a journal holds at `offset`. It follows its number.
    fn place_of_page(&self, length: c_int, offset: i64) -> Result<i64, c_int> {
        let mut number = [0; 4];
        // SAFETY: `number` has four bytes.
        match unsafe { self.read(number.as_mut_ptr().cast(), 4, offset - 4) }.0 {
            ffi::SQLITE_OK => Ok((i64::from(u32::from_be_bytes(number)) - 1) * i64::from(length)),
            code => Err(code),
        }
    }

    /// A sum of every 200th byte follows each page of a journal. The stored sum is that of the stored
    /// page, so that any program can play the journal back. One that found it wrong would delete it.
    fn note_sum_change(&mut self, end_of_page: i64, plain: u32, stored: u32) {
        *self.sum_change = Some((end_of_page, stored.wrapping_sub(plain)));
    }

    /// The sum in `bytes` and its change, if they are the last page's.
    fn take_sum(&mut self, bytes: &[u8], offset: i64) -> Option<(u32, u32)> {
        let (_, change) = self.sum_change.take().filter(|(at, _)| *at == offset)?;
        Some((u32::from_be_bytes(bytes.try_into().ok()?), change))
    }
}

fn journal_sum(page: &[u8]) -> u32 {
    page.iter()
        .rev()
        .skip(199)
        .step_by(200)
        .map(|it| u32::from(*it))
        .sum()
}

/// A journal's headers begin on sectors, and each page stands between two numbers of four bytes.
fn is_journal_page(length: c_int, offset: i64) -> bool {
    length >= SMALLEST_PAGE && offset % 8 == 4
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite gives an open file and `length` bytes.
    let (codec, (code, bytes)) = unsafe {
        let file = File::of(file);
        (file.codec, file.read(buffer, length, offset))
    };
    match bytes.is_some_and(|page| length >= SMALLEST_PAGE && !codec.decode(page, offset)) {
        true => ffi::SQLITE_IOERR_DATA,
        false => code,
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite writes only whole pages, from its own heap, and leaves their reserved ends to this layer.
    let (file, page) = unsafe {
        (
            File::of(file),
            slice::from_raw_parts_mut(buffer.cast_mut().cast(), length as usize),
        )
    };
    // A rollback must put the header back as other processes have it. Only a commit writes the version.
    let is_commit = offset == 0 && page[LAST_WRITE] == rusqlite::version_number().to_be_bytes();
    if let Some(nonce) = file.nonce.filter(|_| is_commit) {
        page[LAST_WRITE].copy_from_slice(&nonce);
    }
    file.write(&file.codec.encode(page, offset), offset)
}

/// A page that is played back is encoded anew, which would hide what had become of it in the journal.
unsafe extern "C" fn read_journal(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite gives an open file.
    let mut file = unsafe { File::of(file) };
    // SAFETY: it also gives `length` bytes.
    let bytes = match unsafe { file.read(buffer, length, offset) } {
        (ffi::SQLITE_OK, Some(bytes)) => bytes,
        (code, _) => return code,
    };
    if let Some((sum, change)) = file.take_sum(bytes, offset) {
        bytes.copy_from_slice(&sum.wrapping_sub(change).to_be_bytes());
    } else if is_journal_page(length, offset) {
        let stored = journal_sum(bytes);
        match file.place_of_page(length, offset) {
            Ok(place) if file.codec.decode(bytes, place) => {}
            Ok(_) => return ffi::SQLITE_IOERR_DATA,
            Err(code) => return code,
        }
        file.note_sum_change(offset + i64::from(length), journal_sum(bytes), stored);
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn write_journal(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite gives an open file and `length` bytes.
    let (mut file, bytes) = unsafe {
        (
            File::of(file),
            slice::from_raw_parts(buffer.cast::<u8>(), length as usize),
        )
    };
    if let Some(nonce) = journal::nonce(bytes).filter(|_| offset == 0) {
        // SAFETY: `open` has set it, and SQLite makes no call on that file during this one.
        unsafe { (*file.wallet).nonce = Some(nonce) };
    }
    if let Some((sum, change)) = file.take_sum(bytes, offset) {
        return file.write(&sum.wrapping_add(change).to_be_bytes(), offset);
    }
    if !(is_journal_page(length, offset) && matches!(file.codec, Codec::Encrypting(_))) {
        return file.write(bytes, offset);
    }
    let stored = match file.place_of_page(length, offset) {
        Ok(place) => file.codec.encode(&mut bytes.to_vec(), place),
        Err(code) => return code,
    };
    file.note_sum_change(
        offset + i64::from(length),
        journal_sum(bytes),
        journal_sum(&stored),
    );
    file.write(&stored, offset)
}

/// Keeps SQLite from reading a long row in parts of pages.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite gives a file that `open` has opened.
    unsafe {
        let of_system = File::of(file).system.xDeviceCharacteristics;
        of_system.expect("it is required")(file) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
    }
}
