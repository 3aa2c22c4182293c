//! A program of its own, since the limit on open files is the whole process's.

#[allow(dead_code)]
#[path = "archive/model.rs"]
mod model;

use model::{Chain, ON_DISK, tag};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tally_archive::{Archive, ReadError};
use tally_files::Bodies;

fn with_open_files<T>(most: u64, work: impl FnOnce() -> T) -> T {
    let before = getrlimit(Resource::Nofile);
    let current = Some(most);
    setrlimit(Resource::Nofile, Rlimit { current, ..before }).unwrap();
    let result = work();
    setrlimit(Resource::Nofile, before).unwrap();
    result
}

#[test]
fn running_out_of_descriptors_is_not_damage_and_deletes_nothing() {
    let (dir, chain) = (tempfile::tempdir().unwrap(), Chain::new(16, [10; 6]));
    let archive = chain.open(dir.path(), ON_DISK);
    for height in 1..chain.end() {
        chain.append(dir.path(), &archive, height..height + 1);
        archive.sync().unwrap();
    }
    drop(archive);

    for most in 0..40 {
        let bodies = Bodies::open(&dir.path().join("bodies")).unwrap();
        let (path, genesis) = (dir.path().join("archive"), &chain.network.genesis);
        with_open_files(most, || {
            let Ok(archive) = Archive::open(&path, bodies, genesis, ON_DISK) else {
                return;
            };
            let compared = chain.compare(&archive);
            assert!(!matches!(compared, Err(ReadError::NotHereYet { .. })));
            assert_eq!(archive.latest_damage(), None);
        });
        let archive = chain.open(dir.path(), ON_DISK);
        assert_eq!(archive.gaps(chain.end()), []);
        let found = archive.find_notes(tag(0), 0..chain.next_position(), usize::MAX);
        assert_eq!(found.unwrap(), chain.mailbox(tag(0)));
    }
}
