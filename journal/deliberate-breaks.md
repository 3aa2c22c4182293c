# Breaking the system on purpose

**Problem.** A green test shows nothing until it has been seen to fail. So we broke 80d9573 in ten ways,
one at a time, in a checkout that was then thrown away. For each we ran the tests of the protocol, ledger,
audit, consensus, replica, gateway, client, wallet, fuzz, simulation and program, and one small benchmark:

```sh
tally bench workloads/races.toml  --scale 0.03 --scale-time 0.5  --set wallets=20000 --out run   # the first five
tally bench workloads/faults.toml --scale 0.02 --scale-time 0.25 --set wallets=20000 --out run   # the rest
```

With no break, both benchmarks audited clean. Each cell is one run, of a debug build on a busy machine.

| Break | Unit tests that fail | Simulation | End-to-end tests that fail | The benchmark's audit |
|---|---|---|---|---|
| No nullifier check | 7 | Fails: a note spent again | 2 | 28 notes spent twice |
| No check of the old commitment or the nonce | 11 | Fails | 8, and one hung | 538 broken chains, 289 payments twice |
| No check of the old commitment, but of the nonce | 3 | **Passes** | **0**, now 1 | **Clean** |
| No expiry check, and any old reference block | 5 | 9 seeds of 100 fail | 1 | **Clean** |
| No expiry check, but the 60-block window | 4 | Only its coverage check fails | **0**, now 1 | **Clean** |
| The leader applies what is not committed, and one attestation is a block proof | 4 | 5 of Raft's fail | 3, but **not the one for it** | 9,789 receipts missing |
| Replicas apply what is not committed, but a proof needs a majority | 0 | 5 of Raft's fail | 2 | 527 disagreements |
| The rejoin gate opens at once | 4 | 8 of Raft's fail | 1, about `tally status`; now 2 | **Clean** |
| A replica ignores the caller's height | 0 | Fails: an answer from behind | 1 | 3 backward reads |
| A gateway gives its tip to a caller who is ahead | **0** | **Passes** | **0**, now 1 | **Clean** |

"Raft's" are the simulated tests in `tally-consensus`. `tally-sim` passed all three of those breaks, as it
has a model in Raft's place.

## What we added

Each of these was then run against its break, and failed.

- **Nothing caught the gateway.** It answers for the tip by itself, and every test of backward reads
  asked a replica. Clients refuse such an answer, which is why no other test noticed.
  `a_gateway_that_is_behind_its_caller_never_answers_from_its_own_tip` uses a bare link.
- **The test cited for P1 passed while one replica gave receipts alone.** It waited 3 s for the order to
  time out and only then asked, by when the leader had stopped serving anyway. It also checked the feed's
  block proofs with the product's own function, which was the broken one. It now asks from the start, and counts
  the attestations itself. The count is what failed, in 3 runs of 3.
- **No real process ever lost a commit to the open gate.** That takes a commit held by two replicas, one of
  them wiped and the other silent, and `faults.toml` has one fault at a time.
  `two_replicas_that_lack_a_commit_wait_for_the_one_that_holds_it` sets it up, and failed in 3 runs of 3.
- **Honest wallets hide two checks.** Their nonce is wrong whenever their commitment is, and they always
  take the longest lifetime. Yet the right nonce on a made-up state is how an owner would make money.
  `a_made_up_old_state_and_a_passed_early_expiry_commit_nothing` sends both to the leader.
- The feed's test waited for a rejection for ever. It now fails instead.

## What a clean benchmark does not show

Its `stale_committed` stayed at 0 with the ledger's expiry check gone, because gateways drop an expired
transaction before the ledger sees it. So a clean audit is evidence about the two together, and
`reference_plus_60_commits_and_reference_plus_61_never_does` goes straight to the leader for that reason.
The simulation's 12 quick seeds hold no late transaction that is otherwise valid. They fail only because
no expiry was seen, and the first seed that commits one is 21.
