//! What a run may do differently from the shipped pool.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use smart_default::SmartDefault;
use tally_scaler::machine::Policy;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum QueueKind {
    /// The shipped dispatcher.
    #[value(alias = "tickets")]
    Tally,
    /// A bounded first-come queue that drops expired jobs. Wallets back off exponentially.
    FirstCome,
    /// The same, but payments go before claims and the newest job goes first.
    NewestFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum ScalerKind {
    /// The shipped scaler.
    Tally,
    /// Kubernetes' algorithm on the jobs queued or running.
    Kubernetes,
}

/// The baseline's defaults are the best of a search: see `journal/pool-policies.md` and
/// `journal/pool-queue.md`.
#[derive(Clone, Debug, clap::Args, SmartDefault)]
pub struct Policies {
    /// What stands between requests and slots.
    #[arg(long, value_enum, default_value = "tally")]
    #[default(QueueKind::Tally)]
    pub queue: QueueKind,
    /// What sizes the pool.
    #[arg(long, value_enum, default_value = "tally")]
    #[default(ScalerKind::Tally)]
    pub scaler: ScalerKind,
    /// The shipped scaler's spare capacity, as a share of the load.
    #[arg(long, default_value_t = Self::default().headroom)]
    #[default(Policy::default().headroom)]
    pub headroom: f64,
    /// The surge that the shipped scaler is to ride out, as a multiple of the load.
    #[arg(long, default_value_t = Self::default().surge)]
    #[default(Policy::default().surge)]
    pub surge: f64,
    /// Make the shipped scaler ignore earlier days.
    #[arg(long)]
    pub no_forecast: bool,
    /// Have phones leave their notes to their next payment, as `set_claiming_late` does, and servers claim each block's.
    #[arg(long)]
    pub late_claims: bool,
    /// Kubernetes' target, in jobs for each slot.
    #[arg(long, default_value_t = Self::default().jobs_per_slot)]
    #[default(0.8)]
    pub jobs_per_slot: f64,
    /// The most work that waits in a plain queue, in seconds.
    #[arg(long, default_value_t = Self::default().queue_limit_s)]
    #[default(120.0)]
    pub queue_limit_s: f64,
    /// The longest that a wallet backs off from a plain queue, in seconds.
    #[arg(long, default_value_t = Self::default().max_back_off_s)]
    #[default(8.0)]
    pub max_back_off_s: f64,
}

impl Policies {
    pub fn check(&self) -> Result<()> {
        for (name, value, range) in [
            ("--headroom", self.headroom, 0.0..=10.0),
            ("--surge", self.surge, 1.0..=100.0),
            ("--jobs-per-slot", self.jobs_per_slot, 0.01..=1000.0),
            ("--queue-limit-s", self.queue_limit_s, 0.0..=3600.0),
            ("--max-back-off-s", self.max_back_off_s, 0.001..=3600.0),
        ] {
            ensure!(
                range.contains(&value),
                "{name} must be from {} to {}",
                range.start(),
                range.end()
            );
        }
        Ok(())
    }

    pub fn name(&self) -> String {
        let queue = self.queue.to_possible_value().expect("none is hidden");
        let queue = queue.get_name();
        let forecast = if self.no_forecast {
            ", no forecast"
        } else {
            ""
        };
        match self.scaler {
            ScalerKind::Tally => {
                format!(
                    "{queue}, surge {}, headroom {:.0}%{forecast}",
                    self.surge,
                    self.headroom * 100.0
                )
            }
            ScalerKind::Kubernetes => {
                format!("{queue}, Kubernetes at {} jobs a slot", self.jobs_per_slot)
            }
        }
    }

    /// These policies, then the baseline, then one thing changed at a time.
    pub fn comparison(&self) -> Vec<Self> {
        let with = |queue, scaler| Self {
            queue,
            scaler,
            ..self.clone()
        };
        let mut all = vec![
            self.clone(),
            with(QueueKind::FirstCome, ScalerKind::Kubernetes),
            with(QueueKind::Tally, ScalerKind::Kubernetes),
            with(QueueKind::FirstCome, ScalerKind::Tally),
            with(QueueKind::NewestFirst, ScalerKind::Tally),
            Self {
                no_forecast: true,
                ..self.clone()
            },
        ];
        all.extend([6.0, 8.0, 10.0, 13.0].map(|surge| Self {
            surge,
            ..self.clone()
        }));
        all
    }
}
