//! The recovery phrase on its way to and from a person.

use std::{
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use tally_wallet::{Book, Error, Store};
use tokio::{
    io::AsyncWriteExt,
    net::TcpListener,
    process::Command,
    time::{sleep, timeout},
};

use super::Town;
use crate::harness::{PATIENCE, Ran, TALLY, text};

#[tokio::test]
async fn a_phrase_is_read_whole_from_two_lines_and_no_wallet_outlives_an_unseen_one() {
    let (town, issuer) = Town::start().await;
    let wallet = |command: &str, file: &str| {
        let mut wallet = Command::new(TALLY);
        wallet.args(["wallet", command, "--network", text(town.network.dir())]);
        wallet.args(["--wallet", text(&town.path(file))]);
        wallet.stdout(Stdio::piped()).stderr(Stdio::piped());
        wallet.kill_on_drop(true);
        wallet
    };
    let full_disk = File::create("/dev/full").unwrap();
    let new = wallet("new", "unseen").stdout(full_disk).spawn().unwrap();
    Ran(new.wait_with_output().await.unwrap()).fails_with("no wallet was made");
    assert!(!town.path("unseen").exists());

    let half = town.device("half", &issuer);
    let restore = ["restore", "--network", text(town.network.dir())];
    let valid_half = format!("{}about", "abandon ".repeat(11));
    half.typing(&valid_half, &restore)
        .await
        .fails_with("probably missing");
    assert!(!town.path("half").exists());

    let ann = town.person("ann").await;
    let words: Vec<_> = ann.phrase.split(' ').collect();
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut keyboard = File::from(openpt(flags).unwrap());
    unlockpt(&keyboard).unwrap();
    let mut terminal = File::from(ioctl_tiocgptpeer(&keyboard, flags).unwrap());
    let (first, second) = (words[..12].join(" "), words[12..].join(" "));
    write!(keyboard, "{first}\n{second}\n").unwrap();
    let mut restore = wallet("restore", "pasted");
    let restore = restore.stdin(terminal.try_clone().unwrap()).output();
    Ran(timeout(PATIENCE, restore).await.unwrap().unwrap()).success();
    let pasted = town.device("pasted", &ann).json(&["address"]).await;
    assert_eq!(pasted["address"], ann.address);

    writeln!(keyboard, "ls").unwrap();
    let mut for_the_shell = [0; 3];
    terminal.read_exact(&mut for_the_shell).unwrap();
    assert_eq!(&for_the_shell, b"ls\n");
}

#[tokio::test]
async fn a_restore_that_is_killed_leaves_no_keys_and_the_next_clears_the_rest() {
    let (town, _) = Town::start().await;
    let (ann, home) = (town.person("ann").await, town.path("home"));
    fs::create_dir(&home).unwrap();
    let left = || {
        let folders = fs::read_dir(&home).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(folders.filter(|it| it.is_dir()))
    };
    let mut unreachable = Book::open(&ann.file).unwrap().network().unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    unreachable
        .gateways
        .fill(silent.local_addr().unwrap().to_string());
    let unreachable = town.write("client.json", serde_json::to_vec(&unreachable).unwrap());
    let phone = town.device("home/phone", &ann);
    let mut restore = phone.spawn(&["restore", "--network", &unreachable]);
    let mut input = restore.stdin.take().unwrap();
    input.write_all(ann.phrase.as_bytes()).await.unwrap();
    drop(input);
    let has_opened = || left().iter().any(|it| it.join("wallet-lock").exists());
    let opened = async {
        while !has_opened() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, opened).await.unwrap();
    restore.kill().await.unwrap();
    let opened = Store::open(&left()[0].join("wallet"), None).map(drop);
    assert!(matches!(opened, Err(Error::NeedsPassphrase)), "{opened:?}");

    town.restore("home/phone", &ann).await;
    assert_eq!(left(), [] as [PathBuf; 0]);
    assert!(Store::open(&phone.file, None).is_ok());
    town.network.finish().await;
}
