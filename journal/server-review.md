# Reading the servers after the rewrite

Version 2 rewrote much of every server in a short time. A model that wrote none of it then read the log, the replica, the ledger,
the archive, the gateway, the links, the dispatcher, the prover and the kernel, looking for a broken promise or a way for one
caller to hurt the rest. Wallets, the scaler and the tools in `lab/` were not read.

## What was wrong

| Fault | How we knew | Fix |
|---|---|---|
| **A healthy network stopped after a resume.** A replica kept the announcement of a loss for good. Restarted from a checkpoint before the loss's record, it was held again until it had replayed its log. An empty peer waits for held ones, and the gate lets nobody replay until that peer has joined | `after_a_recorded_loss_one_replica_can_be_wiped_while_the_others_restart` hung on real processes | The announcement is deleted once a committed block shows the loss |
| **Disks replaced one after another lost blocks with no record**, so a revoked key could work again. A replica counted as having kept its disk as soon as it joined, with nothing on it yet | By reading. The test is of the rule and its mark, not of processes | It counts as lost until it has caught up, across restarts too |
| **A stranger could keep any account from paying.** Accounts and nonces are public. A job that the pool proves at once is not checked first, so for 200 ms it looked like a stranger's, and the oldest such job made room for the 65th rival. The existing test had the pool queue, which checks every job | `a_burst_of_rivals_does_not_evict_the_owners_job_while_it_is_proved` failed | Rivals are checked as soon as there are two. Jobs that have not started go first, and the first job goes last |
| **One connection could stop a gateway for over half a second.** It could have 250,000 notes put into pages at once, on the machine's thread, and each UDP port had that allowance anew | 4,000 small calls got 200,000 notes in 0.6 s (one run, test build, loaded machine) | 25,000 at once, and all datagrams share one allowance. Replicas build the rest |
| **An owner could make the dispatcher compare every pair of its 4,096 queued jobs**, with each payment, by leaving outdated claims in the queue | By reading. Not timed | One sort |

For the first we could instead have had an empty replica copy the announcement from its peers. That adds a message and a way to
spread an old announcement, to keep a file that has done its job.

For the rivals we also weighed refusing the newcomer, which lets 64 standing rivals shut the owner out, and checking every job, which
opens every witness twice.

## What we read and found sound

- **Payloads and index synced side by side.** A write is reported only when both are done, and in order. A restart drops an entry whose payload is
  missing and syncs the others before it acknowledges any. The cut of a torn index touches only chunks from the last one written on.
- **Hand-over.** A successor with a short log stands at once, but voters still compare logs.
- **Attestations and reads.** A block is applied only when it is committed and durable here. Freshness counts from when a question was sent.
  The chain clock adds only time that has surely passed, or the majority's date across a restart.
- **Reused tree nodes.** A node is taken only when its count shows no other holder, and there is no unsafe code. So a view or a checkpoint cannot see one change.
- **"Never" from the archive.** A missing block, a gap in the mailbox index and a wrong link all give "not here yet". A landmark that is
  absent from a whole index must be in a version 1 block, and then so is every earlier nonce.
- **Numbers at the ends of their ranges.** We found no panic. A new test sends 324 calls with nonces, deadlines, heights and waits
  at 0 and at their maximum to real servers.
- **The kernel and the ledger's rules**: what a proof binds, expiry, deadlines, positions from paths, reclaim times and mailboxes.
- **`lanes.rs`** matches the `sha2` crate at every length that it takes, 0 to 119 bytes, which a test now checks. A longer message would have
  panicked only with AVX-512, and now does so on every processor. Other processors use the libraries. We kept it: it saves about a
  fifth of the trees' CPU in large blocks ([ledger-roofline.md](ledger-roofline.md); the small blocks' runs overlap), and a wrong hash would show as a replica that disagrees with its auditors.

## What remains

- Allowances are for each connection, and a stranger can open many. Bad witnesses by datagram are limited for each address, which can be forged.
- A stranger who sends 64 rivals within the millisecond or two of the owner's check, after an earlier one, can still evict that attempt.
- One note wakes every listener of its mailbox in one step, and a connection may hold 65,536 of them.
- A blackout can leave an entry whose payload was never synced. The restart raises the alarm for damage, though nothing acknowledged is lost.
- The restore rule is still not model-checked, and [its gaps](lost-blocks.md) stand.
