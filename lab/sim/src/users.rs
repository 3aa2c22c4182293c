//! What people do with their wallets.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tally_wallet::{Action, Order, Payment};

use crate::device::Device;
use crate::network::Network;
use crate::oracle::Oracle;
use crate::setting::{ACCOUNTS, FUNDED, ISSUER, OPENING_BALANCE, Setting, pick};

/// Longer than any run.
const PATIENT: Duration = Duration::from_secs(3600);

/// The account that each device holds. Two accounts have a second device.
pub const ACCOUNT_OF_DEVICE: [usize; ACCOUNTS + 2] = [0, 1, 2, 3, 4, 5, 1, 4];

/// Has one running device do one thing.
pub fn act(
    net: &mut Network,
    setting: &Setting,
    oracle: &mut Oracle,
    devices: &mut [Device],
) -> Result<()> {
    let device = &mut devices[net.rng.random_range(0..devices.len())];
    if !net.is_running(device.node()) {
        return Ok(());
    }
    match net.rng.random_range(0..12) {
        0..2 => device.wallet.claim(),
        2 => device.wallet.sync(),
        3 => device.wallet.reclaim_all(),
        4 => device.back_up(),
        5 => {
            // Most of these notes are final or claimed, and the wallet says so.
            let note = device.sent_notes.last().copied();
            _ = note.map(|note| device.wallet.reclaim(note));
        }
        _ => {
            let (account, node) = (device.account, device.node());
            let order = draw_order(net, setting, oracle, account);
            let on_every_device = net.chance(0.2);
            let holders = devices.iter_mut().filter(|other| other.account == account);
            for holder in holders.filter(|other| on_every_device || other.node() == node) {
                if holder.node() != node {
                    oracle.shared(&order.key);
                }
                if net.is_running(holder.node()) {
                    holder.order(setting, order.clone())?;
                    holder.poll(net, setting, oracle)?;
                }
            }
            return Ok(());
        }
    }
    device.poll(net, setting, oracle)
}

/// A payment that has no excuse to fail, if the account is funded.
pub fn sure_order(
    net: &mut Network,
    setting: &Setting,
    oracle: &mut Oracle,
    account: usize,
) -> Order {
    let action = Action::Pay(payment(net, setting, account));
    Order {
        key: oracle.new_order(FUNDED.contains(&account)),
        action,
        give_up_at: PATIENT,
    }
}

fn draw_order(net: &mut Network, setting: &Setting, oracle: &mut Oracle, account: usize) -> Order {
    let amount = net.rng.random_range(1..300);
    let (action, give_up_at) = match net.rng.random_range(0..10) {
        0..5 if account == ISSUER => (Action::Mint(amount), PATIENT),
        5 if account == ISSUER => (Action::Redeem(amount), PATIENT),
        6 => {
            let overdraft = Payment {
                amount: 10 * OPENING_BALANCE,
                ..payment(net, setting, account)
            };
            (Action::Pay(overdraft), PATIENT)
        }
        7..10 => {
            let patience = Duration::from_millis(pick(&mut net.rng, &[100, 1000, 10_000]));
            (
                Action::Pay(payment(net, setting, account)),
                net.now + patience,
            )
        }
        _ => return sure_order(net, setting, oracle, account),
    };
    let key = oracle.new_order(false);
    Order {
        key,
        action,
        give_up_at,
    }
}

fn payment(net: &mut Network, setting: &Setting, from: usize) -> Payment {
    let to = (from + net.rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
    Payment {
        reclaim_after: pick(&mut net.rng, &[None, None, Some(0), Some(8)]),
        ..Payment::new(setting.keys[to].address(), net.rng.random_range(1..100))
    }
}
