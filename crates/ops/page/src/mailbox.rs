//! What has been sent to an address, and when.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tally_api::{Call, NotesPage, PositionsPage};
use tally_client::CheckedReader;
use tally_protocol::{Hash, Header, Tag};

use crate::views::date;

/// A mailbox with more notes is not counted, since that would take a call for every thousand.
const MOST_COUNTED: usize = 10_000;
const PATHS_AT_ONCE: usize = 256;

/// Each note is proved to be in its block. Which are in the mailbox is a gateway's word.
#[derive(Serialize)]
pub(crate) struct MailboxView {
    #[serde(flatten)]
    count: Count,
    /// Newest first.
    latest: Vec<SentNote>,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Count {
    Notes(usize),
    MoreNotesThan(usize),
}

#[derive(Serialize)]
struct SentNote {
    block: u64,
    time: String,
    note: Hash,
}

pub(crate) async fn view(
    reader: &CheckedReader,
    tag: Tag,
    tip: &Header,
    latest: u64,
) -> Result<MailboxView> {
    let page = |from_position| async move {
        Ok((reader.ask(Call::NotePositions { tag, from_position })).await?)
    };
    let (count, positions) = last_positions(page, tip.next_position(), latest as usize).await?;
    let (mut latest, mut unread) = (Vec::new(), &positions[..]);
    while !unread.is_empty() {
        let asked = &unread[..unread.len().min(PATHS_AT_ONCE)];
        let page: NotesPage = reader.ask(Call::NotePaths(asked.to_vec())).await?;
        let tip = reader.headers().check(page.tip)?;
        ensure!(page.notes.len() == asked.len(), "a gateway left out a note");
        for (note, position) in page.notes.iter().zip(asked) {
            let block = (page.blocks.iter()).find(|it| it.header.height == note.path.height);
            let block = block.context("a gateway left out a note's block")?;
            block.check(&tip)?;
            let proved = note.path.check(&block.header, &note.commitment)?;
            ensure!(proved == *position, "a gateway gave the wrong note");
            latest.push(SentNote {
                block: block.header.height,
                time: date(&block.header),
                note: note.commitment,
            });
        }
        unread = &unread[asked.len()..];
    }
    Ok(MailboxView { count, latest })
}

/// The highest `wanted` below `end`, highest first. Pages only go forward, so in a large mailbox
/// this bisects for a start that has enough notes after it, and not too many.
async fn last_positions<F: Future<Output = Result<PositionsPage>>>(
    page: impl Fn(u64) -> F,
    end: u64,
    wanted: usize,
) -> Result<(Count, Vec<u64>)> {
    let most = MOST_COUNTED.max(wanted);
    let (mut early, mut late, mut start) = (0, end, 0);
    loop {
        let (mut found, mut from) = (Vec::new(), start);
        while found.len() <= most && from < end {
            let page = page(from).await?;
            ensure!(
                !page.more || page.next_position > from,
                "a gateway repeats a page"
            );
            found.extend(page.positions.into_iter().filter(|it| *it < end));
            from = if page.more { page.next_position } else { end };
        }
        if found.len() > most {
            early = start;
        } else if found.len() < wanted && start > 0 {
            late = start;
        } else {
            let count = match start {
                0 => Count::Notes(found.len()),
                _ => Count::MoreNotesThan(most),
            };
            return Ok((count, found.into_iter().rev().take(wanted).collect()));
        }
        ensure!(late - early > 1, "gateways disagree about the mailbox");
        start = early.midpoint(late);
    }
}

#[tokio::test]
async fn the_last_notes_are_found_in_few_calls_wherever_they_lie() {
    const END: u64 = 20_000_000_000;
    for (first, step, count) in [
        (0, 1, 0),
        (7, 1000, 3),
        (0, 1, 10_000),
        (0, 1, 10_001),
        (5, 1, 3_000_000),
        (9, 5000, 4_000_000),
        (END - 50_000, 1, 50_000),
    ] {
        let all = Vec::from_iter((0..count).map(|it| first + it * step));
        for wanted in [0, 10, 20_000] {
            let calls = std::cell::Cell::new(0);
            let page = |from| {
                calls.set(calls.get() + 1);
                let rest = &all[all.partition_point(|it| *it < from)..];
                std::future::ready(Ok(PositionsPage {
                    positions: rest[..rest.len().min(1024)].to_vec(),
                    next_position: rest.get(1024).map_or(END, |it| *it),
                    more: rest.len() > 1024,
                }))
            };
            let (counted, last) = last_positions(page, END, wanted).await.unwrap();
            assert!(last.iter().eq(all.iter().rev().take(wanted)));
            match MOST_COUNTED.max(wanted) {
                most if all.len() > most => assert_eq!(counted, Count::MoreNotesThan(most)),
                _ => assert_eq!(counted, Count::Notes(all.len())),
            }
            assert!(calls.get() < 700, "{}", calls.get());
        }
    }
}
