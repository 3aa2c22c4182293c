use std::{fs, num::NonZeroUsize, path::PathBuf};

use tally_backup::{Store, check, restore, save, warm_up};
use tally_cluster::{Layout, NetworkSpec, Shape, init};
use tally_node::NodeFolder;
use tempfile::TempDir;

const KEEP_TWO: NonZeroUsize = NonZeroUsize::new(2).unwrap();

struct Site(TempDir);

impl Site {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let nodes = Shape::default()
            .peers()
            .map(|peer| (peer.role, "localhost"));
        let spec = NetworkSpec {
            work_rounds: Some(1),
            ..NetworkSpec::default()
        };
        init(dir.path(), Layout::on_hosts(nodes, 7400).unwrap(), spec).unwrap();
        let site = Self(dir);
        fs::create_dir_all(site.file(0, "log/empty")).unwrap();
        site
    }

    fn replica(&self, index: u32) -> PathBuf {
        self.0.path().join(format!("replica-{index}"))
    }

    fn file(&self, index: u32, name: &str) -> PathBuf {
        self.replica(index).join("data").join(name)
    }

    fn store(&self) -> Store {
        Store::create(&self.0.path().join("store")).unwrap()
    }

    fn chunks(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.0.path().join("store/chunks")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    fn save_with(&self, store: &Store, contents: &[u8]) -> u64 {
        fs::write(self.file(0, "log/a"), contents).unwrap();
        save(&self.replica(0), store, KEEP_TWO).unwrap().1.new_bytes
    }
}

#[test]
fn a_growing_file_costs_only_its_tail_and_each_backup_restores_as_it_was() {
    let site = Site::new();
    let store = site.store();
    let contents: Vec<u8> = (0..(16 << 20) + 500).map(|i| (i % 251) as u8).collect();
    let first = &contents[..(16 << 20) + 100];
    assert_eq!(site.save_with(&store, first), first.len() as u64);
    assert_eq!(site.save_with(&store, &contents), 500);

    for (number, expected) in [(1, first), (2, &contents)] {
        restore(&store, number, &site.replica(number as u32)).unwrap();
        assert!(fs::read(site.file(number as u32, "log/a")).unwrap() == expected);
        assert!(site.file(number as u32, "log/empty").is_dir());
    }
}

#[test]
fn only_the_newest_backups_and_their_chunks_are_kept() {
    let site = Site::new();
    let store = site.store();
    for contents in [b"one", b"two", b"six"] {
        site.save_with(&store, contents);
    }
    assert_eq!(
        (store.numbers().unwrap(), site.chunks().len()),
        (vec![2, 3], 2)
    );
    restore(&store, 3, &site.replica(1)).unwrap();
    assert_eq!(fs::read(site.file(1, "log/a")).unwrap(), b"six");
}

#[test]
fn a_damaged_backup_restores_nothing() {
    let site = Site::new();
    let store = site.store();
    site.save_with(&store, b"blocks");
    fs::write(&site.chunks()[0], b"clocks").unwrap();
    assert!(
        check(&store, 1)
            .unwrap_err()
            .to_string()
            .contains("damaged")
    );
    assert!(format!("{:#}", restore(&store, 1, &site.replica(1)).unwrap_err()).contains("damaged"));
    assert_eq!(fs::read_dir(site.file(1, "")).unwrap().count(), 0);

    fs::remove_file(&site.chunks()[0]).unwrap();
    save(&site.replica(0), &store, KEEP_TWO).unwrap();
    restore(&store, 1, &site.replica(1)).unwrap();
}

#[test]
fn a_running_replica_can_only_warm_a_store_up() {
    let site = Site::new();
    let store = site.store();
    fs::write(site.file(0, "log/a"), b"blocks").unwrap();
    let running = NodeFolder::open(site.replica(0)).unwrap();
    let error = save(&site.replica(0), &store, KEEP_TWO).unwrap_err();
    assert!(error.to_string().contains("stop the replica"), "{error}");
    assert_eq!(warm_up(&site.replica(0), &store).unwrap().new_bytes, 6);
    assert!(store.newest().is_err());
    drop(running);
    assert_eq!(
        save(&site.replica(0), &store, KEEP_TWO)
            .unwrap()
            .1
            .new_bytes,
        0
    );
}

#[test]
fn a_restore_never_overwrites_data_or_crosses_networks() {
    let (site, other) = (Site::new(), Site::new());
    let store = site.store();
    site.save_with(&store, b"blocks");
    assert!(
        restore(&store, 1, &site.replica(0))
            .unwrap_err()
            .to_string()
            .contains("not empty")
    );
    let error = restore(&store, 1, &other.replica(1)).unwrap_err();
    assert!(error.to_string().contains("another network"), "{error}");
    let error = save(&other.replica(0), &store, KEEP_TWO).unwrap_err();
    assert!(error.to_string().contains("another network"), "{error}");
}
