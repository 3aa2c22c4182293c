//! The operator has given up old blocks that the wallet had seen.

use std::ops::Range;

use tally_api::{Call, Cause, Refusal, pb::OldBlock};
use tally_wallet_machine::Event;

use crate::{
    chain::OPENING_BALANCE,
    world::{Device, Fate, World},
};

fn give_up(device: &mut Device, hole: Range<u64>) {
    device.network = Box::new(move |call| match call {
        Call::Header { block: Some(block) } if hole.contains(block) => Fate::refuse(Refusal {
            old_block: Some(Box::new(OldBlock {
                given_up_until: hole.end,
                ..OldBlock::default()
            })),
            ..Refusal::new(Cause::NotHereYet, "given up")
        }),
        _ => Fate::Deliver,
    });
}

#[test]
fn a_wallet_whose_last_block_was_given_up_goes_on_unless_a_loss_was_recorded_among_those() {
    for is_payment_lost in [false, true] {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        world.close(10);
        let before = world.chain.tip().height;
        world.pay(&mut payer, "old", to, 700);
        world.close(10);
        let hole = before + 1..world.chain.tip().height + 1;
        world.close(10);
        let kept = if is_payment_lost { before } else { hole.end };
        world.lose_blocks(kept, (true, 50));
        let mut payer = payer.restarted();
        give_up(&mut payer, hole);
        payer.sync();
        world.finish(&mut [&mut payer]);
        let losses = payer.count(|it| matches!(it, Event::BlocksLost { .. }));
        assert_eq!(losses, usize::from(is_payment_lost));
        world.pay(&mut payer, "new", to, 1);
        let spent = if is_payment_lost { 1 } else { 701 };
        assert_eq!(payer.balance(), OPENING_BALANCE - spent);
    }
}
