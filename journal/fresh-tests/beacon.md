# beacon: the core under load and faults, on 07ea9217

A model that had written none of the code tested the core.

## Finds
| | Rank | 0.5.0 | |
|---|---|---|---|
| beacon-1 | 1 | yes | An accepted payment loses to an earlier rival kept by a gateway that returns from a cut (one fault), or from its journal after all restart |
| beacon-2 | 1 | yes | After all gateways restart a few seconds apart, another device's claim takes an accepted payment's nonce |

Both need two devices (or rivals) of one account, and lose no money. Both have controls that pass. Causes were read, not patched.

## What ran (3 shared cores, machine load often over 130)
- **8 recorded runs** (run.py): 183 faults, about 188,000 protocol calls, 3,472 payments left alone after `accepted`, 167 freezes. 3 or 5 replicas, 3 or 4 gateways, 2 or 6 dispatchers, one overloaded run (2,500 taps/s). Added: freezes and their checks, payment against payment, and business.py (racing captures and releases, mandates, a till and a clerk's daily amount, a `serve` that is killed, requests and refunds; in the first run a harness mistake left the requests unpaid).
- **8 storms** (storm.py): 2,845 accepted payments (chains, and payments on claims) in a deep queue with the phones gone, and later claims. Kills, SIGTERM, power loss, wiped, hung and full disks, cuts. 2 were lost, which is beacon-2. Journals and standbys were empty afterwards in all but one, where unpromised jobs were still queued.
- **The blackout test's workload**, 22 tries at nice 10 to 19, some on one core beside a hog: 18 audits with no violation, 4 failed in set-up. The lost report's failure did not show. Note that a replica which does not answer in 180 s counts as `replica_disagreements`, and lateness as `unresolved_payments`, so overload alone can fail that audit.
- **The feed's new time-out** (`bytes_came`): a mirror's link policed or shaped to 0.1 to 1 Mbit/s under payrolls. Gateways left it, and no receipt took over 2 s.

## What held
No lost receipt, false `never`, double spend, backward read, skipped note, commit of a frozen account, double capture, broken role limit or wrong balance. No panic. `tally audit` and the last `status` passed in all 8.

Flags that I do not take for bugs:
- The last two runs had stalls of up to 32 s. They came at the same instants in both separate networks, so I blame the machine's disk. Their timing checks say nothing. One leap there was flagged because it came long after the power loss. One `holds` flag was my harness repeating a key with other terms (mended since, not rerun).
- In the overloaded run `tally bench` failed its audit on `unresolved_payments` only (87,756; it had no list of faults and called itself late). 303 of 36,157 accepted payments expired, all due in or near stalls of 3.5 and 9.4 s, as README's limits allow. A restarted replica took up to 11.5 s to serve.
- gRPC channels came back up to 7.6 s after a power loss of everything, while sessions were served.
- The chain clock lost 1.16 s over some 35 faults on the leader.

## Not covered by my checker
B9, B11 to B14; L8 to L10, L13 to L19, L23; R11, R13 to R19; G4, G9 to G13, G15 to G17, G19, G20, G23 to G28 and all of Q except by their effect on progress; S, but for freezes; O, but for the audit; TI, SH, MX; webhooks, payrolls, receipts and closings in M; HM2, HM4, HM6, HM8, HM9, HM12; PO, but for PO1, PO3 and PO9 in part; give-up times, reclaims, rotations, resumes, upgrades and changes of replicas. I did not show with a doctored record that my added checks can fail.

## Leads (read only)
1. **openraft.** I read Tally's storage, network, gate and inference beside openraft 0.10.2's follower, vote and log-reversion code (not its replication streams, snapshots' state machine or membership changes), and found no safety fault. One mismatch: on a conflicting snapshot openraft truncates from *its* committed index, but `Log::truncate_after` refuses below `inferred`, which may be higher. That should stop the replica once. It needs a stale tail that reaches the leader's checkpoint.
2. **A journal segment can be deleted before its job is rewritten.** If `resume` finds the job already in the table, the old segment is released at once, and `try_write` now deletes first. A crash or full disk then leaves only the standby's copy.
3. **Exclusion spreads.** `Recovery::handle_peers` diverges for good on any pending sighting if a peer is `Excluded` and shares the term. Pending sightings are routine, so one replica excluded for its own reason (a wrong notary with a later chain) may stop the rest.
4. A gateway that restarts while cut off from its peers has no holds, and should send claims as in beacon-2.
5. A restarted replica's roster has forgotten who called it, which weakens "some replica has told both the same" by up to 1.5 s.
6. A feed that is slow for its own connection only, with quick probes, should never be left now. My shaping did not produce that.
