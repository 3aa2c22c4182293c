# A drill under keys of its own

## The problem

Release 0.4.0 told operators to rehearse a restore on copies of every folder. Such a drill signs with production's keys, which gave three bugs:

- A drill's receipt passed production's offline `receipt verify`.
- A drill's stray replica or gateway handed production a valid charter, and wallets that took it refused every real block ([served-2](bugs/served-2-drills-charter-ends-productions-gateways.md)).
- A rollback to before a resume looked just like a drill, so it could not stop the replicas ([chain-6](bugs/chain-6-status-from-a-drills-folder-stops-production.md)).

Each earlier fix guessed whose a signature was: by the gap between two serials, by whether a replica had confirmed a charter since the start, or by whether two chains had overlapped in time.

## Options

These were reasoned through. Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| A flag in the drill's headers or charter | The signatures stay valid, and released wallets parse both strictly |
| A new network id | Account ids and every hash depend on it, so the drill could not apply one restored block |
| Production's authority signs a charter for the drill | The drill then needs the root key, and that charter is good in production |
| A second root beside genesis, outside the network's id | Chosen |

## The design

A drill's `genesis.json` and `client.json` have one more field, with its own authority and first pool key. Under it, a directive or credential holds if either authority signed it: the restored blocks need the real one.
Under the real genesis only the real authority counts, so no rule in production has to know of drills. Released wallets refuse the file for its unknown field.

`tally drill` replays the backup's log to find its last register, since a charter in the log may have lost its compare-and-set. It signs a charter that adds new attestation keys and drops every address.
It then calls the same restore and resume as a real recovery, so that is the code which it rehearses. Last, it revokes every restored key and dismisses the real nodes.

That deleted the second, "confirmed" charter in every process, its name in the TLS hello, and the guess from serials.

## Wrong guesses

- One new key seemed enough. A folder also checks its first pool key against genesis, so all three tests failed on their first run, and the pool's key joined the field.
- The operator's folder lists each node that a new amendment names. A new folder would so have listed production's hosts, and `tally status` would have dialled them. The drill's folder begins with the backup's amendments as already seen.
- A name that production has dismissed gets no new key, so the drill's gateway and prover take the first numbers that are free.

## What stays

An intent names the network and no chain. We wrote here that a drill's payment is good in production "until its deadline", and missed that this was 2,265 years away. [Gateways now refuse it](bugs/caveat-11-payment-from-a-drill-commits-in-production-after-its-give-up-time.md).
A copy of the real folders is still the real network, as far as any signature shows.
