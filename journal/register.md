# One register of nodes, keys and controls

## The problem

In 675d7b9a the record of who holds which key was a file in the operator's folder, and operators keep copies of that folder. Six known issues came from it (seal-3, seal-5, steward-3, last-1, locks-2 and warden-3), and two worse cases needed no fault at all.
We ran both on that release, on real processes:

- Two copies each issued `prover-1`. `revoke prover-1` printed "Revoked", and the other copy still listed its key as valid.
- After a freeze and a revocation, the replicas' disks went back, and an old copy resumed. It printed "Keys that stay revoked: 0", and the freeze was gone.

Each earlier fix taught one copy to suspect another: JSON notes in the names of retired nodes, serials drawn from dates, a search backwards through blocks for ten seconds. Each left a gap, since no place knew the whole truth.

## The design

The ledger holds the [register](../crates/core/protocol/src/register.rs). An amendment names the hash of the one before it, so it is both a compare-and-set and a link of a signed chain, which a folder can check and cache.
The leader writes it to the notary as *proposed* before ordering it, and every replica writes it as *settled* once it is taken. A resume [replays](../crates/ledger/register/src/replay.rs) what the ledger lacks.

## Options

| Question | Options | Choice |
|---|---|---|
| Where is the race decided? | In the notary, by create-if-absent; or in the ledger | The ledger. A revocation must commit while the notary is down, so the notary cannot be the judge. Hence two records: the order of proposals says nothing of who won |
| Who writes to the notary? | The command; or the replicas | The replicas. An officer then needs no keys to the store, and an amendment that missed the notary gets there with no further command |
| What if two histories must be merged? | Refuse; keep every restriction; or let the later order win | The later order, for each account or setting. Keeping every restriction was last-1. Keys and revocations only accumulate. Of two ceilings the later holds, where 675d7b9a kept the lower |
| How do old wallets avoid the new directive? | Carry it over to the next empty block in each replica; or have the leader keep a block free | The leader. Carrying would be state between a checkpoint and its log position. A leader can die before its close, so replicas also leave an amendment out of a block with a batch |
| Are permits amendments? | Yes; or plain directives | Plain. They never race, and there can be one for every account, which no history in memory could hold. So a loss of blocks loses its permits, as it loses its payments |
| Can one issue with the ledger down? | Claim the name at the notary; draw a random name; or refuse | Refuse, except before the first start. The notary is reached through the replicas, gateways' and dispatchers' indexes must be small, and the key could not prove before it was registered anyway |
| When is the least release raised? | By the leader, once its peers are new; or by a command | By a command. It ends the way back, and stops old `audit` and `notices` programs, which no server can see |
| Must device keys be registered? | All; none; or all but on load tests | All but on networks with timer proofs. A device key can make money, so an invisible one is the same hole. But the benchmark certifies a key for a tenth of its wallets, and the register is one value in memory and in each checkpoint's manifest |

None of the rejected options was built, so they have no figures.

## What it costs

- A block that is kept free delays its batches by one interval, 125 ms. At most one block in eight is, so an officer who gives permits without pause delays an eighth of all payments. The authority's own permits need no such block. This follows from the rule, and was not timed under load.
- The ledger and the gateway look up each prover's key in one more hash set. That was not timed, and benchmarks with timer proofs do not pay it.
- Nothing is pruned from the register. That suits thousands of keys and freezes. Millions would need a tree with its own files.

## The simulation

[It](../crates/ledger/register/tests/simulation.rs) runs the register, the clerk and the replay through races, stale replicas, old folders, wrong dates, a failing notary, forged records, restores of any backup, and kills at any step.
The replicas' part around them is modelled, and so are the resume's steps. Charters are left to the tests on real processes.
[`break-rules`](../crates/ledger/register/break-rules) takes out or weakens one rule at a time. 3,000 seeds of 500 steps pass, and each of 19 breaks fails it: 18 within 300 seeds, and the last at seed 1919.

What that showed, and our wrong guesses:

- **At first two of the rules could be broken unseen.** Comparing only the revision's number passed, since nobody sent an amendment of another history. So did a cache that forgot lost amendments, since the check asked the cache itself what the folder had seen. The simulation gained a thief who replays, and a record of its own.
- **That thief found a bug**, at seed 255. A revocation was taken and then lost before it was settled. The resume saw a settled amendment of the same revision, and took the revocation for the loser of that race. We read that the rival was from an earlier chain, and made only a rival of the same chain decide.
- We let a command draft the first amendment on replicas that do not serve, so that an upgrade could end their wait. Seed 6 then drafted a revocation from an empty register, in the middle of a resume. Nothing is drafted until the replicas serve.
- While writing the check we saw that a resume which is killed between two undecided proposals makes the first look like the winner over the second. That is why an amendment says whether it is a replay.
- Seed 79 was the check's own fault. It held a resume's guess to be a promise, though a later unfreeze rightly overruled it.

## A real upgrade

We made a network with 675d7b9a, issued `prover-1` from two copies and a device from one, and restarted its nine listed nodes one at a time while a wallet of that release paid without pause.
`upgrade` refused while a replica was old, and again while the second copy's unlisted prover was. `--finish` refused until that copy was imported. `revoke prover-1` then revoked both keys.
All 205 payments committed, an old wallet's `watch` showed each, its `restore` found them, and the old phone proved with its device key. A resume from the oldest copy kept both freezes and all four revocations. That was one run, of a test build.

## What a second look found

A model that had not written this ran it on real processes:

- **A resume that was forced while the notary was down lost revocations for good**, though the notary came back with them, and `status` said that all was well. Nobody read the notary outside a resume. Replicas now compare it with their ledger, and raise an alarm until any copy's next amendment has replayed the rest. They cannot do that themselves, since the register has moved on and only the authority can sign again. The simulation forces no resume, which is why it missed this.
- Raising a ceiling counted as a restriction, and so passed a notary that was down.
- A revoked officer waited 30 s for an error about TLS.

Reading it again, we found that a stolen replica could outrank the others by claiming a height, and that a stolen officer could choose a stamp above which no officer could sign. Commands now prefer the longest signed history, and the bound on stamps rises with the revision.

## What remains

- After a forced resume, a lost revocation stays lost until the notary is back. The leader then [reinstates it](bugs/notary-1-forced-resume-undoes-restrictions.md).
- An amendment that was taken while the notary was down is lost with its block, unless a folder has seen it. That folder's next amendment puts it back.
- A replica of 675d7b9a that is started after the upgrade stops as diverged, and its alarm says to empty its data. Starting it with the new program was enough.
- operator-15 stays. Such a prover hears only from the thief, so no record in the ledger reaches it.
