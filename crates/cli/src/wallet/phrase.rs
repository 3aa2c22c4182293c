//! Reads a recovery phrase from a terminal, however many lines it is pasted on.

use std::{
    io::{self, BufRead},
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};
use zeroize::Zeroizing;

const MOST_WORDS: usize = 24;
/// A line that follows another sooner than this was pasted with it.
const PASTED_WITHIN: Duration = Duration::from_millis(300);

/// One line in 16 that holds half of a phrase is a whole phrase too, of another account. So fewer
/// than 24 words end only with an empty line that a person has typed.
pub fn ask_for_phrase() -> Result<Zeroizing<String>> {
    let input = io::stdin();
    let before = tcgetattr(&input)?;
    let mut hidden = before.clone();
    hidden.local_modes.remove(LocalModes::ECHO);
    tcsetattr(&input, OptionalActions::Now, &hidden)?;
    eprint!("Recovery phrase: ");
    let phrase = read_words(input.lock());
    eprintln!();
    // This drops what is unread, which the shell would otherwise show and run.
    tcsetattr(&input, OptionalActions::Flush, &before)?;
    Ok(phrase?)
}

fn read_words(mut input: impl BufRead) -> io::Result<Zeroizing<String>> {
    let mut phrase = Zeroizing::new(String::with_capacity(1024));
    let mut words = 0;
    loop {
        let asked = Instant::now();
        let is_over = input.read_line(&mut phrase)? == 0;
        let before = words;
        let parts = phrase.split(|it: char| !it.is_alphabetic());
        words = parts.filter(|it| !it.is_empty()).count();
        if is_over || words >= MOST_WORDS || (words == before && asked.elapsed() > PASTED_WITHIN) {
            return Ok(phrase);
        }
        eprint!("\n{words} words so far. Go on, or press Enter if that is all: ");
    }
}
