//! Gives SQLite the browser's files.
//!
//! It takes no locks. One thread has every connection, and none is used during another's write. Each
//! still finds another's commits, since SQLite compares the file's count of changes before it reads.

#![expect(unsafe_code, reason = "rusqlite does not wrap SQLite's file layer")]

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    io::{self, ErrorKind},
    mem,
    path::Path,
    ptr, slice,
};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::{File, FileExt, browser};

#[repr(C)]
struct Opened {
    base: sqlite3_file,
    file: File,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(lock),
    xCheckReservedLock: Some(is_reserved),
    xFileControl: Some(control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(characteristics),
    // SAFETY: the rest are optional functions, for which zero is `None`.
    ..unsafe { mem::zeroed() }
};

/// It becomes the default, and takes randomness and the date from the one before.
pub(super) fn register() {
    // SAFETY: SQLite has a default layer, and ours is never freed.
    unsafe {
        let layer = sqlite3_vfs {
            szOsFile: size_of::<Opened>() as c_int,
            zName: c"tally-browser".as_ptr(),
            pNext: ptr::null_mut(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_name),
            ..*ffi::sqlite3_vfs_find(ptr::null())
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(layer)), 1);
    }
}

fn code(done: io::Result<()>, failure: c_int) -> c_int {
    match done {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) if error.kind() == ErrorKind::StorageFull => ffi::SQLITE_FULL,
        Err(_) => failure,
    }
}

unsafe fn path<'a>(name: *const c_char) -> &'a Path {
    // SAFETY: the caller gives a string that outlives the call.
    Path::new(unsafe { CStr::from_ptr(name) }.to_str().unwrap_or_default())
}

unsafe fn file<'a>(opened: *mut sqlite3_file) -> &'a File {
    // SAFETY: the caller gives what `open` has filled.
    unsafe { &(*opened.cast::<Opened>()).file }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    opened: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives a name or null, the room that `register` asked for, and an `int` or null.
    unsafe {
        (*opened).pMethods = ptr::null();
        // This build of SQLite keeps its temporary files, which have no name, in memory.
        let file = match (name.is_null(), flags & ffi::SQLITE_OPEN_CREATE) {
            (true, _) => Err(ErrorKind::Unsupported.into()),
            (false, 0) => File::open(path(name)),
            (false, _) => browser::open_or_create(path(name)),
        };
        granted.as_mut().into_iter().for_each(|it| *it = flags);
        let base = sqlite3_file { pMethods: &METHODS };
        let filled = file.map(|file| opened.cast::<Opened>().write(Opened { base, file }));
        code(filled, ffi::SQLITE_CANTOPEN)
    }
}

unsafe extern "C" fn delete(_: *mut sqlite3_vfs, name: *const c_char, _: c_int) -> c_int {
    // SAFETY: SQLite gives a name.
    match browser::remove_file(unsafe { path(name) }) {
        Err(error) if error.kind() == ErrorKind::NotFound => ffi::SQLITE_IOERR_DELETE_NOENT,
        removed => code(removed, ffi::SQLITE_IOERR_DELETE),
    }
}

/// As on Unix, an empty file counts as none, so a journal that was truncated is not opened.
unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    _: c_int,
    is_there: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives a name and an `int`.
    let (name, is_there) = unsafe { (path(name), &mut *is_there) };
    let length = match browser::length_at(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        length => length,
    };
    let told = length.map(|it| *is_there = (it > 0).into());
    code(told, ffi::SQLITE_IOERR_ACCESS)
}

unsafe extern "C" fn full_name(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    full: *mut c_char,
) -> c_int {
    // SAFETY: SQLite gives a name, and `room` bytes at `full`.
    unsafe {
        let length = CStr::from_ptr(name).count_bytes() + 1;
        if length > room as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        ptr::copy(name, full, length);
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close(opened: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite closes once what `open` has filled.
    unsafe { opened.cast::<Opened>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(
    opened: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives an open file and `length` bytes.
    let (file, bytes) = unsafe {
        buffer.write_bytes(0, length as usize);
        let bytes = slice::from_raw_parts_mut(buffer.cast(), length as usize);
        (file(opened), bytes)
    };
    match file.read_exact_at(bytes, at as u64) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => ffi::SQLITE_IOERR_SHORT_READ,
        read => code(read, ffi::SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(
    opened: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives an open file and `length` bytes.
    let written = unsafe {
        let bytes = slice::from_raw_parts(buffer.cast(), length as usize);
        file(opened).write_all_at(bytes, at as u64)
    };
    code(written, ffi::SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(opened: *mut sqlite3_file, length: i64) -> c_int {
    // SAFETY: SQLite gives an open file.
    let done = unsafe { file(opened) }.set_len(length as u64);
    code(done, ffi::SQLITE_IOERR_TRUNCATE)
}

unsafe extern "C" fn sync(opened: *mut sqlite3_file, _: c_int) -> c_int {
    // SAFETY: SQLite gives an open file.
    code(unsafe { file(opened) }.sync_all(), ffi::SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn size(opened: *mut sqlite3_file, length: *mut i64) -> c_int {
    // SAFETY: SQLite gives an open file and a number.
    let told = unsafe { browser::length(file(opened)).map(|it| *length = it as i64) };
    code(told, ffi::SQLITE_IOERR_FSTAT)
}

extern "C" fn lock(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn is_reserved(_: *mut sqlite3_file, is_reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite gives an `int`.
    unsafe { *is_reserved = 0 };
    ffi::SQLITE_OK
}

extern "C" fn control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    4096
}

/// What SQLite assumes of Unix's files too.
extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
