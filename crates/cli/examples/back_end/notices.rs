//! `tally notices` follows a long list that keeps changing, and is killed and started again halfway. One
//! payment in a hundred is to an address that has just been added. It fails if any has no notice.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{BufWriter, Write},
    process::Stdio,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use tally_kernel::Address;
use tally_wallet::{Keys, Payment};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    task::JoinHandle,
    time::{Instant, sleep, sleep_until},
};

use crate::{Setting, payers::Payers, seed, server::cpu_of, spread};

const TICKS_A_SECOND: usize = 50;
/// It opens its accounts first.
const CROWD_OPENS_WITHIN: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 10_000_000)]
    addresses: usize,
    /// Each second. Half add an address, and half remove one.
    #[arg(long, default_value_t = 1000)]
    changes: usize,
    /// Payments a second, each to another address of the list.
    #[arg(long, default_value_t = 30_000)]
    rate: usize,
    /// Other people's transactions each second, all the while.
    #[arg(long)]
    crowd: Option<u32>,
    /// Before the restart, and again after it.
    #[arg(long, default_value_t = 10)]
    seconds: usize,
    /// Append the new addresses to the list itself, as a release with no --changes needs.
    #[arg(long)]
    one_file: bool,
}

#[derive(Deserialize)]
struct Line {
    cursor: String,
    addresses: Vec<String>,
}

#[derive(Default)]
struct Heard {
    cursor: Option<String>,
    addresses: HashMap<String, Instant>,
}

fn start(command: &mut Command, heard: &Arc<Mutex<Heard>>) -> Result<(Child, JoinHandle<()>)> {
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
    let heard = heard.clone();
    let reader = tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_line().await
            && let Ok(Line { cursor, addresses }) = serde_json::from_str(&line)
        {
            let (now, mut heard) = (Instant::now(), heard.lock().expect("no holder panics"));
            heard.cursor = Some(cursor);
            addresses
                .into_iter()
                .for_each(|it| _ = heard.addresses.entry(it).or_insert(now));
        }
    });
    Ok((process, reader))
}

pub async fn run(setting: &Setting<'_>, args: Args) -> Result<()> {
    let first = Keys::new(&seed(1), &setting.network.keyring.network()).address();
    let address = |number: usize| {
        let mut address: Address = first;
        address.account.0[..8].copy_from_slice(&number.to_le_bytes());
        address
    };
    let [list, changes, network] =
        ["list", "changes", "client.json"].map(|it| setting.dir.join(it));
    let mut file = BufWriter::new(File::create(&list)?);
    for from in (0..args.addresses).step_by(100_000) {
        let part = (from..args.addresses.min(from + 100_000)).into_par_iter();
        file.write_all(
            part.map(|it| format!("{}\n", address(it)))
                .collect::<String>()
                .as_bytes(),
        )?;
    }
    file.flush()?;
    let mut log = if args.one_file {
        file.into_inner()?
    } else {
        File::create(&changes)?
    };
    setting.network.write(&network)?;
    let mut command = Command::new(setting.tally);
    command
        .arg("notices")
        .arg(&list)
        .arg("--network")
        .arg(&network);
    if !args.one_file {
        command.arg("--changes").arg(&changes);
    }
    let (heard, began) = (Arc::<Mutex<Heard>>::default(), Instant::now());
    let (mut process, mut reader) = start(&mut command, &heard)?;
    let cursor = || heard.lock().expect("no holder panics").cursor.clone();
    while cursor().is_none() {
        ensure!(!reader.is_finished(), "it has ended");
        sleep(Duration::from_millis(20)).await;
    }
    let (status, loaded) = (
        fs::read_to_string(format!("/proc/{}/status", process.id().unwrap_or(0)))?,
        cpu_of(&process)?,
    );
    let memory = status
        .lines()
        .find_map(|it| it.strip_prefix("VmRSS:"))
        .unwrap_or_default()
        .trim();
    println!(
        "Its first line came after {:.1?}, with {loaded:.1?} of CPU and {memory}",
        began.elapsed()
    );

    let mut crowd = None;
    if let Some(rate) = args.crowd {
        let seconds = 2 * (args.seconds as u32 + CROWD_OPENS_WITHIN.as_secs() as u32);
        let mut command = setting.crowd(rate, seconds);
        crowd = Some(
            command
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .spawn()?,
        );
        sleep(CROWD_OPENS_WITHIN).await;
    }

    let (ticks, a_tick) = (
        2 * args.seconds * TICKS_A_SECOND,
        args.rate / TICKS_A_SECOND,
    );
    ensure!(
        ticks * a_tick <= args.addresses / 2,
        "the list is too short for that many payments"
    );
    let receipts: Arc<[OnceLock<Instant>]> = (0..ticks * a_tick).map(|_| OnceLock::new()).collect();
    let paid = receipts.clone();
    let payers = Payers::start(&setting.network, 16, move |it| {
        _ = paid[it].set(Instant::now())
    })?;
    let (began, mut payees, mut changed) = (Instant::now(), Vec::new(), 0);
    let mut killed_at = began;
    for tick in 0..ticks {
        sleep_until(began + Duration::from_secs(tick as u64) / TICKS_A_SECOND as u32).await;
        if tick == ticks / 2 {
            let (cpu, count) = (cpu_of(&process)? - loaded, payees.len() as u32);
            println!(
                "Until the kill it took {:.1?} of CPU for each payment",
                cpu / count
            );
            process.kill().await?;
            (&mut reader).await?;
            killed_at = Instant::now();
            (process, reader) = start(command.arg("--after").args(cursor()), &heard)?;
        }
        let new = changed..args.changes * (tick + 1) / TICKS_A_SECOND / 2;
        for it in new.clone() {
            let removal = format!("-{}\n", address(args.addresses - 1 - it));
            let lines = format!(
                "{}\n{}",
                address(args.addresses + it),
                if args.one_file { "" } else { &removal }
            );
            log.write_all(lines.as_bytes())?;
        }
        changed = new.end;
        let new = new.map(|it| args.addresses + it).take(a_tick.div_ceil(100));
        for payee in new.chain(tick * a_tick..).take(a_tick) {
            payers.pay(payees.len(), Payment::new(address(payee), 1));
            payees.push(payee);
        }
    }
    let (until, mut lags) = (
        Instant::now() + Duration::from_secs(180),
        [Vec::new(), Vec::new()],
    );
    for (payee, receipt) in payees
        .into_iter()
        .map(|it| address(it).to_string())
        .zip(&*receipts)
    {
        let both = || Some((*receipt.get()?, *heard.lock().ok()?.addresses.get(&payee)?));
        while both().is_none() {
            ensure!(Instant::now() < until, "{payee} had no notice");
            sleep(Duration::from_millis(20)).await;
        }
        let (paid, told) = both().context("it was there")?;
        lags[usize::from(paid + Duration::from_secs(1) > killed_at && told > killed_at)]
            .push(told - paid);
    }
    if let Some(mut crowd) = crowd {
        ensure!(crowd.try_wait()?.is_none(), "the crowd has ended early");
        let said = String::from_utf8(crowd.wait_with_output().await?.stdout)?;
        println!("The crowd: {}", said.lines().last().unwrap_or_default());
    }
    let [before, after] = lags.map(spread);
    println!(
        "Receipt to notice in ms, as p50 / p99 / longest: {before}, and through the restart {after}"
    );
    println!("All {} payments had their notices", receipts.len());
    Ok(())
}
