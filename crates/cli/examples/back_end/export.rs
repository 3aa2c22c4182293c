//! `tally export` reads a chain of small transactions, which `tally bench-ledger` has made. It fails unless
//! it gives every block once and in order.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::Setting;

#[derive(clap::Args)]
pub struct Args {
    /// Transactions a second, while the chain is made.
    #[arg(long, default_value_t = 170_000)]
    rate: u32,
    #[arg(long, default_value_t = 15)]
    seconds: u32,
}

pub async fn run(setting: &Setting<'_>, args: Args) -> Result<()> {
    let made = setting.crowd(args.rate, args.seconds).output().await?;
    let why = String::from_utf8_lossy(&made.stderr);
    ensure!(made.status.success(), "no chain was made: {why}");
    for _ in 0..3 {
        let (began, mut command) = (Instant::now(), Command::new(setting.tally));
        (command.args(["export", "--network"])).arg(setting.dir.join("net/client.json"));
        let mut export = command.stdout(Stdio::piped()).spawn()?;
        let mut out = BufReader::with_capacity(1 << 20, export.stdout.take().context("no output")?);
        let (mut line, mut lines, mut blocks) = (Vec::new(), 0_u64, 0);
        while out.read_until(b'\n', &mut line)? > 0 {
            if line.starts_with(br#"{"type":"block""#) {
                blocks += 1;
                let height = &serde_json::from_slice::<Value>(&line)?["height"];
                ensure!(
                    *height == blocks,
                    "block {height} came in place of {blocks}"
                );
            }
            lines += 1;
            line.clear();
        }
        ensure!(
            export.wait()?.success() && blocks > 0,
            "the export has failed"
        );
        let took = began.elapsed();
        let rate = lines as f64 / took.as_secs_f64();
        println!("{lines} lines of {blocks} blocks in {took:.1?}: {rate:.0} lines a second");
    }
    Ok(())
}
