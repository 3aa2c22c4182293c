//! Freezing accounts, capping the supply and giving permits.

use std::collections::BTreeSet;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_api::pb::{BlockId, LedgerAtEnd, Rules};
use tally_protocol::{AccountId, Control, Directive, Entry, Hash};

use tally_timing::unix_ms;

use crate::{Operator, charters::KeyRecord, directives::ORDER_TIMEOUT};

/// A directive of 128 KiB.
const PERMITS_AT_ONCE: usize = 4096;
/// Controls are ordered under multiples of this. The serials just below one are then free for all
/// that is in force after it, and count on every earlier state of the ledger and on no later one.
const STRIDE: u64 = 1 << 20;
/// A later date is a mistake, and must not use up the serials.
const LATEST_DATE_MS: u64 = u64::MAX / STRIDE / 2;

pub fn accounts_in(bytes: &[u8]) -> impl Iterator<Item = AccountId> {
    bytes.as_chunks().0.iter().copied().map(AccountId)
}

/// What a control sets. Only the last one for each subject matters.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Account(AccountId),
    Supply,
    Permits,
}

fn subject(control: Control) -> Subject {
    match control {
        Control::Freeze(account) | Control::Unfreeze(account) => Subject::Account(account),
        Control::Ceiling(_) => Subject::Supply,
        Control::RequirePermits(_) => Subject::Permits,
    }
}

fn restricts(control: Control) -> bool {
    !InForce::default().holds(control)
}

/// The freezes and permits whose last control lifts them, and has a serial above `seen`. The ledger's
/// state cannot show them: an account that was unfrozen is like one that never was frozen.
fn lifted_after(mut seen: u64, kept: &LedgerAtEnd) -> BTreeSet<Subject> {
    let mut lifted = BTreeSet::new();
    for bytes in &kept.controls {
        if let Some(Directive::Control { serial, control }) = Entry::directive_in(bytes)
            && serial > seen
        {
            seen = serial;
            match restricts(control) {
                true => lifted.remove(&subject(control)),
                false => lifted.insert(subject(control)),
            };
        }
    }
    lifted.remove(&Subject::Supply);
    lifted
}

/// The ledger's controls after the one numbered `serial`.
#[derive(Default)]
struct InForce {
    serial: u64,
    frozen: BTreeSet<AccountId>,
    ceiling: Option<u64>,
    requires_permits: bool,
}

impl From<&Rules> for InForce {
    fn from(rules: &Rules) -> Self {
        Self {
            serial: rules.serial,
            frozen: accounts_in(&rules.frozen).collect(),
            ceiling: rules.ceiling,
            requires_permits: rules.requires_permits,
        }
    }
}

impl InForce {
    fn setting(&self, subject: &Subject) -> Control {
        match *subject {
            Subject::Account(it) if self.frozen.contains(&it) => Control::Freeze(it),
            Subject::Account(it) => Control::Unfreeze(it),
            Subject::Supply => Control::Ceiling(self.ceiling),
            Subject::Permits => Control::RequirePermits(self.requires_permits),
        }
    }

    fn holds(&self, control: Control) -> bool {
        self.setting(&subject(control)) == control
    }

    /// Those that differ from a new network's.
    fn subjects(&self) -> impl Iterator<Item = Subject> {
        let accounts = self.frozen.iter().copied().map(Subject::Account);
        (accounts.chain(self.ceiling.map(|_| Subject::Supply)))
            .chain(self.requires_permits.then_some(Subject::Permits))
    }
}

/// The newest controls that the operator's folder has seen in force.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ControlRecord {
    /// By rising serial, and none above `seen_control`. Ordering them all brings an earlier state of
    /// the ledger up to the one seen, and leaves a later one alone.
    controls: Vec<(u64, Control)>,
    /// The ledger's serial in that state.
    #[serde(skip_serializing_if = "Option::is_none")]
    seen_control: Option<u64>,
    /// The height and hash of the first block that was seen in that state.
    #[serde(skip_serializing_if = "Option::is_none")]
    seen_in: Option<(u64, Hash)>,
    /// The highest that has been signed, whether or not it reached the ledger.
    signed_control: u64,
}

impl ControlRecord {
    /// What a resume orders, by rising serial.
    ///
    /// If the block `seen_in` is lost, another copy of the folder may since have given a later
    /// serial to a ledger that never had these controls. So those that restrict also get the newest,
    /// but for a ceiling that would raise the one that the `diverged` ledger has by then, and for
    /// what that ledger's blocks show to have been lifted since.
    fn after_loss(&mut self, diverged: Option<LedgerAtEnd>, now_ms: u64) -> Vec<(u64, Control)> {
        let mut all = self.controls.clone();
        if let Some(kept) = diverged {
            let later = kept.ceiling.filter(|_| kept.serial > self.seen_serial());
            let raises = |it| matches!(it, Control::Ceiling(own) if later.is_some() && own > later);
            let lifted = lifted_after(self.seen_serial(), &kept);
            let restrictions = self
                .controls
                .iter()
                .map(|it| it.1)
                .filter(|it| restricts(*it) && !raises(*it) && !lifted.contains(&subject(*it)));
            let restrictions: Vec<_> = restrictions.collect();
            let last = self.draw_serial(0, now_ms);
            all.extend((last + 1 - restrictions.len() as u64..).zip(restrictions));
        }
        all
    }

    /// The serial that it has seen, if it has a freeze or permits to impose.
    pub fn seen_if_it_may_be_lifted(&self) -> Option<u64> {
        let may_be = |it: &(u64, Control)| restricts(it.1) && subject(it.1) != Subject::Supply;
        self.controls.iter().any(may_be).then(|| self.seen_serial())
    }

    /// No date and no count of controls comes near the last quarter of the serials.
    pub fn is_sound(&self) -> bool {
        self.signed_control.max(self.seen_serial()) < u64::MAX / 4 * 3
    }

    pub fn seen_serial(&self) -> u64 {
        let last = self.controls.last().map_or(0, |it| it.0);
        self.seen_control.unwrap_or(last)
    }

    /// Gives a serial that overrules every control so far, also one that is still on its way. The
    /// date puts it above those that other copies of the folder have seen in lost blocks.
    fn draw_serial(&mut self, in_force: u64, now_ms: u64) -> u64 {
        let highest = (self.signed_control.max(self.seen_serial()))
            .max(in_force)
            .max(now_ms.min(LATEST_DATE_MS) * STRIDE);
        self.signed_control = (highest + 1).next_multiple_of(STRIDE);
        self.signed_control
    }

    /// Takes up whatever `rules` show and the record lacks, unless they are older than it.
    pub fn observe(&mut self, rules: &Rules) {
        let in_force = InForce::from(rules);
        if in_force.serial < self.seen_serial() {
            return;
        }
        let mut lacking: BTreeSet<_> = in_force.subjects().collect();
        // An earlier release leaves no room. What it recorded stays, and the rest fills its gaps.
        let has_room = in_force.serial.is_multiple_of(STRIDE);
        for &(_, control) in &self.controls {
            // What lifts a restriction keeps its serial, or it would pass a later one that is unseen.
            match (!has_room || !restricts(control)) && in_force.holds(control) {
                true => lacking.remove(&subject(control)),
                false => lacking.insert(subject(control)),
            };
        }
        self.controls.retain(|it| !lacking.contains(&subject(it.1)));
        self.seen_control = Some(in_force.serial);
        self.add(lacking.iter().map(|it| in_force.setting(it)));
    }

    /// Covers the subject of a confirmed control. A backup may hold a restriction of it that no
    /// read has shown.
    fn cover(&mut self, control: Control) {
        let is_about = |it: &mut (u64, Control)| subject(it.1) == subject(control);
        let recorded = self.controls.extract_if(.., is_about).last();
        let lifted = InForce::default().setting(&subject(control));
        self.add([recorded.map_or(lifted, |it| it.1)]);
    }

    fn add(&mut self, settings: impl IntoIterator<Item = Control>) {
        let used: BTreeSet<_> = self.controls.iter().map(|it| it.0).collect();
        let free = (1..=self.seen_serial())
            .rev()
            .filter(|it| !used.contains(it));
        self.controls.extend(free.zip(settings));
        self.controls.sort_by_key(|it| it.0);
    }
}

impl Operator {
    pub(crate) async fn record_controls(&self, rules: &Rules) -> Result<()> {
        let seen = self.key_record(|record| record.controls.clone())?;
        let is_new = |seen: &ControlRecord| match seen.seen_in {
            Some(_) => rules.serial > seen.seen_serial(),
            None => rules.serial >= seen.seen_serial().max(1),
        };
        let block = match is_new(&seen) {
            true => Some((rules.height, self.block_hash(rules.height).await?)),
            false => None,
        };
        self.key_record(|KeyRecord { controls, .. }| {
            if is_new(controls) {
                controls.seen_in = block;
            }
            controls.observe(rules);
        })
    }

    /// Of the block in which this folder saw its newest controls.
    pub(crate) fn height_of_controls(&self) -> Result<Option<u64>> {
        self.key_record(|record| record.controls.seen_in.map(|it| it.0))
    }

    /// `kept` has the blocks at [`Self::height_of_controls`] that the new chain will have.
    pub(crate) fn keeps_block_of_controls<'a>(
        &self,
        mut kept: impl Iterator<Item = &'a BlockId>,
    ) -> Result<bool> {
        self.key_record(|KeyRecord { controls, .. }| match controls.seen_in {
            Some((_, hash)) => kept.any(|it| *it.hash == hash.0),
            // 71001ba recorded no block.
            None => controls.controls.is_empty(),
        })
    }

    /// `diverged` is of the ledger that is kept, if that lacks the block.
    pub(crate) fn controls_after_loss(
        &self,
        diverged: Option<LedgerAtEnd>,
    ) -> Result<Vec<Directive>> {
        let controls = self.key_record(|record| record.controls.after_loss(diverged, unix_ms()))?;
        let directive = |(serial, control)| Directive::Control { serial, control };
        Ok(controls.into_iter().map(directive).collect())
    }

    /// Returns a height at which it holds. It is ordered even if it seems to hold already, since the
    /// replica that says so may be behind.
    pub async fn control(&self, control: Control) -> Result<u64> {
        self.check_upgraded(&[]).await?;
        let (signed, height) = (Mutex::new(None), Mutex::new(0));
        let needed = async || {
            let rules = self.read_rules(&[]).await?;
            let mut signed = signed.lock();
            let serial = match *signed {
                Some(serial) if rules.serial < serial => serial,
                Some(_) if InForce::from(&rules).holds(control) => {
                    self.key_record(|record| record.controls.cover(control))?;
                    *height.lock() = rules.height;
                    return Ok(None);
                }
                // The ledger ignores a control that a higher serial has overtaken.
                _ => {
                    self.key_record(|record| record.controls.draw_serial(rules.serial, unix_ms()))?
                }
            };
            *signed = Some(serial);
            Ok(Some(Directive::Control { serial, control }))
        };
        self.order("control", ORDER_TIMEOUT, needed).await?;
        Ok(height.into_inner())
    }

    /// Returns once each of `accounts` is open or may open.
    pub async fn permit(&self, accounts: &[AccountId]) -> Result<()> {
        self.check_upgraded(&[]).await?;
        for some in accounts.chunks(PERMITS_AT_ONCE) {
            let needed = async || {
                let lacking: Vec<_> =
                    accounts_in(&self.read_rules(some).await?.without_permit).collect();
                Ok((!lacking.is_empty()).then_some(Directive::Permit(lacking)))
            };
            self.order("permit", ORDER_TIMEOUT, needed).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tally_protocol::Controls;

    use super::*;

    fn rules_of(ledger: &Controls) -> Rules {
        Rules {
            serial: ledger.serial,
            ceiling: ledger.ceiling,
            requires_permits: ledger.requires_permits,
            frozen: ledger.frozen.iter().flat_map(|it| it.0).collect(),
            ..Rules::default()
        }
    }

    fn resumed(mut ledger: Controls, record: &ControlRecord) -> Rules {
        (record.controls.iter()).for_each(|&(serial, control)| ledger.obey(serial, control));
        Rules {
            serial: 0,
            ..rules_of(&ledger)
        }
    }

    fn any_control() -> impl Strategy<Value = Control> {
        let account = || (0..3u8).prop_map(|it| AccountId([it; 32]));
        prop_oneof![
            account().prop_map(Control::Freeze),
            account().prop_map(Control::Unfreeze),
            proptest::option::of(0..3u64).prop_map(Control::Ceiling),
            any::<bool>().prop_map(Control::RequirePermits),
        ]
    }

    proptest! {
        /// Commands overlap, so they draw their serials, reach the ledger and confirm in any order.
        #[test]
        fn the_record_brings_every_backup_up_to_the_confirmed_controls(
            controls in prop::collection::vec(any_control(), 1..8),
            turns in prop::collection::vec((any::<prop::sample::Index>(), 0..3usize), 0..80),
        ) {
            let (mut record, mut states) = (ControlRecord::default(), vec![Controls::default()]);
            // Each control, its serial once drawn, and whether that has been sent.
            let mut commands: Vec<_> = controls.into_iter().map(|it| (it, None, false)).collect();
            // The random turns come first, and then each command runs to its end.
            let mut turns = turns.into_iter();
            while !commands.is_empty() {
                let turn = turns.next().map(|(it, lag)| (it.index(commands.len()), lag));
                let (at, lag) = turn.unwrap_or_default();
                let rules = rules_of(&states[states.len().saturating_sub(1 + lag)]);
                record.observe(&rules);
                match commands[at] {
                    (control, Some(serial), false) => {
                        let mut ledger = states.last().unwrap().clone();
                        ledger.obey(serial, control);
                        states.push(ledger);
                        commands[at].2 = true;
                    }
                    (_, Some(serial), _) if rules.serial < serial => {}
                    (control, Some(_), _) if InForce::from(&rules).holds(control) => {
                        record.cover(control);
                        commands.remove(at);
                    }
                    (control, ..) => commands[at] = (control, Some(record.draw_serial(rules.serial, 0)), false),
                }
            }
            let newest = resumed(states.last().unwrap().clone(), &ControlRecord::default());
            for backup in states {
                prop_assert_eq!(&resumed(backup, &record), &newest);
            }
        }
    }

    /// Orders a control as a command does, at that date.
    fn order(control: Control, ledger: &mut Controls, record: &mut ControlRecord, now_ms: u64) {
        ledger.obey(record.draw_serial(ledger.serial, now_ms), control);
        record.observe(&rules_of(ledger));
        record.cover(control);
    }

    fn diverged(kept: &Controls) -> Option<LedgerAtEnd> {
        Some(LedgerAtEnd {
            serial: kept.serial,
            ceiling: kept.ceiling,
            ..LedgerAtEnd::default()
        })
    }

    /// One folder orders `lost`, another then orders `later` after a rollback, and the first resumes.
    fn after_conflict(lost: Control, later: Control) -> Controls {
        let (mut kept, mut first) = <(Controls, ControlRecord)>::default();
        order(lost, &mut Controls::default(), &mut first, 100);
        order(later, &mut kept, &mut ControlRecord::default(), 200);
        for (serial, control) in first.after_loss(diverged(&kept), 300) {
            kept.obey(serial, control);
        }
        kept
    }

    #[test]
    fn the_lower_of_two_histories_ceilings_holds() {
        for (lost, later) in [(5, Some(9)), (9, Some(5)), (5, None)] {
            let kept = after_conflict(Control::Ceiling(Some(lost)), Control::Ceiling(later));
            assert_eq!(kept.ceiling, Some(5));
        }
    }

    /// A known issue, last-1: the replicas' search has not reached that block.
    #[test]
    #[should_panic(expected = "the later unfreeze is undone")]
    fn a_lost_freeze_yields_to_a_later_unfreeze_however_far_back_that_is() {
        let ada = AccountId([1; 32]);
        let kept = after_conflict(Control::Freeze(ada), Control::Unfreeze(ada));
        assert!(kept.frozen.is_empty(), "the later unfreeze is undone");
    }

    #[test]
    fn a_confirmed_unfreeze_lifts_a_freeze_that_no_read_showed() {
        let (ada, mut record) = (AccountId([1; 32]), ControlRecord::default());
        let mut ledger = Controls::default();
        order(
            Control::Freeze(ada),
            &mut ledger,
            &mut ControlRecord::default(),
            1,
        );
        let backup = ledger.clone();
        order(Control::Unfreeze(ada), &mut ledger, &mut record, 2);
        assert!(resumed(backup, &record).frozen.is_empty());
    }

    #[test]
    fn a_resume_keeps_the_freezes_of_two_folders_that_saw_different_histories() {
        let [ada, bob] = [1, 2].map(|it| AccountId([it; 32]));
        let (mut lost, mut first) = <(Controls, ControlRecord)>::default();
        for control in [
            Control::Freeze(ada),
            Control::Freeze(bob),
            Control::Unfreeze(bob),
        ] {
            order(control, &mut lost, &mut first, 100);
        }
        let (mut kept, mut second) = <(Controls, ControlRecord)>::default();
        order(Control::Freeze(bob), &mut kept, &mut second, 200);
        for (serial, control) in first.after_loss(diverged(&kept), 300) {
            kept.obey(serial, control);
        }
        assert_eq!(kept.frozen, [ada, bob].into());
    }

    #[test]
    fn an_old_unfreeze_never_overtakes_a_freeze_that_its_folder_has_not_seen() {
        let [ada, bob] = [1, 2].map(|it| AccountId([it; 32]));
        let (mut ledger, mut first) = <(Controls, ControlRecord)>::default();
        order(Control::Freeze(ada), &mut ledger, &mut first, 100);
        order(Control::Unfreeze(ada), &mut ledger, &mut first, 101);
        let mut later_backup = ledger.clone();
        order(
            Control::Freeze(ada),
            &mut later_backup,
            &mut ControlRecord::default(),
            200,
        );
        order(Control::Freeze(bob), &mut ledger, &mut first, 300);
        for (serial, control) in first.after_loss(diverged(&later_backup), 400) {
            later_backup.obey(serial, control);
        }
        assert_eq!(later_backup.frozen, [ada, bob].into());
    }

    /// The states that a ledger passes through under 71001ba, whose serials have no gaps.
    fn states_after(controls: &[Control]) -> Vec<Controls> {
        let mut states = vec![Controls::default()];
        for (serial, control) in (1..).zip(controls) {
            let mut next = states.last().unwrap().clone();
            next.obey(serial, *control);
            states.push(next);
        }
        states
    }

    #[test]
    fn a_record_that_dropped_controls_is_mended_by_the_next_control() {
        let [ada, bob] = [1, 2].map(|it| AccountId([it; 32]));
        let stored = format!(r#"{{"controls": [[1, {{"freeze": "{ada}"}}]]}}"#);
        let mut record: ControlRecord = serde_json::from_str(&stored).unwrap();
        let backups = states_after(&[
            Control::Freeze(ada),
            Control::Freeze(bob),
            Control::Unfreeze(ada),
            Control::Ceiling(Some(7)),
        ]);
        let mut ledger = backups[4].clone();
        let newest = resumed(ledger.clone(), &ControlRecord::default());
        record.observe(&rules_of(&ledger));
        record.observe(&rules_of(&backups[1]));
        assert_eq!(resumed(backups[1].clone(), &record), newest);

        ledger.obey(record.draw_serial(ledger.serial, 0), Control::Freeze(bob));
        record.observe(&rules_of(&ledger));
        for backup in backups {
            assert_eq!(resumed(backup, &record), newest);
        }
    }

    proptest! {
        #[test]
        fn a_folder_that_has_only_looked_overrules_no_later_control(
            controls in prop::collection::vec(any_control(), 1..12),
            looks in prop::collection::btree_set(0..12usize, 1..4),
        ) {
            let (states, mut record) = (states_after(&controls), ControlRecord::default());
            for state in looks.iter().filter_map(|it| states.get(*it)) {
                record.observe(&rules_of(state));
            }
            for later in &states[record.seen_serial() as usize..] {
                let untouched = resumed(later.clone(), &ControlRecord::default());
                prop_assert_eq!(resumed(later.clone(), &record), untouched);
            }
        }
    }
}
