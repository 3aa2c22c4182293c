# birch-6: one allowed transaction of a stolen till locked every device out of the account

**Found by** a model that tested the clients and connectors, with hand-made witnesses.

**How it showed.** The thief refunded 16 sales of 1. After that the owner's `pay` and `restore` said `locked_out`, and `join` failed. The account held 1,000,000. 0.5.0 has it too.

**Cause.** A reader tried a record as a plain account's first. Every member has the record secret, so it can end an annex with the tag that makes the whole record a valid ciphertext. The kernel's part then decrypts to noise, which only has to parse. No state fitted the commitment, and the wallet stopped.

**Fix.** The kernel's part is looked for first, under every generation, and only then a plain record. Trying both for one generation at a time would have left the hole open under an earlier generation's secret. Nothing of the lock-out was saved, so a marked account and its files work again after an update.

**Not done.** A plain account's owner key can still write a record that opens both ways. It can lock its other devices out with any noise, so that gains it nothing.

**Test.** `every_device_believes_exactly_the_true_annexes`, in [members/annexes.rs](../../crates/wallet/machine/tests/machine/members/annexes.rs). The older random thief wrote only noise or copies, which never decrypt.

**Cost.** A plain record whose first two bytes happen to be a possible length costs a key agreement for each generation. That is one typical record in 450.
