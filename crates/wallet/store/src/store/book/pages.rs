//! A checksum at the end of each page of a wallet's file, kept by a layer under SQLite.
//!
//! SQLite checks nothing that it reads, so a changed bit in an index passes for "no such row".
//! Here a page that is not as it was written fails its read, whichever table it belongs to.

#![expect(unsafe_code, reason = "rusqlite does not wrap SQLite's file layer")]

use std::{
    ffi::{CStr, c_int, c_void},
    ptr, slice,
    sync::LazyLock,
};

use rusqlite::{
    Connection,
    ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs},
};

use crate::Error;

/// The first version of the file whose pages have checksums.
const CHECKED_SINCE: u32 = 6;
/// A CRC-32 of the page's place and contents.
const SUM_BYTES: usize = 4;
/// SQLite reads less only of the header, and reads that again with the whole first page.
const SMALLEST_PAGE: c_int = 512;

// Fields of SQLite's header.
/// SQLite only reads a file that has more than 2 here. So no other program, an earlier release
/// included, can leave a page without its checksum.
const WRITE_VERSION: usize = 18;
const ROLLBACK_JOURNAL: u8 = 1;
const READ_ONLY: u8 = 3;
const USER_VERSION: usize = 60;
/// The fields that only tell a cache that it is stale, and which SQLite's online backup sets anew.
const COUNTERS: [usize; 4] = [24, 40, 92, 96];
const HEADER_BYTES: usize = 100;

/// The layer that writes checksums, and checks them.
pub fn checking() -> &'static CStr {
    static NAME: LazyLock<&CStr> = LazyLock::new(|| register::<true>(c"tally-checking"));
    &NAME
}

/// The layer that only writes them, for a file that has room for them and has been checked otherwise.
pub fn summing() -> &'static CStr {
    static NAME: LazyLock<&CStr> = LazyLock::new(|| register::<false>(c"tally-summing"));
    &NAME
}

/// Leaves room for a checksum in each page: at once in an empty file, else at the next `VACUUM`.
pub fn reserve_room(db: &Connection) -> Result<(), Error> {
    let (mut bytes, request) = (SUM_BYTES as c_int, ffi::SQLITE_FCNTL_RESERVE_BYTES);
    let bytes = (&raw mut bytes).cast();
    // SAFETY: the connection is open, and this request takes a pointer to one `int`.
    match unsafe { ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), request, bytes) } {
        ffi::SQLITE_OK => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into()),
    }
}

fn checksum(page: &[u8], offset: i64) -> [u8; SUM_BYTES] {
    let (header, rest) = page[..page.len() - SUM_BYTES].split_at(HEADER_BYTES);
    let mut header: [u8; HEADER_BYTES] = header.try_into().expect("it was split there");
    if offset == 0 {
        COUNTERS.iter().for_each(|at| header[*at..][..4].fill(0));
    }
    let mut sum = crc32fast::Hasher::new();
    for part in [&offset.to_le_bytes(), &header[..], rest] {
        sum.update(part);
    }
    sum.finalize().to_le_bytes()
}

/// The system's own layer, but for how it opens a file.
#[repr(C)]
struct Layer {
    changed: sqlite3_vfs,
    system: *mut sqlite3_vfs,
}

/// An open file's methods. They stand behind the system's own state of that file.
#[repr(C)]
struct Methods {
    changed: sqlite3_io_methods,
    system: sqlite3_io_methods,
}

fn register<const CHECKS: bool>(name: &'static CStr) -> &'static CStr {
    // SAFETY: SQLite has a default layer on every system, and neither layer is ever freed.
    unsafe {
        let system = ffi::sqlite3_vfs_find(ptr::null());
        let changed = sqlite3_vfs {
            szOsFile: (place_of_methods(system) + size_of::<Methods>()) as c_int,
            zName: name.as_ptr(),
            xOpen: Some(open::<CHECKS>),
            // The system's may be read only under SQLite's mutex.
            pNext: ptr::null_mut(),
            ..*system
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(Layer { changed, system })).cast(), 0);
    }
    name
}

unsafe fn place_of_methods(system: *const sqlite3_vfs) -> usize {
    // SAFETY: the caller gives a registered layer.
    (unsafe { (*system).szOsFile } as usize).next_multiple_of(align_of::<Methods>())
}

unsafe extern "C" fn open<const CHECKS: bool>(
    layer: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: `layer` came from `register`, and `file` has the room that was asked for there.
    unsafe {
        let system = (*layer.cast::<Layer>()).system;
        let code = (*system).xOpen.expect("it is required")(system, name, file, flags, granted);
        let is_journal = CHECKS && flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0;
        if code == ffi::SQLITE_OK && (is_journal || flags & ffi::SQLITE_OPEN_MAIN_DB != 0) {
            let methods = file.byte_add(place_of_methods(system)).cast::<Methods>();
            let system = *(*file).pMethods;
            let changed = match is_journal {
                true => sqlite3_io_methods {
                    xRead: Some(read_journal),
                    ..system
                },
                false => sqlite3_io_methods {
                    // Later versions can map the file into memory, past `read`.
                    iVersion: 1,
                    xRead: Some(read::<CHECKS>),
                    xWrite: Some(write),
                    xDeviceCharacteristics: Some(characteristics),
                    ..system
                },
            };
            methods.write(Methods { changed, system });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

unsafe fn system_methods(file: *mut sqlite3_file) -> sqlite3_io_methods {
    // SAFETY: the caller gives a file whose methods `open` has changed.
    unsafe { (*(*file).pMethods.cast::<Methods>()).system }
}

unsafe extern "C" fn read<const CHECKS: bool>(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite gives `length` bytes, which both of these outcomes fill.
    let (code, page) = unsafe {
        let read = system_methods(file).xRead.expect("it is required");
        let code = read(file, buffer, length, offset);
        let is_filled = matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ);
        if !is_filled || length < SMALLEST_PAGE {
            return code;
        }
        let page = slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize);
        (code, page)
    };
    if offset == 0 && page[WRITE_VERSION] == READ_ONLY {
        page[WRITE_VERSION] = ROLLBACK_JOURNAL;
    }
    match CHECKS && !page.ends_with(&checksum(page, offset)) {
        true => ffi::SQLITE_IOERR_DATA,
        false => code,
    }
}

/// A page that is played back gets a new checksum, which would hide what had become of it in the
/// journal. There it follows its number.
unsafe extern "C" fn read_journal(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let mut number = [0; 4];
    // SAFETY: SQLite gives `length` bytes, which a read that succeeds fills, and `number` has four.
    let page = unsafe {
        let read = system_methods(file).xRead.expect("it is required");
        let mut code = read(file, buffer, length, offset);
        if code == ffi::SQLITE_OK && length >= SMALLEST_PAGE {
            code = read(file, number.as_mut_ptr().cast(), 4, offset - 4);
        }
        if code != ffi::SQLITE_OK || length < SMALLEST_PAGE {
            return code;
        }
        slice::from_raw_parts(buffer.cast::<u8>(), length as usize)
    };
    let place = (i64::from(u32::from_be_bytes(number)) - 1) * i64::from(length);
    match page.ends_with(&checksum(page, place)) {
        true => ffi::SQLITE_OK,
        false => ffi::SQLITE_IOERR_DATA,
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite writes only whole pages, from its own heap, and leaves their reserved ends to
    // this layer. The checksum goes into its copy, so that a journal holds it too and any program
    // can play that back.
    let page = unsafe { slice::from_raw_parts_mut(buffer.cast_mut().cast(), length as usize) };
    let sum = checksum(page, offset);
    *page.last_chunk_mut().expect("it is a page") = sum;
    let is_marked = offset == 0 && page[USER_VERSION..][..4] >= CHECKED_SINCE.to_be_bytes()[..];
    let marked = is_marked.then(|| {
        let mut first = page.to_vec();
        first[WRITE_VERSION] = READ_ONLY;
        first
    });
    let bytes = marked.as_deref().unwrap_or(page).as_ptr().cast();
    // SAFETY: either page has `length` bytes.
    unsafe { system_methods(file).xWrite.expect("it is required")(file, bytes, length, offset) }
}

/// Keeps SQLite from reading a long row in parts of pages.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite gives a file that `open` has opened.
    unsafe {
        let of_system = system_methods(file).xDeviceCharacteristics;
        of_system.expect("it is required")(file) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
    }
}
