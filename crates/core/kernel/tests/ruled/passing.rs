//! A payment above the caps can be sent back or claimed in parts, and that is no way around the caps.

use tally_kernel::{
    Condition, DAY_MS, Draft, Forbidden::*, Hold, KernelError, Moment, Note, Reclaim,
};

use crate::{common::Person, shop::*, tiers::OFFICER};

/// The shop holds 1,000, and its caps are 1,100 and 150 a day.
const LARGE: u64 = 5000;

impl Shop {
    fn returnable(&self, amount: u64) -> Note {
        Note {
            return_address: Some(self.customer.address),
            ..self.own.note(amount)
        }
    }

    fn passing(&self, who: Who, notes: &[Note], outputs: &[(&Person, Note)]) -> Draft {
        let draft = self.taking(who, notes);
        Draft {
            outputs: outputs
                .iter()
                .map(|(to, it)| (it.clone(), to.address))
                .collect(),
            ruled: draft.ruled.clone().filter(|_| self.rules.is_some()),
            ..draft
        }
    }

    fn sending_back(&self, who: Who, amount: u64) -> Draft {
        let back = (&self.customer, self.customer.note(amount));
        self.passing(who, &[self.returnable(amount)], &[back])
    }

    /// Builds it with no regard for the rulebook, so that only the prover can refuse it.
    fn cheat(&self, draft: Draft) -> Result<(), KernelError> {
        let tiers = None;
        self.execute(&self.sign(Draft { tiers, ..draft }, OWNER.1).unwrap())
    }
}

fn plain_and_ruled() -> [Shop; 2] {
    [Shop::under_tiers(None), Shop::ruled_under_tiers()]
}

#[test]
fn a_payment_above_both_caps_goes_back_whole_and_uses_none_of_the_day() {
    for mut shop in plain_and_ruled() {
        for _ in 0..2 {
            shop.commit(shop.sending_back(OWNER, LARGE), 1).unwrap();
        }
        assert_eq!(shop.state.balance, 1000);
        let payment = (&shop.customer, shop.customer.note(150));
        shop.commit(shop.passing(OWNER, &[], &[payment]), 1)
            .unwrap();
        shop.state.balance = 2 * LARGE;
        shop.commit(shop.sending_back(OWNER, 1), 1).unwrap();
    }
}

#[test]
fn a_payment_is_claimed_as_far_as_there_is_room_and_its_rest_waits() {
    for mut shop in plain_and_ruled() {
        let part = |shop: &Shop, kept| {
            let rest = (&shop.own, shop.own.note(LARGE - kept));
            shop.passing(OWNER, &[shop.own.note(LARGE)], &[rest])
        };
        assert_eq!(shop.cheat(part(&shop, 101)), forbidden(BalanceCap));
        shop.commit(part(&shop, 100), 1).unwrap();
        assert_eq!(shop.state.balance, 1100);
    }
}

#[test]
fn nothing_else_passes_the_daily_cap() {
    for shop in plain_and_ruled() {
        let (own, customer, stranger) = (&shop.own, &shop.customer, &shop.collector());
        let (sale, back) = (shop.returnable(LARGE), customer.note(LARGE));
        let on = |condition| Note {
            condition,
            ..back.clone()
        };
        let reclaim = Condition::Reclaimable(Reclaim {
            sender: own.address.account,
            from: Moment::Clock(0),
        });
        let hold = Condition::Hold(Hold {
            opens_ms: 0,
            expires_ms: DAY_MS,
            is_cancellable: true,
        });
        let returnable = |note| Note {
            return_address: Some(own.address),
            ..note
        };
        let own_payment = Note {
            return_address: Some(customer.address),
            condition: reclaim,
            ..stranger.note(LARGE)
        };
        let change = Note {
            condition: Condition::Change { hold: 7 },
            ..sale.clone()
        };
        let one = |input: &Note, to, output| (vec![input.clone()], vec![(to, output)]);
        let cheats = [
            ("to another", one(&sale, stranger, stranger.note(LARGE))),
            (
                "with no return address",
                one(&own.note(LARGE), customer, back.clone()),
            ),
            (
                "with some of the balance",
                one(&sale, customer, customer.note(LARGE + 1)),
            ),
            ("in part", one(&sale, customer, customer.note(LARGE - 1))),
            (
                "as a note that goes further",
                one(&sale, customer, returnable(back.clone())),
            ),
            (
                "as one that can be taken back",
                one(&sale, customer, on(reclaim)),
            ),
            ("as a hold", one(&sale, customer, returnable(on(hold)))),
            (
                "the account's own, taken back",
                one(&own_payment, customer, back.clone()),
            ),
            ("change", one(&change, customer, back.clone())),
            ("the balance, parked", one(&sale, own, own.note(LARGE + 1))),
            (
                "a rest that goes further",
                one(&sale, own, returnable(own.note(LARGE))),
            ),
            (
                "beside a payment",
                (
                    vec![sale.clone()],
                    vec![(customer, back.clone()), (stranger, stranger.note(1))],
                ),
            ),
            (
                "twice",
                (
                    vec![shop.returnable(500)],
                    vec![(customer, customer.note(500)); 2],
                ),
            ),
            (
                "beside a claim",
                (
                    vec![sale.clone(), own.note(LARGE)],
                    vec![(customer, back.clone())],
                ),
            ),
        ];
        for (name, (inputs, outputs)) in cheats {
            let draft = shop.passing(OWNER, &inputs, &outputs);
            assert_eq!(shop.cheat(draft), forbidden(DailyCap), "{name}");
        }
    }
}

#[test]
fn the_accounts_own_policy_still_binds_what_is_sent_back() {
    let mut shop = Shop::ruled_under_tiers();
    for (who, why) in [
        (TILL, NoRefund),
        (CLERK, RoleAmount),
        (DIRECTOR, NeedsApproval),
    ] {
        let refused = shop.commit(shop.sending_back(who, LARGE), who.1);
        assert_eq!(refused, forbidden(why));
    }
}

#[test]
fn a_fee_is_due_on_all_that_is_kept_and_what_was_allowed_before_has_the_same_effects() {
    let mut shop = Shop::ruled_under_tiers();
    let capped = shop.certificate(OFFICER, |it| it.tier.daily_cap = Some(150));
    shop.install(Some(capped)).unwrap();
    let books = |shop: &Shop| {
        (
            shop.state.balance,
            shop.rules.as_ref().unwrap().counters.sent,
        )
    };
    shop.commit(shop.sending_back(OWNER, 100), 1).unwrap();
    assert_eq!(books(&shop), (998, 100));
    shop.commit(shop.sending_back(OWNER, LARGE), 1).unwrap();
    assert_eq!(books(&shop), (998, 100));
    let rest = (&shop.own, shop.own.note(LARGE - 200));
    let part = shop.passing(OWNER, &[shop.own.note(LARGE)], &[rest]);
    assert!(shop.cheat(part.clone()).is_err());
    shop.commit(part, 1).unwrap();
    assert_eq!(books(&shop), (998 + 197, 100));
}

/// Every pair of one note in and one note out, each above both caps.
#[test]
fn what_passes_the_caps_ends_where_its_payer_could_have_sent_it() {
    for shop in plain_and_ruled() {
        let people = [&shop.own, &shop.customer, &shop.collector()];
        let reclaim = |sender: &Person| {
            Condition::Reclaimable(Reclaim {
                sender: sender.address.account,
                from: Moment::Clock(0),
            })
        };
        let hold = Condition::Hold(Hold {
            opens_ms: 0,
            expires_ms: DAY_MS,
            is_cancellable: true,
        });
        let (own, theirs) = (reclaim(people[0]), reclaim(people[1]));
        let change = Condition::Change { hold: 7 };
        let mut notes = Vec::new();
        for to in people {
            for condition in [Condition::Final, own, theirs, hold, change] {
                let addresses = people.map(|it| Some(it.address));
                for return_address in addresses.into_iter().chain([None]) {
                    let note = Note {
                        condition,
                        return_address,
                        ..to.note(LARGE)
                    };
                    notes.push((to, note));
                }
            }
        }
        let (account, mut allowed) = (shop.own.address.account, 0);
        for ((_, input), (to, output)) in
            (notes.iter()).flat_map(|input| notes.iter().map(move |output| (input, output)))
        {
            for amount in [LARGE - 101, LARGE - 100, LARGE, LARGE + 1] {
                let made = Note {
                    amount,
                    ..output.clone()
                };
                let draft = shop.passing(OWNER, std::slice::from_ref(input), &[(to, made)]);
                let (honest, tiers) = (shop.sign(draft.clone(), OWNER.1), None);
                let Ok(signed) = honest.or_else(|_| shop.sign(Draft { tiers, ..draft }, OWNER.1))
                else {
                    continue;
                };
                if shop.execute(&signed).is_err() {
                    continue;
                }
                allowed += 1;
                let goes_back = amount == LARGE && input.return_address == Some(to.address);
                assert!(
                    input.recipient == account
                        && matches!(
                            input.condition,
                            Condition::Final | Condition::Reclaimable(_)
                        )
                        && (output.condition, output.return_address) == (Condition::Final, None)
                        && (goes_back || output.recipient == account)
                        && signed.witness.new.balance + amount == 1000 + LARGE
                        && (1000..=1100).contains(&signed.witness.new.balance),
                    "{input:?} became {amount} in {output:?}"
                );
            }
        }
        // Of each of three conditions: two amounts to itself with four return addresses, and two ways back.
        assert_eq!(allowed, 3 * (2 * 4 + 2));
    }
}
