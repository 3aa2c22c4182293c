//! Freezing accounts, capping the supply and giving permits.

use std::collections::BTreeSet;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_api::pb::Rules;
use tally_protocol::{AccountId, Control, Directive};

use crate::{Operator, directives::ORDER_TIMEOUT};

/// A directive of 128 KiB.
const PERMITS_AT_ONCE: usize = 4096;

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

/// The ledger's controls after the one numbered `serial`.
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
    /// By rising serial. No serial is below the one under which its control first counted, so
    /// ordering them all brings any earlier state of the ledger up to the one seen.
    controls: Vec<(u64, Control)>,
    /// The ledger's serial in that state.
    #[serde(skip_serializing_if = "Option::is_none")]
    seen_control: Option<u64>,
    /// The highest that has been signed, whether or not it reached the ledger.
    signed_control: u64,
}

impl ControlRecord {
    pub fn directives(&self) -> impl Iterator<Item = Directive> {
        (self.controls.iter()).map(|&(serial, control)| Directive::Control { serial, control })
    }

    fn last_serial(&self) -> u64 {
        self.controls.last().map_or(0, |it| it.0)
    }

    /// Gives a serial that overrules every control so far, also one that is still on its way.
    fn draw_serial(&mut self, rules: &Rules) -> u64 {
        let known = self.last_serial().max(self.seen_control.unwrap_or(0));
        self.signed_control = self.signed_control.max(known).max(rules.serial) + 1;
        self.signed_control
    }

    /// Takes up whatever `rules` show and the record lacks, unless they are older than it.
    /// `ordered` is recorded anew in any case: it may have been lifted, unseen, since the last time.
    pub fn observe(&mut self, rules: &Rules, ordered: Option<Control>) {
        let in_force = InForce::from(rules);
        if in_force.serial < self.seen_control.unwrap_or(self.last_serial()) {
            return;
        }
        let mut lacking: BTreeSet<_> = in_force.subjects().collect();
        for &(_, control) in &self.controls {
            match in_force.holds(control) {
                true => lacking.remove(&subject(control)),
                false => lacking.insert(subject(control)),
            };
        }
        lacking.extend(ordered.map(subject));
        self.controls.retain(|it| !lacking.contains(&subject(it.1)));
        let serials = in_force.serial.max(self.last_serial() + 1)..;
        let settings = lacking.iter().map(|it| in_force.setting(it));
        self.controls.extend(serials.zip(settings));
        self.seen_control = Some(in_force.serial);
    }
}

impl Operator {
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
                    self.key_record(|record| record.controls.observe(&rules, Some(control)))?;
                    *height.lock() = rules.height;
                    return Ok(None);
                }
                // The ledger ignores a control that a higher serial has overtaken.
                _ => self.key_record(|record| record.controls.draw_serial(&rules))?,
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
    use tally_ledger::Controls;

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
                record.observe(&rules, None);
                match commands[at] {
                    (control, Some(serial), false) => {
                        let mut ledger = states.last().unwrap().clone();
                        ledger.obey(serial, control);
                        states.push(ledger);
                        commands[at].2 = true;
                    }
                    (_, Some(serial), _) if rules.serial < serial => {}
                    (control, Some(_), _) if InForce::from(&rules).holds(control) => {
                        record.observe(&rules, Some(control));
                        commands.remove(at);
                    }
                    (control, ..) => commands[at] = (control, Some(record.draw_serial(&rules)), false),
                }
            }
            let newest = resumed(states.last().unwrap().clone(), &ControlRecord::default());
            for backup in states {
                prop_assert_eq!(&resumed(backup, &record), &newest);
            }
        }
    }

    #[test]
    fn a_record_that_dropped_controls_is_mended_by_the_next_read() {
        let [ada, bob] = [1, 2].map(|it| AccountId([it; 32]));
        let stored = format!(r#"{{"controls": [[1, {{"freeze": "{ada}"}}]]}}"#);
        let mut record: ControlRecord = serde_json::from_str(&stored).unwrap();
        let (mut ledger, mut backups) = (Controls::default(), Vec::new());
        let controls = [
            Control::Freeze(ada),
            Control::Freeze(bob),
            Control::Unfreeze(ada),
            Control::Ceiling(Some(7)),
        ];
        for (serial, control) in (1..).zip(controls) {
            backups.push(ledger.clone());
            ledger.obey(serial, control);
        }
        record.observe(&rules_of(&ledger), None);
        record.observe(&rules_of(&backups[1]), None);
        let newest = resumed(ledger, &ControlRecord::default());
        for backup in backups {
            assert_eq!(resumed(backup, &record), newest);
        }
    }
}
