//! The files that a run leaves behind.

mod bulk;
mod counts;
mod report;
mod summary;
mod tables;
mod text;
mod trouble;
mod unpaid;
mod validity;
mod waits;

use std::{fs, path::Path};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde_json::json;

pub use summary::Summary;

use crate::{
    audit::Findings,
    draws::{Presence, Traits},
    plan::{Kind, Payment, PaymentId, Plan},
    record::{Record, Row},
    workload::{FIRST_PHONE, Ms, WalletId, Workload, stays_real},
};

/// A finished and audited run.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub name: &'a str,
    pub workload: &'a Workload,
    pub plan: &'a Plan,
    pub record: &'a Record,
    pub findings: &'a Findings,
}

impl Run<'_> {
    pub fn write(&self, dir: &Path) -> Result<Summary> {
        let write = || -> Result<Summary> {
            let (taps, seconds) = (self.taps(), tables::seconds(self));
            let evidence = &self.record.evidence;
            let audit = json!({
                "forged_sent": evidence.forged_sent,
                "stale_sent": evidence.stale.len(),
                "violations": self.findings.violations,
            });
            let calls = trouble::calls(self, &taps);
            let (summary, (payments, waits)) = rayon::join(
                || Summary::new(self, &taps, &seconds, &calls),
                || {
                    rayon::join(
                        || tables::write_payments(&dir.join("payments.csv"), self, &taps),
                        || counts::receipts(self, &taps),
                    )
                },
            );
            payments?;
            fs::write(dir.join("audit.json"), format!("{audit:#}\n"))?;
            fs::write(
                dir.join("summary.json"),
                serde_json::to_string_pretty(&summary)? + "\n",
            )?;
            tables::write_unresolved(&dir.join("unresolved.csv"), self, &taps)?;
            tables::write_lapsed(&dir.join("lapsed.csv"), self, &taps)?;
            tables::write_rows(&dir.join("seconds.csv"), &seconds)?;
            tables::write_rows(&dir.join("generator.csv"), &tables::generator(self))?;
            tables::write_rows(&dir.join("gateways.csv"), &tables::gateways(self))?;
            tables::write_rows(&dir.join("calls.csv"), &calls)?;
            tables::write_rows(&dir.join("waits.csv"), &waits)?;
            let notices = counts::notices(self, &taps, summary.busiest_server);
            tables::write_rows(&dir.join("notices.csv"), &notices)?;
            fs::write(
                dir.join("report.html"),
                report::render(self, &taps, &seconds, &summary),
            )?;
            Ok(summary)
        };
        write().with_context(|| format!("cannot write the results into {}", dir.display()))
    }

    fn is_real(&self, wallet: WalletId) -> bool {
        !self.record.has_bulk || stays_real(wallet)
    }

    /// Every payment that was tapped, in order of time.
    fn taps(&self) -> Vec<Tap<'_>> {
        let tap = |(id, payment): (PaymentId, _)| {
            let (payment, row): (&Payment, _) = (payment, &self.record.rows[id as usize]);
            let payer = Traits::of(self.workload, payment.payer);
            let (can_self_prove, impatient) = (payer.proof_ms.is_some(), payer.impatient);
            Some(Tap {
                id,
                at: row.tap?,
                payment,
                row,
                can_self_prove,
                impatient,
                cold: payer.presence == Presence::Cold,
                is_real: self.is_real(payment.payer),
            })
        };
        let payments = self.plan.payments.par_iter().enumerate();
        let mut taps: Vec<_> =
            (payments.filter_map(|(id, it)| tap((id as PaymentId, it)))).collect();
        taps.par_sort_by_key(|tap| tap.at);
        taps
    }
}

struct Tap<'a> {
    id: PaymentId,
    at: Ms,
    payment: &'a Payment,
    row: &'a Row,
    can_self_prove: bool,
    impatient: bool,
    cold: bool,
    /// Its payer is not in the bulk.
    is_real: bool,
}

impl Tap<'_> {
    fn flags(&self) -> [(&'static str, bool); 6] {
        [
            ("can_self_prove", self.can_self_prove),
            ("dropped", self.row.dropped_until.is_some()),
            ("impatient", self.impatient),
            (
                "device_race",
                self.payment.second_device.is_some() || self.payment.kind == Kind::SecondDevice,
            ),
            ("reclaim_race", self.payment.reclaim_after.is_some()),
            ("cold", self.cold),
        ]
    }

    /// The headline waits are these taps'.
    fn is_plain(&self, except: Option<&str>) -> bool {
        self.is_real && self.has_only(except)
    }

    /// A `rate` tap by a phone, with no flag but perhaps `except`.
    fn has_only(&self, except: Option<&str>) -> bool {
        self.payment.kind == Kind::Rate
            && self.payment.payer >= FIRST_PHONE
            && self
                .flags()
                .iter()
                .all(|&(name, set)| set == (Some(name) == except))
    }

    fn is_ordinary(&self) -> bool {
        self.is_plain(None)
    }

    fn wait(&self) -> f64 {
        waits::between(self.at, self.row.receipt)
    }

    fn claim_lag(&self) -> Option<f64> {
        Some(waits::between(self.row.claim_due?, self.row.claim_receipt))
    }
}
