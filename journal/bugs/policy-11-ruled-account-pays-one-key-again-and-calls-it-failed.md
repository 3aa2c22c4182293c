# policy-11: a ruled account paid one key at every repeat, and then called it failed

**Found by** a model that tested policies and tiers.

**How it showed.** Under a key that begins with U+FDD0, three runs paid three times. Other payments in the same transaction were called failed too.

**Cause.** That character marks the keys that a reader makes up, as for a fee. A reader disbelieved any annex with such a key, also its own, so the orders in it never ended.

**Fix.** No new order may have such a key, and one that an earlier release saved is withdrawn when the wallet loads. A reader now believes such an annex, and gives that one order a made-up name, so the other payments of its transaction count as paid.

**Other options.** A refusal in `Key::new` would make old records and files unreadable.

**Test.** `wallets::ways_in::no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key`.

**Cost.** A plain account could pay under such a key, and now cannot. One that it has paid is still answered as a repeat.
