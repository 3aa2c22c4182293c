# policy-1: A till that joins with the owner's phrase gets the governing key

**Found by** a model that tested policies and tiers.

**How it showed.** A shopkeeper gave her one phrase to `member key`, and named that key as a till. After `join`, the till paid a stranger 9,000.

**Cause.** A phrase has two lines of keys, a maker's and a member's. A slot of the key box opened with either, and `join` took the first slot that opened. So the order of the roles chose the key.

**Fix.** A slot opens only for a stated `Origin`. `join` looks through every box for the member key, and takes the maker's only if no box ever had the member's. `join --as-maker` asks for the maker's.

**Weighed.** Preferring the member key in the newest box alone gives a removed till the account when it joins again. Never taking the maker's key unasked would break the owner who joins after a partner's rotation, as the manual of 0.5.0 tells her to.
A phrase whose member key was never named has only one key in the account, and gets from `join` what `restore` would give it.

**Test.** `a_till_with_the_owners_phrase_gets_the_owners_key_only_by_asking_for_it` in [the end-to-end tests](../../crates/cli/tests/end_to_end/wallets/succession.rs).

**Cost.** A maker's `join` reads the account's history twice, unless it has `--as-maker`. A till that has already joined as the owner holds that key until a rotation.
