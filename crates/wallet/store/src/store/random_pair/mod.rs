//! Two files of one shop, through kills, cuts, old backups, restores, closings and lost blocks. No
//! final answer may change, and the saved statements together must be those of a file that never closes.

mod bulk;
mod events;
mod ledger;

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::PathBuf,
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use self::ledger::Ledger;
use super::tests::network;
use crate::{
    Change, Error, Keys, Movement, PaymentRequest, RequestSender, RequestStatus, Seed, Store,
    Writer,
};

const DAY_MS: u64 = 24 * 3600 * 1000;

struct Server {
    store: Store,
    path: PathBuf,
    sender: RequestSender,
    height: usize,
    /// The statements of the periods that this file has closed.
    saved: Vec<Movement>,
    /// Whether it gets round to saving how far its partner has come.
    notes_agreed: bool,
    _dir: TempDir,
}

#[derive(Clone)]
struct Backup {
    file: Vec<u8>,
    height: usize,
    saved: Vec<Movement>,
}

fn keys() -> Keys {
    Keys::new(&Seed::from_bytes([1; 32]), &network().keyring.network())
}

impl Server {
    /// With no backup, it is restored from the phrase.
    fn start(backup: Option<Backup>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("wallet");
        match &backup {
            Some(it) => fs::write(&path, &it.file).unwrap(),
            None => Store::create(&path, &network(), &keys(), None).unwrap(),
        }
        let store = Store::open(&path, None).unwrap();
        store
            .book
            .connection
            .execute_batch("PRAGMA synchronous = OFF")
            .unwrap();
        let (height, saved) = backup.map(|it| (it.height, it.saved)).unwrap_or_default();
        Self {
            store,
            path,
            sender: RequestSender::default(),
            height,
            saved,
            notes_agreed: true,
            _dir: dir,
        }
    }

    /// As in a large file, the sales of its next writes go into piles.
    fn pile_up(&mut self, piles: bool) {
        let every_write = super::bulk::Thresholds { rows: 1, ids: 0 };
        self.store.bulk = if piles {
            every_write
        } else {
            Default::default()
        };
    }

    fn back_up(&self) -> Backup {
        Backup {
            file: fs::read(&self.path).unwrap(),
            height: self.height,
            saved: self.saved.clone(),
        }
    }

    fn set_answering(&mut self, answers: bool) {
        let far = std::time::Instant::now() + std::time::Duration::from_millis(DAY_MS);
        self.store
            .set_answers_until(answers.then_some(far))
            .unwrap();
    }

    fn read(&mut self, ledger: &Ledger) {
        if self.height < ledger.blocks.len() {
            self.store
                .apply(&ledger.changes_after(self.height))
                .unwrap();
            self.height = ledger.blocks.len();
        }
    }

    fn read_again(&mut self, ledger: &Ledger) {
        self.store.apply(&[Change::StartOver]).unwrap();
        self.store.apply(&ledger.changes_after(0)).unwrap();
        self.store.apply(&[Change::Reread]).unwrap();
        self.height = ledger.blocks.len();
        if self.saved.iter().any(|it| it.height > self.height as u64) {
            let last = self.store.book.statements_void_after().unwrap();
            self.saved
                .retain(|it| it.height <= last.expect("the loss is named"));
        }
    }

    /// One call. Says whether `other` is known to have everything.
    fn send(&mut self, other: &mut Self, prevails: bool, now_ms: u64, rng: &mut StdRng) -> bool {
        let changes = self
            .sender
            .poll_changes(&self.store.book, rng.random_range(1..8))
            .unwrap();
        let answer = other
            .store
            .copy_requests(&changes, prevails, now_ms)
            .unwrap();
        if rng.random_ratio(1, 5) {
            return false;
        }
        self.store.take_back_refused(&answer).unwrap();
        let is_done = changes.were_the_last(&answer);
        self.sender.handle_answer(&changes, answer);
        if is_done && self.notes_agreed {
            self.store.note_agreed(&changes).unwrap();
        }
        is_done
    }

    fn count_lost(&self) -> u64 {
        self.store.book.count_lost().unwrap()
    }

    fn learn_losses_of(&mut self, other: &Self) {
        let mut cursor = crate::LostCursor::default();
        loop {
            let (page, next) = other.store.book.lost_payments(cursor, 3).unwrap();
            self.store.copy_lost_payments(&page).unwrap();
            if page.is_last() {
                break;
            }
            cursor = next;
        }
        assert_eq!(self.count_lost(), other.count_lost());
    }

    fn open_rows(&self) -> Vec<Movement> {
        self.store
            .book
            .statement(None, 0..=u64::MAX, usize::MAX)
            .unwrap()
    }

    fn close(&mut self, to_ms: u64, is_cut_off: bool) {
        let period = match self.store.book.period(to_ms) {
            Err(Error::PeriodClosed { .. }) => return,
            period => period.unwrap(),
        };
        let rows = self.open_rows().into_iter();
        self.saved
            .extend(rows.filter(|it| it.height <= period.last_height));
        self.store.end_period(period, None).unwrap();
        while !is_cut_off && !self.store.move_some_out(&mut Default::default()).unwrap() {}
        let again = self.store.book.statement(None, 0..=to_ms, 1);
        assert!(self.saved.is_empty() || matches!(again, Err(Error::PeriodClosed { .. })));
    }

    /// Every cursor that it gives out is one that it takes.
    fn check_cursors(&self) {
        let (book, mut after) = (&self.store.book, None);
        while let Some(next) = book.arrivals(after.as_deref(), 1).unwrap().pop() {
            after = Some(next.cursor);
        }
        if let Err(Error::PeriodClosed { cursor }) = book.arrivals(Some("0.0"), 1) {
            book.arrivals(Some(&cursor), 1).unwrap();
        }
        if let Err(Error::PeriodClosed { cursor }) = book.incoming(0, 1) {
            book.incoming(cursor.parse().unwrap(), 1).unwrap();
        }
        if let Err(Error::PeriodClosed { cursor }) = book.statement(None, 1..=1, 1) {
            let rest = book.statement(Some(&cursor), 0..=u64::MAX, usize::MAX);
            assert_eq!(rest.unwrap(), self.open_rows());
        }
    }
}

struct Shop {
    rng: StdRng,
    ledger: Ledger,
    leader: Server,
    follower: Server,
    is_paired: bool,
    /// It extends a request as a real server does, only while paired, and seldom saves what is agreed.
    is_as_served: bool,
    never_closed: Server,
    backups: Vec<Backup>,
    ids: usize,
    links: Vec<PaymentRequest>,
    /// A withdrawal with no answer may still take effect, if it changes no payment.
    maybe_withdrawn: HashSet<String>,
    /// The final answers so far, by what they are about.
    answers: HashMap<String, String>,
}

impl Shop {
    fn new(seed: u64, is_as_served: bool) -> Self {
        let mut shop = Self {
            rng: StdRng::seed_from_u64(seed),
            ledger: Ledger::new(keys().account()),
            leader: Server::start(None),
            follower: Server::start(None),
            is_paired: false,
            is_as_served,
            never_closed: Server::start(None),
            backups: Vec::new(),
            ids: 0,
            links: Vec::new(),
            maybe_withdrawn: HashSet::new(),
            answers: HashMap::new(),
        };
        shop.meet();
        shop
    }

    fn meet(&mut self) {
        let notes_agreed = !self.is_as_served || self.ledger.now_ms.is_multiple_of(16_000);
        (self.leader.notes_agreed, self.follower.notes_agreed) = (notes_agreed, notes_agreed);
        let Self {
            leader,
            follower,
            ledger,
            rng,
            ..
        } = self;
        follower.read(ledger);
        let mut are_done = [false; 2];
        while are_done != [true; 2] {
            match rng.random() {
                true => are_done[0] = leader.send(follower, true, ledger.now_ms, rng),
                false => are_done[1] = follower.send(leader, false, ledger.now_ms, rng),
            }
        }
        leader.set_answering(true);
        follower.set_answering(true);
        self.is_paired = true;
    }

    fn request(&mut self, id: usize, is_answered: bool) -> Option<PaymentRequest> {
        let (store, id) = (&mut self.leader.store, id.to_string());
        let request = PaymentRequest {
            id: Some(id.clone()),
            amount: Some(if self.rng.random_ratio(1, 8) { 90 } else { 250 }),
            expires: Some(self.ledger.now_ms / 1000 + self.rng.random_range(1..12)),
            ..PaymentRequest::new(store.book.address().unwrap())
        };
        let first = store.book.shared_terms(&id).unwrap();
        let extended = first.filter(|it| self.is_as_served && request.terms().outlasts(it));
        if let Some(first) = extended {
            self.is_paired.then_some(())?;
            store.begin_extension(id, first).unwrap();
        }
        let request = store.add_request(&request);
        store.apply(&[]).unwrap();
        let request = request.ok()?;
        if extended.is_some() && is_answered {
            self.meet();
            self.leader.store.end_extension(request.clone()).unwrap();
        }
        Some(request)
    }

    fn change_a_request(&mut self, is_answered: bool) {
        let id = self.rng.random_range(self.ids.saturating_sub(3)..=self.ids);
        self.ids = self.ids.max(id + 1);
        let withdraws = self.rng.random_ratio(1, 3);
        let has_changed = match withdraws {
            true => {
                let (time_ms, clock_ms) = (self.ledger.now_ms, self.ledger.now_ms);
                let (store, read_to) = (
                    &mut self.leader.store,
                    crate::store::ReadTo { time_ms, clock_ms },
                );
                store
                    .withdraw_request(&id.to_string(), read_to, false)
                    .is_ok()
            }
            false => {
                let link = self.request(id, is_answered);
                self.links.extend(link.clone().filter(|_| is_answered));
                link.is_some()
            }
        };
        if withdraws && !is_answered {
            self.maybe_withdrawn.insert(id.to_string());
        }
        if is_answered && has_changed {
            // The shop itself may renew or withdraw a request that has expired.
            self.answers
                .retain(|about, it| *about != id.to_string() || it != "Expired");
        }
    }

    fn pay(&mut self) {
        let back = self.rng.random_range(0..4);
        if let Some(mut link) = self.links.iter().nth_back(back).cloned() {
            link.stamp = link.stamp.filter(|_| self.rng.random());
            let payment = link.payment(None).unwrap();
            self.ledger.pay(
                payment.amount - u64::from(self.rng.random_ratio(1, 6)),
                payment.memo,
            );
        }
    }

    fn old_file(&mut self) -> Server {
        let which = self.rng.random_range(0..=self.backups.len());
        Server::start(self.backups.get(which).cloned())
    }

    fn step(&mut self) {
        match self.rng.random_range(0..40) {
            0..10 => self.change_a_request(true),
            10..17 => self.pay(),
            17..23 => self
                .ledger
                .claim(u64::from(self.rng.random_ratio(1, 8)) * DAY_MS),
            23..27 if self.is_paired => {
                // The leader is killed with changes that it has saved, and neither sent nor answered.
                (0..3).for_each(|_| self.change_a_request(false));
                let restarted = Server::start(Some(self.leader.back_up()));
                self.leader = std::mem::replace(&mut self.follower, restarted);
                self.is_paired = false;
            }
            27 => {
                self.follower.set_answering(false);
                self.is_paired = false;
            }
            28 => (self.follower, self.is_paired) = (self.old_file(), false),
            29 => {
                // Both stop. One starts on an old file, and sells before the last leader joins it.
                self.follower = Server::start(Some(self.leader.back_up()));
                self.leader = self.old_file();
                self.leader.set_answering(true);
                self.leader.read(&self.ledger);
                let link = self.request(self.ids, true);
                self.links.extend(link);
                self.ids += 1;
                self.meet();
            }
            30..34 => self.meet(),
            34 => self.backups.push(self.leader.back_up()),
            35..38 => {
                let to_ms = self.ledger.now_ms - self.rng.random_range(1..5000);
                let server = if self.rng.random() {
                    &mut self.leader
                } else {
                    &mut self.follower
                };
                server.read(&self.ledger);
                server.close(to_ms, self.rng.random_ratio(1, 4));
            }
            38 => self.lose_blocks(),
            _ => self.ledger.now_ms += 2000,
        }
        self.leader.read(&self.ledger);
        self.never_closed.read(&self.ledger);
        if self.is_paired {
            self.meet();
        }
    }

    fn lose_blocks(&mut self) {
        self.meet();
        for server in [&mut self.leader, &mut self.follower] {
            // A new file has read no block if the chain has none.
            let news = self.ledger.changes_after(self.ledger.blocks.len());
            server.store.apply(&news).unwrap();
            server.learn_losses_of(&self.never_closed);
        }
        let lost = self.rng.random_range(0..12);
        self.ledger
            .lose_all_after(self.ledger.blocks.len().saturating_sub(lost));
        self.never_closed.read_again(&self.ledger);
        self.leader.read_again(&self.ledger);
        // The follower starts, and sends what it has before it finds the loss.
        let Self {
            leader,
            follower,
            ledger,
            rng,
            ..
        } = self;
        follower.sender = RequestSender::default();
        while !follower.send(leader, false, ledger.now_ms, rng) {}
        follower.read_again(ledger);
        self.meet();
        let paid = self
            .never_closed
            .store
            .book
            .arrivals(None, usize::MAX)
            .unwrap();
        for id in self.links.iter().filter_map(|it| it.id.as_ref()) {
            let [found, partners] =
                [&self.leader, &self.follower].map(|it| it.store.book.requested(id).unwrap());
            assert_eq!(found.is_some(), partners.is_some(), "{id}");
            let settled_by = found.and_then(|it| it.settled_by);
            assert!(settled_by.is_none_or(|note| paid.iter().any(|it| it.note == note)));
        }
        self.leader.learn_losses_of(&self.follower);
        self.follower.learn_losses_of(&self.leader);
        assert_eq!(self.leader.count_lost(), self.never_closed.count_lost());
        assert_eq!(self.follower.count_lost(), self.never_closed.count_lost());
        self.answers.clear();
        self.backups.clear();
        self.links.clear();
        self.ids += 100;
    }

    fn check(&mut self) {
        let follower = self.is_paired.then_some(&self.follower);
        for server in [&self.leader].into_iter().chain(follower) {
            let mut stays = |about: String, answer: Option<String>| match answer {
                Some(it) if it == "Withdrawn" && self.maybe_withdrawn.remove(&about) => {
                    let earlier = self.answers.insert(about, it);
                    assert!(matches!(
                        earlier.as_deref(),
                        None | Some("Expired" | "Withdrawn")
                    ));
                }
                Some(it) => assert_eq!(
                    *self.answers.entry(about.clone()).or_insert(it.clone()),
                    it,
                    "{about}"
                ),
                None => assert_eq!(self.answers.get(&about), None, "{about}"),
            };
            for link in &self.links {
                let id = link.id.clone().unwrap();
                let found = server
                    .store
                    .book
                    .requested(&id)
                    .unwrap()
                    .expect("it was confirmed");
                let answer = match found.status_at(self.ledger.now_ms) {
                    RequestStatus::Open => None,
                    RequestStatus::Paid | RequestStatus::Closed => {
                        Some(format!("{:?}", found.settled_by))
                    }
                    it @ (RequestStatus::Expired | RequestStatus::Withdrawn) => {
                        Some(format!("{it:?}"))
                    }
                    other => panic!("{id} reads {other:?}"),
                };
                stays(id, answer);
                for it in found.payments {
                    stays(
                        it.note.to_string(),
                        Some(format!("{:?}", (it.late, it.underpaid)))
                            .filter(|_| it.duplicate_of.is_none()),
                    );
                }
            }
            assert_eq!(
                [server.saved.clone(), server.open_rows()].concat(),
                self.never_closed.open_rows()
            );
            server.check_cursors();
        }
    }
}

#[test]
fn no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement() {
    // Each of the others closes a period or leads on a file that is stale, restored or about to lose blocks.
    for seed in (0..40).chain([66, 280, 311, 567, 791, 832, 1516]) {
        run(seed, false);
    }
}

#[test]
fn a_later_expiry_stands_from_the_moment_that_it_is_confirmed() {
    for seed in (0..40).chain([791, 1404, 2882]) {
        run(seed, true);
    }
}

#[test]
fn a_pair_whose_sales_are_partly_in_piles_answers_as_a_file_with_none() {
    for seed in 0..12 {
        let mut shop = Shop::new(seed, seed % 2 == 0);
        for step in 0..100 {
            shop.leader.pile_up(step % 4 > 0);
            shop.follower.pile_up(true);
            shop.step();
            shop.check();
        }
    }
}

fn run(seed: u64, is_as_served: bool) {
    println!("seed {seed}");
    let mut shop = Shop::new(seed, is_as_served);
    for _ in 0..100 {
        shop.step();
        shop.check();
    }
}

#[test]
fn the_expiry_that_a_survivor_gives_out_stands_though_it_then_leads_on_a_backup() {
    // The leader is killed after so many steps of an extension.
    for steps in 0..4 {
        let mut shop = Shop::new(1, true);
        let first = shop.request(0, true).unwrap();
        shop.meet();
        let (now_ms, backup) = (shop.ledger.now_ms, shop.follower.back_up());
        let later = PaymentRequest {
            expires: first.expires.map(|it| it + 900),
            ..first.clone()
        };
        let (leader, follower, rng) = (&mut shop.leader, &mut shop.follower, &mut shop.rng);
        leader.notes_agreed = false;
        (leader.store.begin_extension("0".into(), first.terms())).unwrap();
        let later = leader.store.add_request(&later).unwrap();
        leader.store.apply(&[]).unwrap();
        for step in 0..steps {
            match step {
                1 => leader.store.end_extension(later.clone()).unwrap(),
                _ => while !leader.send(follower, true, now_ms, rng) {},
            }
        }
        let expiry = |it: &Server| it.store.book.shared_terms("0").unwrap().unwrap().expires;
        let given = expiry(follower);
        assert!(steps < 3 || given == later.expires, "it was confirmed");

        shop.ledger.now_ms += 60_000;
        shop.follower = Server::start(Some(shop.leader.back_up()));
        shop.leader = Server::start(Some(backup));
        shop.meet();
        for server in [&shop.leader, &shop.follower] {
            assert!(expiry(server) >= given, "killed after {steps} steps");
        }
    }
}

#[test]
fn bare_cursors_hold_only_for_an_account_on_which_release_0_4_0_has_claimed() {
    for earlier in [None, Some(0), Some(1), Some(2)] {
        let (mut ledger, mut server) = (Ledger::new(keys().account()), Server::start(None));
        for claim in 0..3 {
            ledger.pay(5, String::new());
            ledger.claim(0);
            if let Some(Change::Settled(it)) = ledger.blocks.last_mut()
                && earlier == Some(claim)
            {
                Arc::get_mut(it).unwrap().writer = Writer::Earlier;
            }
        }
        server.read(&ledger);
        let left = [0, 1024, 2048, 3072].map(|it| server.store.book.incoming(it, 9).ok());
        let expected = [
            Some(3),
            earlier.and(Some(2)),
            earlier.and(Some(1)),
            earlier.and(Some(0)),
        ];
        assert_eq!(left.map(|it| Some(it?.len())), expected, "{earlier:?}");
    }
}

#[test]
fn both_files_name_the_void_rows_of_the_last_loss() {
    let mut ledger = Ledger::new(keys().account());
    let [mut closer, mut other] = [(); 2].map(|()| Server::start(None));
    // The last loss goes back past the others.
    for kept in [2, 4, 1] {
        for _ in 0..2 {
            ledger.pay(5, String::new());
            ledger.claim(0);
        }
        closer.read(&ledger);
        closer.close(ledger.now_ms, false);
        ledger.lose_all_after(kept);
        closer.read_again(&ledger);
        other.read_again(&ledger);
        let stale = other.store.book.lost_payments(Default::default(), 0);
        closer.store.copy_lost_payments(&stale.unwrap().0).unwrap();
        other.learn_losses_of(&closer);
        for server in [&closer, &other] {
            let void_after = server.store.book.statements_void_after().unwrap();
            assert_eq!(void_after, Some(kept as u64 / 2 * 2));
        }
    }
}

#[test]
fn a_closing_names_the_webhook_whose_cursor_the_account_lacks() {
    let (mut ledger, mut server) = (Ledger::new(keys().account()), Server::start(None));
    ledger.pay(5, String::new());
    ledger.claim(0);
    server.read(&ledger);
    let period = server.store.book.period(ledger.now_ms).unwrap();
    let refusal = server.store.end_period(period, Some(7777)).unwrap_err();
    assert!(refusal.to_string().contains("-webhook-cursor"), "{refusal}");
}
