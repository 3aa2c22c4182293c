//! Nothing proves that a page of the mailbox is complete. So two gateways list the positions of what
//! the wallet has read, and no single one can hide a note for good.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    pin::pin,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{
    StreamExt,
    future::{Either, join_all, select},
    stream::FuturesUnordered,
};
use rand::seq::SliceRandom;
use tally_api::{Call, NotesPage, PositionsPage};
use tally_client::{Client, Link};
use tally_runtime::{JoinHandle, timeout};
use tally_timing::{HICCUP, RETRY_PAUSE, SLOWEST_ANSWER};

use super::{
    OpenWallet,
    driver::{Driver, Input, Sender},
    live::unreachable,
    read_on, run_early, run_on,
};
use crate::{Book, Error, Incoming, Movement, Store, Time};

/// One more than may lie.
const GATEWAYS: usize = 2;
/// Few enough not to hold up a payment on a slow link.
const NOTES_A_PAGE: usize = 64;
/// A new session and its first call. A longer check goes on in the background, or the next time.
const ROUND_TRIPS_WAITED: u32 = 4;
/// A wallet that watches may never sync.
const WATCHERS_PERIOD: Duration = Duration::from_secs(60);

/// For each gateway's address, up to which position it has listed the mailbox.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Listed {
    ends: BTreeMap<String, u64>,
    /// The notes before this position may have left the file with a closed period.
    #[borsh(skip)]
    pub floor: u64,
    /// The unreadable notes on which the wallet has had no time to try lost addresses. They are saved apart.
    #[borsh(skip)]
    pub unsearched: BTreeSet<u64>,
}

impl Listed {
    pub fn start_again(&mut self) {
        self.ends.clear();
    }

    /// No note is hidden before this position.
    fn agreed(&self) -> u64 {
        let mut ends: Vec<_> = self.ends.values().copied().collect();
        ends.sort_unstable();
        ends.into_iter()
            .nth_back(GATEWAYS - 1)
            .unwrap_or(0)
            .max(self.floor)
    }

    pub fn furthest(&self) -> u64 {
        self.ends.values().copied().fold(self.floor, u64::max)
    }

    fn next_for(&self, gateway: &str) -> u64 {
        self.agreed()
            .max(self.ends.get(gateway).copied().unwrap_or(0))
    }
}

/// A part of the mailbox, as one gateway lists it.
struct Stretch {
    range: Range<u64>,
    /// Where the wallet holds no note: it was left out, or is sealed so that nobody can read it.
    unknown: Vec<u64>,
    has_notes: bool,
    more: bool,
}

impl OpenWallet {
    /// Whether it has found a note that was left out, in the short time that it waits.
    pub(super) async fn cross_check(&self) -> Result<bool, Error> {
        let start = |it: &mut Driver| Ok((!it.expecting.is_watching).then(|| it.cross_check()));
        let Some(check) = self.with(start).await? else {
            return Ok(false);
        };
        let wait = ROUND_TRIPS_WAITED * self.client().round_trip() + HICCUP;
        Ok(matches!(timeout(wait, check).await, Ok(Ok(true))))
    }

    /// Returns once two gateways have listed all that the wallet has read, or all that it reaches have.
    pub(super) async fn finish_cross_check(&self) -> Result<(), Error> {
        let end = self.with(|it| Ok(it.wallet.progress().cursor)).await?;
        let (height, _) = self.newest_block().await?;
        let listings = async {
            for links in shuffled_links(&self.client()).chunks(GATEWAYS) {
                join_all(links.iter().map(|it| list_again(&self.inputs, it, height))).await;
                if (self.with(move |it| Ok(it.store.listed.agreed() >= end))).await? {
                    return Ok(());
                }
            }
            let is_listed = self.with(move |it| Ok(it.store.listed.furthest() >= end));
            let why = "no gateway lists the mailbox";
            is_listed.await?.then_some(()).ok_or(unreachable(why))
        };
        self.patiently(listings).await
    }

    /// Goes on with the notes that may be for a lost address, as far as the wallet's ration allows.
    pub(super) async fn search_on(&self) -> bool {
        let search = async { Ok(search_on(&self.inputs, &self.client()).await) };
        matches!(self.patiently(search).await, Ok(Some(true)))
    }

    /// An earlier release passed over holds and their change. Until a gateway has listed that part of the
    /// mailbox again, the file cannot say that the account lacks anything.
    pub(super) async fn read_passed_over(&self) -> Result<(), Error> {
        let is_read = async || self.with(|it| it.store.has_read_passed_over()).await;
        if is_read().await? {
            return Ok(());
        }
        let (height, _) = self.newest_block().await?;
        let listings = async {
            for links in shuffled_links(&self.client()).chunks(GATEWAYS) {
                let mut lists = FuturesUnordered::from_iter(
                    links.iter().map(|it| list_again(&self.inputs, it, height)),
                );
                while lists.next().await.is_some() {
                    if is_read().await? {
                        return Ok(());
                    }
                }
            }
            Err(unreachable("no gateway lists the mailbox"))
        };
        self.patiently(listings).await
    }

    pub(super) async fn checked_incoming(
        &self,
        cursor: u64,
        limit: usize,
    ) -> Result<Vec<Incoming>, Error> {
        let read = self.read_unhidden(move |book, agreed| {
            let (page, after) = (book.incoming(cursor, limit)?, book.place_of(cursor)?);
            let end = match page.len() < limit {
                true => i64::MAX as u64,
                false => book.place_of(page.last().map_or(0, |it| it.cursor))?,
            };
            let (mut unseen, read_up_to) = (book.unseen_between(after, end)?, book.read_up_to()?);
            unseen.retain(|at| (agreed..read_up_to).contains(at));
            unseen.extend(book.unseen_with_marks(after..end)?);
            Ok(((page, book.unreadable_between(after, end)?), unseen))
        });
        let (mut page, unreadable) = read.await?;
        for note in unreadable.into_iter().take(limit) {
            page.push(self.patiently(self.describe_unreadable(note)).await?);
        }
        page.sort_by_key(|it| it.cursor);
        page.truncate(limit);
        Ok(page)
    }

    /// [`Book::statement`]. It uses the network only for a note that a gateway may have hidden.
    pub async fn statement(
        &self,
        after: Option<String>,
        period: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<Vec<Movement>, Error> {
        let read = move |book: &Book, agreed| {
            let (page, mut unseen) =
                book.statement_and_unseen(after.as_deref(), period.clone(), limit)?;
            unseen.retain(|at| *at >= agreed);
            Ok((page, unseen))
        };
        self.read_unhidden(read).await
    }

    /// Gives the page of `read` once no note that it names can be hidden.
    pub(super) async fn read_unhidden<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book, u64) -> Result<(T, Vec<u64>), Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (page, unseen) = self.read_listed(read.clone()).await?;
        if unseen.is_empty() {
            return Ok(page);
        }
        // Either will do. A block can be too long for the link, and a second gateway can be silent.
        let fetched = pin!(self.with_claimed_notes(read.clone()));
        let mut listed = pin!(async {
            self.finish_cross_check().await.ok()?;
            let (page, unseen) = self.read_listed(read).await.ok()?;
            unseen.is_empty().then_some(page)
        });
        // The listings are far shorter, so they go first.
        match timeout(SLOWEST_ANSWER, &mut listed).await {
            Ok(Some(page)) => return Ok(page),
            Ok(None) => return fetched.await,
            Err(_) => {}
        }
        match select(fetched, listed).await {
            Either::Left((Ok(page), _)) | Either::Right((Some(page), _)) => Ok(page),
            Either::Left((Err(why), listed)) => listed.await.ok_or(why),
            Either::Right((None, fetched)) => fetched.await,
        }
    }

    /// `read` is told how far two gateways have listed the mailbox.
    async fn read_listed<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book, u64) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        read_on(&self.inputs, |it| read(it.book(), it.listed.agreed())).await
    }

    /// A reader's cursor never goes back, so it passes another device's claim of a note that this
    /// one has not seen only once two gateways have listed that part, or its block has shown it.
    /// `read` is told how far they have listed, and gives its page and the notes to fetch first.
    async fn with_claimed_notes<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book, u64) -> Result<(T, Vec<u64>), Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let mut shown = BTreeSet::new();
        loop {
            let (page, unseen) = self.read_listed(read.clone()).await?;
            let unseen = Vec::from_iter(&BTreeSet::from_iter(unseen) - &shown);
            if unseen.is_empty() {
                return Ok(page);
            }
            for positions in unseen.chunks(NOTES_A_PAGE) {
                self.fetch_claimed(positions).await?;
            }
            shown.extend(unseen);
        }
    }

    /// Takes the notes that another device has claimed from their receipts. What no gateway shows is
    /// left for the next time.
    pub(super) async fn read_marked_notes(&self) -> Result<(), Error> {
        let unseen = |it: &mut Driver| it.store.book().unseen_with_marks(0..i64::MAX as u64);
        let unseen = Vec::from_iter(BTreeSet::from_iter(self.with(unseen).await?));
        for positions in unseen.chunks(NOTES_A_PAGE) {
            match self.fetch_claimed(positions).await {
                Err(Error::Unreachable(_)) => break,
                fetched => fetched?,
            }
        }
        Ok(())
    }

    /// Afterwards the wallet has each of these notes, unless it can read it from neither its seal nor marks.
    async fn fetch_claimed(&self, positions: &[u64]) -> Result<(), Error> {
        for link in some_links(&self.client()) {
            match self.patiently(self.fetch_from(&link, positions)).await {
                Ok(true) => return Ok(()),
                Ok(false) | Err(Error::Unreachable(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let why = "another device has claimed a payment that no gateway shows to this one";
        Err(Error::Unreachable(why.to_owned()))
    }

    /// Whether it gave them all. A note's path does not cover its sealed form, but its block does.
    /// Marks stand in for both.
    async fn fetch_from(&self, link: &Link, positions: &[u64]) -> Result<bool, Error> {
        let (height, _) = self.newest_block().await?;
        let call = Call::NotePaths(positions.to_vec()).at_least(height);
        let answer = link.call(call).await.map_err(unreachable)?.answer;
        let mut page = NotesPage::try_from(answer).map_err(unreachable)?;
        page.notes.truncate(positions.len());
        let wanted = positions.to_vec();
        let reseal = self.read(move |book| {
            let mut unmarked = Vec::new();
            for (at, listed) in wanted.iter().zip(&mut page.notes) {
                if let Some(note) = book.marked_note(*at, &listed.commitment)?
                    && let Ok(output) = note.seal(&book.address()?)
                {
                    listed.sealed = output.sealed.into();
                } else {
                    unmarked.push(listed.clone());
                }
            }
            Ok((page, unmarked))
        });
        let (page, unmarked) = reseal.await?;
        for height in BTreeSet::from_iter(unmarked.iter().map(|it| it.path.height)) {
            let block = self.ledger().block(height).await.map_err(unreachable)?;
            let outputs = block.transactions().flat_map(|it| it.outputs());
            let sealed = BTreeSet::from_iter(outputs.map(|it| (it.commitment, it.sealed)));
            let mut notes = unmarked.iter().filter(|it| it.path.height == height);
            if !notes.all(|it| sealed.contains(&(it.commitment, &it.sealed[..]))) {
                return Ok(false);
            }
        }
        let wanted = positions.to_vec();
        self.with(move |driver| {
            let range = wanted[0]..wanted[wanted.len() - 1] + 1;
            let known = driver.store.book().notes_in(&range)?;
            let consumed = driver.store.book().consumed_in(&range)?;
            let missing = RefCell::new(BTreeSet::from_iter(wanted));
            let is_new = |at| missing.borrow_mut().remove(&at) && !known.contains(&at);
            let (now, headers) = (driver.now(), &driver.handles.headers);
            let taken = (driver.wallet).take_missed(now, headers, page, is_new, &consumed);
            taken.map_err(unreachable)?;
            Ok(missing.into_inner().is_empty())
        })
        .await
    }
}

/// Those that have failed come last.
fn shuffled_links(client: &Client) -> Vec<Link> {
    let mut links = client.links().to_vec();
    links.shuffle(&mut rand::rng());
    links.sort_by_key(|link| link.failure().is_some());
    links
}

fn some_links(client: &Client) -> Vec<Link> {
    let mut links = shuffled_links(client);
    links.truncate(GATEWAYS);
    links
}

impl Driver {
    /// Whether they find a note.
    fn listings(&self) -> impl Future<Output = bool> + use<> {
        let links = some_links(&self.handles.client);
        let (inputs, client) = (self.handles.inputs.clone(), self.handles.client.clone());
        let is_watching = self.expecting.is_watching;
        async move {
            let lists = links.iter().map(|link| list_again(&inputs, link, 0));
            let found = join_all(lists).await.contains(&true);
            if is_watching {
                search_on(&inputs, &client).await;
            }
            found
        }
    }

    /// It replaces the last one, which a gateway could draw out for ever.
    fn cross_check(&mut self) -> JoinHandle<bool> {
        let check = self.handles.runtime.spawn(self.listings());
        let next = (self.now(), check.abort_handle());
        if let Some((_, last)) = self.last_cross_check.replace(next) {
            last.abort();
        }
        check
    }

    /// Starts one if it is due, and says when to look again. An order cannot be refused until the
    /// notes that an earlier release passed over have been listed.
    pub(super) fn cross_check_in_the_background(&mut self) -> Option<Time> {
        let is_awaited = self.wallet.is_missing_notes() && self.wallet.is_busy();
        let period = match (is_awaited, self.expecting.is_watching) {
            (true, _) => RETRY_PAUSE,
            (false, true) => WATCHERS_PERIOD,
            (false, false) => return None,
        };
        let now = self.now();
        let next_at = self.last_cross_check.as_ref().map(|(began, check)| {
            *began
                + if check.is_finished() {
                    period
                } else {
                    WATCHERS_PERIOD
                }
        });
        if next_at <= Some(now) {
            self.cross_check();
        }
        Some(
            next_at
                .filter(|at| *at > now)
                .unwrap_or(Time::MAX)
                .min(now + period),
        )
    }

    /// `None` if the gateway has listed all that the wallet has read.
    fn next_to_list(&self, gateway: &str) -> Option<Call> {
        let from_position = self.store.listed.next_for(gateway);
        (from_position < self.wallet.progress().cursor).then(|| Call::NotePositions {
            tag: self.wallet.address().mailbox(),
            from_position,
        })
    }

    /// Whether the stretch held a note that was left out. It then counts only when it is listed
    /// again, so that the file never says "listed" before it has the note.
    fn settle(
        &mut self,
        gateway: &str,
        stretch: Stretch,
        unknown: Option<NotesPage>,
    ) -> Result<bool, Error> {
        if let Some(page) = unknown {
            let known = self.store.book().notes_in(&stretch.range)?;
            let consumed = self.store.book().consumed_in(&stretch.range)?;
            let is_new = |at| stretch.unknown.contains(&at) && !known.contains(&at);
            let now = self.now();
            let found =
                (self.wallet).take_missed(now, &self.handles.headers, page, is_new, &consumed);
            if found.map_err(unreachable)? {
                return Ok(true);
            }
        }
        let left = stretch
            .unknown
            .iter()
            .filter(|at| !self.wallet.has_searched(**at));
        self.store.listed.unsearched.extend(left);
        // Another listing by the same gateway may have overtaken this one.
        let end = self
            .store
            .listed
            .ends
            .entry(gateway.to_owned())
            .or_default();
        *end = stretch.range.end.max(*end);
        // An empty stretch costs less to list again than to save.
        self.store.has_new_listing |= stretch.has_notes;
        Ok(false)
    }
}

/// The file has every note before `cursor` that the wallet has read.
fn compare(
    store: &Store,
    gateway: &str,
    page: PositionsPage,
    cursor: u64,
) -> Result<Stretch, Error> {
    let end = page.next_position.min(cursor);
    let range = store.listed.next_for(gateway)..end;
    let known = BTreeSet::from_iter(store.book().notes_in(&range)?);
    let is_unknown = |at: &u64| range.contains(at) && !known.contains(at);
    let mut unknown = page.positions.iter().copied().filter(is_unknown);
    let wanted = unknown.by_ref().take(NOTES_A_PAGE).collect();
    let first_left = unknown.next();
    Ok(Stretch {
        range: range.start..first_left.unwrap_or(end),
        unknown: wanted,
        has_notes: !page.positions.is_empty(),
        more: page.more || first_left.is_some(),
    })
}

/// Whether it found a note. Any trouble leaves the rest for the next time.
async fn list_again(inputs: &Sender<Input>, link: &Link, min_height: u64) -> bool {
    let ask = async |call: Call| Some(link.call(call.at_least(min_height)).await.ok()?.answer);
    let page = async || {
        let [first, second, third] = [link.clone(), link.clone(), link.clone()];
        let call = run_early(
            inputs,
            |_| true,
            move |it| Ok(it.next_to_list(first.address())),
        );
        let page = ask(call.await.ok()??).await?.try_into().ok()?;
        let cursor = run_early(inputs, |_| true, |it| Ok(it.wallet.progress().cursor));
        let cursor = cursor.await.ok()?;
        let stretch = read_on(inputs, move |it| {
            compare(it, second.address(), page, cursor)
        });
        let stretch = stretch.await.ok()?;
        let unknown = match stretch.unknown.clone() {
            none if none.is_empty() => None,
            some => Some(ask(Call::NotePaths(some)).await?.try_into().ok()?),
        };
        let (more, lacks_none) = (stretch.more, unknown.is_none());
        let found = run_early(
            inputs,
            move |_| lacks_none,
            move |it| it.settle(third.address(), stretch, unknown),
        );
        Some((found.await.ok()?, more))
    };
    let mut found_any = false;
    while let Some((found, _)) = page().await.filter(|(found, more)| *found || *more) {
        found_any |= found;
    }
    found_any
}

/// Whether it found a note. Any trouble leaves them for the next time.
async fn search_on(inputs: &Sender<Input>, client: &Client) -> Option<bool> {
    let next = run_on(inputs, |it| {
        let oldest = it.store.listed.unsearched.iter().take(NOTES_A_PAGE);
        Ok((
            Vec::from_iter(oldest.copied()),
            it.wallet.progress().seen.height,
        ))
    });
    let (positions, height) = next.await.ok()?;
    let range = *positions.first()?..positions.last()? + 1;
    let reply = client.call(Call::NotePaths(positions.clone()).at_least(height));
    let page = reply.await.ok()?.answer.try_into().ok()?;
    let search = run_on(inputs, move |driver| {
        let known = driver.store.book().notes_in(&range)?;
        let consumed = driver.store.book().consumed_in(&range)?;
        let (now, listed) = (driver.now(), &mut driver.store.listed);
        let is_unread = |at| at >= listed.floor && !known.contains(&at);
        let is_new = |at| is_unread(at) && listed.unsearched.contains(&at) && range.contains(&at);
        let found =
            (driver.wallet).take_missed(now, &driver.handles.headers, page, is_new, &consumed);
        // One that was found stays until the file has it.
        for at in positions {
            if !is_unread(at) || driver.wallet.has_searched(at) {
                driver.store.has_new_listing |= listed.unsearched.remove(&at);
            }
        }
        found.map_err(unreachable)
    });
    search.await.ok()
}

#[test]
fn no_gateway_can_keep_another_from_listing_a_stretch() {
    let listed = |ends: &[(&str, u64)]| Listed {
        ends: ends.iter().map(|it| (it.0.into(), it.1)).collect(),
        ..Listed::default()
    };
    assert_eq!(listed(&[("liar", 900)]).next_for("new"), 0);
    let listed = listed(&[("liar", 900), ("honest", 40), ("away", 7)]);
    let next = ["liar", "honest", "away", "new"].map(|it| listed.next_for(it));
    assert_eq!(next, [900, 40, 40, 40]);
}
