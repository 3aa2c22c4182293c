//! The recovery phrase on its way to and from a person.

use std::{
    fs::File,
    io::{Read, Write},
    process::Stdio,
};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use tokio::{process::Command, time::timeout};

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
