//! Has a real wallet build each payment, and seals it as its phone would at the time that it is due.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_api::{
    CallBody, ReplyBody,
    datagram::{self, DatagramCall, ReplyKey, unix_time},
};
use tally_node::ClientFile;
use tally_protocol::{HeaderChecker, IntentId};
use tally_wallet_machine::{Action, Event, Keys, Order, Output, Time, Wallet};

use crate::Accounts;

const PAYEES: usize = 10_000;
/// It outlasts the set-up and the run.
const GIVE_UP: Duration = Duration::from_secs(600);
/// The run starts once sealing has had this part of the time that building took. It needs a third.
const SEALING_TIME: f64 = 0.7;

pub(super) struct Payment {
    pub id: IntentId,
    /// From the start of the run.
    pub due: Duration,
    pub sealed: Vec<u8>,
    pub key: ReplyKey,
    /// How long after `due` it was sent.
    pub lateness: Duration,
    /// With how long after `due` it came.
    pub reply: Option<(Duration, Box<ReplyBody>)>,
}

/// One payment from each account. Also returns when the run must start.
pub(super) fn prepare(
    network: &ClientFile,
    accounts: &Accounts,
    clock_ms: u64,
    schedule: &[Duration],
) -> Result<(Instant, Vec<Payment>)> {
    let (began, keyring) = (Instant::now(), &network.keyring);
    let keys = |wallet: usize| Keys::new(&accounts.seed(wallet as u32), &keyring.network());
    let payees = (0..PAYEES.min(schedule.len())).into_par_iter();
    let payees: Vec<_> = (payees.map(|it| keys(schedule.len() + it).address())).collect();
    let headers = HeaderChecker::new(keyring.clone());
    let build = |payer| -> Result<(IntentId, CallBody)> {
        let mut wallet = Wallet::funded(keys(payer), keyring);
        wallet.remember_clock(Time::ZERO, clock_ms);
        // Zipf's law.
        let payee = (payees.len() as f64).powf(rand::random()) as usize - 1;
        let order = Order {
            key: 0.into(),
            action: Action::Pay(tally_wallet_machine::Payment::new(payees[payee], 1)),
            give_up_at: GIVE_UP,
        };
        wallet.order(keyring, order)?;
        let mut id = None;
        loop {
            let output = wallet.poll_output(Time::ZERO, &headers, &mut rand::rng());
            match output.context("a wallet sent no payment")? {
                Output::Event(Event::Submitted { transaction, .. }) => {
                    id = Some(transaction.intent.id());
                }
                Output::Send { request, .. } if let Some(id) = id => {
                    return Ok((id, request.into()));
                }
                _ => {}
            }
        }
    };
    let calls = (0..schedule.len()).into_par_iter().map(build);
    let calls: Vec<_> = calls.collect::<Result<_>>()?;

    let lead = began.elapsed().mul_f64(SEALING_TIME) + super::SETTLING;
    let (start, unix_start) = (Instant::now() + lead, unix_time() + lead);
    let seal = |((id, body), &due)| {
        let call = DatagramCall {
            body,
            sealed_at: unix_start + due,
            wants_directory: false,
        };
        let (sealed, key) = datagram::seal_request(&network.gateway_keys[0], call, 1)?;
        Ok(Payment {
            id,
            due,
            sealed,
            key,
            lateness: Duration::ZERO,
            reply: None,
        })
    };
    let payments = calls.into_par_iter().zip(schedule).map(seal);
    let payments = payments.collect::<Result<_>>()?;
    ensure!(Instant::now() < start, "sealing the payments took too long");
    Ok((start, payments))
}
