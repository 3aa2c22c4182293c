//! The files in which releases up to 0.4.0 kept what a [`Record`] does. The first save replaces them.

use std::{fs, path::Path};

use anyhow::Result;
use prost::Message;
use tally_api::pb::Loss;
use tally_files::{is_there, read_unless_damaged, sync_folder};
use tally_node::files;
use tally_recovery::{Origin, Record, Stage};

use super::data::{self, REPLACED};

const CHAIN: &str = "chain";
const LOSS: &str = "loss";
const CATCHING_UP: &str = "catching-up";
const RESTORED: &str = "restored";
/// In the order of their removal. Those that a kill leaves never show the disk as better than it is.
const ALL: [&str; 4] = [CHAIN, LOSS, CATCHING_UP, RESTORED];
/// [`REPLACED`], while it was being filled.
const REPLACING: &str = "replacing";
/// Before a [`Loss`] that has a checksum.
const LOSS_TAG: &[u8] = &[7];

/// `None` if the folder has none of them.
pub fn read(data: &Path) -> Result<Option<Record>> {
    let has = |name| is_there(&data.join(name));
    let read = |name| read_unless_damaged(&data.join(name)).map(Option::unwrap_or_default);
    let label = read(CHAIN)?;
    let label = files::checked(&label).and_then(|it| it.try_into().ok());
    let origin = match (has(RESTORED)?, has(CATCHING_UP)?) {
        (true, _) => Origin::Lost,
        (_, true) => Origin::CatchingUp,
        _ if label.is_some() || has(LOSS)? => Origin::Kept,
        _ => return Ok(None),
    };
    let (chain, loss) = (label.map_or(0, u64::from_le_bytes), read(LOSS)?);
    let checked = files::checked(&loss).and_then(|it| it.strip_prefix(LOSS_TAG));
    let loss = Loss::decode(checked.unwrap_or(&loss)).unwrap_or_default();
    let stage = match has(LOSS)? {
        false => Stage::Member,
        true if loss.members == 0 => Stage::Diverged,
        true if loss.time_ms <= chain => Stage::Recording((&loss).into()),
        true if loss.is_undecided => Stage::Stopped { at: loss.time_ms },
        true => Stage::Decided((&loss).into()),
    };
    Ok(Some(Record {
        chain,
        origin,
        stage,
        ..Record::default()
    }))
}

pub fn remove(data: &Path) -> Result<()> {
    for path in ALL.map(|name| data.join(name)) {
        if is_there(&path)? {
            fs::remove_file(path)?;
            sync_folder(data)?;
        }
    }
    Ok(())
}

/// For a replica that was killed while it set its data aside.
pub fn carry_over_replacing(data: &Path) -> Result<()> {
    if !is_there(&data.join(REPLACING))? {
        return Ok(());
    }
    let mut record = data::read_record(data)?.unwrap_or_default();
    if let Stage::Decided(decision) = record.stage {
        record.stage = Stage::Replacing(decision);
        data::save(data, &record)?;
    }
    data::drop_replaced(data)?;
    Ok(fs::rename(data.join(REPLACING), data.join(REPLACED))?)
}

#[cfg(test)]
mod tests {
    use tally_files::RECOVERY;

    use super::*;

    fn loss(time_ms: u64, members: u32, is_undecided: bool) -> Loss {
        Loss {
            time_ms,
            members,
            is_undecided,
            revoked: vec![7; 32].into(),
            ..Loss::default()
        }
    }

    fn folder_on_chain_5(marker: &str, loss: &Loss) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let note = [LOSS_TAG, &loss.encode_to_vec()].concat();
        for (name, bytes) in [(marker, note), (CHAIN, 5u64.to_le_bytes().into())] {
            fs::write(dir.path().join(name), files::with_checksum(bytes)).unwrap();
        }
        dir
    }

    #[test]
    fn every_state_of_the_markers_becomes_one_record() {
        let [recording, decided] = [5, 9].map(|time_ms| loss(time_ms, 7, false));
        for (marker, loss, origin, stage) in [
            (CHAIN, &decided, Origin::Kept, Stage::Member),
            (RESTORED, &decided, Origin::Lost, Stage::Member),
            (CATCHING_UP, &decided, Origin::CatchingUp, Stage::Member),
            (LOSS, &loss(6, 0, false), Origin::Kept, Stage::Diverged),
            (
                LOSS,
                &loss(8, 7, true),
                Origin::Kept,
                Stage::Stopped { at: 8 },
            ),
            (
                LOSS,
                &decided,
                Origin::Kept,
                Stage::Decided((&decided).into()),
            ),
            (
                LOSS,
                &recording,
                Origin::Kept,
                Stage::Recording((&recording).into()),
            ),
        ] {
            let dir = folder_on_chain_5(marker, loss);
            let record = data::read_record(dir.path()).unwrap().unwrap();
            assert_eq!(
                (record.chain, record.origin, &record.stage),
                (5, origin, &stage)
            );
            data::save(dir.path(), &record).unwrap();
            assert_eq!(dir.path().read_dir().unwrap().count(), 1);
            assert_eq!(data::read_record(dir.path()).unwrap(), Some(record));
        }
    }

    #[test]
    fn data_that_was_half_set_aside_is_set_aside_wholly() {
        let decided = loss(9, 7, false);
        let dir = folder_on_chain_5(LOSS, &decided);
        for name in ["replacing/archive", "ledger", "replaced/older"] {
            fs::create_dir_all(dir.path().join(name)).unwrap();
        }
        data::finish_replacing(dir.path()).unwrap();
        let has =
            ["archive", "ledger", "older"].map(|it| dir.path().join(REPLACED).join(it).exists());
        assert_eq!(has, [true, true, false]);
        let record = data::read_record(dir.path()).unwrap().unwrap();
        assert_eq!(
            (record.origin, record.stage),
            (Origin::Lost, Stage::Decided((&decided).into()))
        );
    }

    #[test]
    fn any_damage_to_the_record_makes_the_disk_a_lost_one() {
        let dir = folder_on_chain_5(LOSS, &loss(5, 7, false));
        let whole = read(dir.path()).unwrap().unwrap().encode();
        remove(dir.path()).unwrap();
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped, &whole[..bit / 8]] {
                fs::write(dir.path().join(RECOVERY), damaged).unwrap();
                assert_eq!(
                    data::read_record(dir.path()).unwrap(),
                    Some(Record::default())
                );
            }
        }
    }
}
