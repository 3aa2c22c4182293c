# beacon-2: a claim took an accepted payment's nonce when gateways restarted seconds apart

**This is fixed while the gateway or its standby is back with its disk within 30 s, or a third has kept running. It is open beyond that.**

## Found by

A model that tested the fixes for `accepted`, first in a random storm.

## How it showed

Five payments were accepted, and every gateway was killed. Theirs started 3 s after the others. Each account's other device sent a claim meanwhile, and all five claims won.

## Cause

Holds are only in memory. A gateway that had started held claims back for one second, whether or not it had heard what its peers' journals held.

## The first fix

A claim with no payment on it waits while any peer's journal is unknown, in the sense of [beacon-1](beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md). It also waits for a gone gateway's hold on its own nonce, unless a standby has taken that job up.
A gateway announces the holds of its journal as it takes them up, and says until then that it has more.

That wait ended after 30 s, so that one lost gateway would not stop every claim. With theirs 40 s late, the five claims won again.

## The second fix

[Standbys now write their copies](../standbys-on-disk.md), so the payments of one absent gateway are named, and commit, without it.
Claims wait with no timer for a nonce whose hold is known, and for a gateway that runs behind a cut and has jobs. An alarm names the gateways to start or revoke.

## What is left

If every gateway restarts, and the standby is away too or has lost its disk, nothing that runs knows of the payment. After 30 s a claim can take its nonce.

A rule that closed the first case was built, and passed its test: with two unknown journals, claims waited until one gateway was started or revoked, or for an hour. It was taken out again. Two spare gateways or a lost zone would have stopped every claim after a power cut,
and a shop whose capture misses its hold's end loses money, which this race never does.

A wait of an hour for any one unknown journal was run too, since only that also covers a standby that has lost its disk. Both expected failures then passed, and four tests failed that demand claims beside one absent gateway.
After a power cut that one gateway did not survive, no claim or capture would commit on its own for an hour, or until the operator revoked that gateway. So that stayed out as well.

**A wrong guess:** that every gateway could write every hold before it heeds it. Two gateways promise while the third is down, so the third has nothing to write. If it then starts alone, nothing on its disk tells that history from one in which they promised nothing.

So whatever only gateways store, a gateway that starts alone must hold back all claims or risk this race, unless nobody promises while any gateway is down. That does not make it a limit of every design.
The replicas could store each hold before `accepted`, and refuse a claim for that nonce. That is a new kind of entry in the log, and one more write by a majority for each promise. It has not been built.

## A wrong first try

At first claims waited for every hold of a gone gateway. `a_hold_ends_with_its_job_at_the_gateway_that_took_it_up` then failed: the standby had taken the job up and seen it end, and the claim still waited.

## Test

`a_claim_waits_for_a_gateway_that_restarts_later_than_the_rest_but_not_for_ever`, in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). For the second fix, in absences.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)):
`a_payment_commits_from_its_standbys_disk_if_all_restart_and_its_gateway_stays_away` and `a_gateway_that_restarts_behind_a_cut_sends_no_claim_while_that_peer_has_promises`.
`a_claim_takes_no_nonce_that_only_two_absent_gateways_know_to_be_promised` and `a_claim_takes_no_nonce_that_was_promised_while_its_gateway_was_down` are expected to fail, and show what is left.

## Cost

After every gateway has restarted, claims commit only once the last is back, or after 30 s. Payments do not wait, and they take their notes along.
A claim for a nonce that an absent gateway holds waits until that job's time is over.
