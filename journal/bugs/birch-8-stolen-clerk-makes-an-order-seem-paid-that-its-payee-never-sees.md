# birch-8: a stolen `pay` key made an order seem paid whose payee never saw it

**Found by** a model that tested the clients and connectors, with hand-made witnesses.

**How it showed.** The thief paid 250 under the owner's coming key, sealed to another key and mailbox than its annex named. The owner's `pay` said `committed`, and the payee saw nothing. 0.5.0 has it too.

**Cause.** A reader compared only the notes' commitments, which hold neither.

**Fix.** It seals each note again and compares the whole output. The kernel has always demanded that very sealing of a ruled account, so no true record fails.

**The other fields.** We then went through all that a reader takes from an annex or a key box.

| Field | What a lie did | Now |
|---|---|---|
| A reclaim moment | A payment with a week to claim it could be taken back at once, or never | It must fit the deadline and the window |
| A hold's start and date | The hold was long over, or lasted for years | It must be near the deadline, and in the calendar |
| A second redemption | It could stand for a payment that was left out | There is one exactly if the intent has one |
| The change of a mandate that its sender cancels | Less than all of it read as the payee's capture | The kernel refuses it |
| A false key box | Each added up to 300 KB to every request for a recovery | It may have no more slots than the kernel's part has room for keys, which is about seven |
| The view key in a true box | Its writer could give a new device a false first secret or tag | They must match the kit and the policy |
| The key of a refund's part | On another payment, it made `refund` give back less and call that all | `refund` refuses and names the key |
| A capture's hold, a veto, a note's marks | Nothing | They were checked where they are used |
| A void | It cancels a guessed key | That is a limit of the design, since any member may cancel |

The bounds on dates come from what 0.5.0 could write: no attempt lives over an hour, and a reclaim counts from a deadline that can only be cut afterwards. They have slack, since a true annex that is taken for a lie pays twice. A hold's start cannot be bound tighter, as an honest one may commit at its very end.

**What is left.** The last approver of a policy writes its box. It can leave a member's slot out, or falsify a later generation's record secret. The last approver of an upgrade also chooses `unstamped_until`. No approval can cover it, since refunds go on while a proposal waits. With 0, tills can refund the earlier sales as they could in version 1. With a huge number they can refund nothing, and a key that may pay must. A prover's reference may be behind the wallet's newest block, so the kernel cannot hold the number to that. A file that has already read a lie keeps it until it is restored.

**Test.** [members/annexes.rs](../../crates/wallet/machine/tests/machine/members/annexes.rs), and `a_sender_cannot_make_its_cancel_look_like_a_capture` in [the kernel's tests](../../crates/core/kernel/tests/holds.rs). The refund's is in [refunds.rs](../../crates/cli/tests/end_to_end/wallets/refunds.rs). The checks of a redemption and of a view key have none.

**Cost.** A ruled account's devices seal each note once more, on all cores from 128 notes.

**The open parts, on real processes.** A hand-made hold under the owner's coming key lasted 1,210 minutes, and the owner's order of 10 minutes answered `committed`. With a true start it lasted 10. That is the known issue's case. A tester also moved a hold of two months by 72 hours, with a false date in the annex (heron-3). No tighter bound was tried, for lack of time and because a true annex that is taken for a lie pays twice. `unstamped_until` is [approver-1](approver-1-last-approver-of-an-upgrade-stops-tills-refunds.md).
