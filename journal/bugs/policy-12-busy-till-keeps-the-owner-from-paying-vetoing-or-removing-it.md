# policy-12: A busy till keeps the owner from paying, vetoing or removing it

**Found by** a model that tested policies and tiers.

**How it showed.** At 20 sales a second, each of the owner's orders ended as `unknown` after 30 s.

**Cause.** A gateway tells the winner of a nonce the first 21 bytes of the loser's record, in which the winner looks for its account's check. A ruled record has that check in its annex, so every loser looked like a stranger.

**Fix.** A record that splits as a ruled one gives a lost race for each start. A gateway cannot tell it from a long plain record, so it sends both. The bytes of a lost race are unchanged, so a till of 0.5.0 needs no update.
`RuledRecord` moved to `tally-protocol`, since gateways do not link the kernel.

**Test.** `a_busy_till_makes_way_for_its_owners_veto` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs).

**Cost.** A ruled account's lost race takes two of the 16 places that a gateway keeps for the account. A changed wallet never makes way, and `daily_transactions` stays the bound on that.
