# heron: c963e23f, dd7c0466, 3020d620, 21251864, 52a93a29, 71a5671b, on 0774a283

A model that had written none of the code tested the fixes to ruled accounts' records.

I began at 00:59 by `date`, so this is about ten minutes of testing.

## Finds
| Find | Rank | 9177c209 | What happens |
|---|---|---|---|
| heron-1 | 2 | No | After a receipt claim of an old, wrongly sealed note, a ruled account's other device cannot pay while the store is down |
| heron-2 | 1, narrow | Has no second veto at all (not run) | A frozen account's lost veto is tried once. If that expires, the heir takes the money after the thaw |
| heron-3 | 3 | Yes | A stolen key's monthly hold is 72 h off, and passes for the owner's order |

## Ran once each, and held
- Honest records by 0.5.0 and 0774a283 on ruled accounts: 32 orders each, with reclaim windows from 0 to 2^64-1, holds of 3 s and a year, 120 yearly periods, give-up times from 20 s to 10^9 s, and a rotation. Every key was a repeat on a restored and on a joined device. A ruled issuer's mint and redeem repeat on the same device.
- Reclaimable payments, holds and mandates with a signer of 2 s, by both releases, before and after a leap with the replicas' date 3 days off. All were repeats on a restored device.
- 70 receipt claims, half wrongly sealed, 8 raced by two devices: four devices printed the same history.
- Refunds: part 1 by either release, part 2 on a restored device, for final and revocable payments. A capture's refund only with the new release.
- A lost veto was made again by `watch` (running through the loss or started later), `balance`, `history`, `policy show` and an overdrawn `pay`; also where the veto was a rotation or a policy, on a twin, and with provers or the dispatcher late on an account that was not frozen.

## Not tried
- Hand-made witnesses against the kernel's changed rule on a hold's change. I only read hold.rs and saw no way to make money. My one hand-made witness was heron-3's.
- The collector's fee, very short holds with payments behind them, slow signers racing a till, and a first note taken back: read only.
- A wrong date on the wallet's own machine, and load with faults.

## Leads (read, not run)
- The date bounds count from a deadline that the thief picks. In version 2 that is up to a day ahead, so a hold can be two days longer than ordered. In version 1 it has no bound.
- A signer that declines the second veto once may end as heron-2 does.
- If a running wallet's clock jumps over a day ahead while the tip stands still, and `latest_ms` or a proposal's expiry cuts the deadline, an honest annex could fail `COUNTED_PAST_MS`.
- heron-1 should also keep the owner's device from vetoing.
