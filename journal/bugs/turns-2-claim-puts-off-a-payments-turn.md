# turns-2: a claim puts off a payment's turn

**Found by** a model that ran new seeds of the simulation. Seeds 2031 and 2063 of the plain storm showed it at 009f065c. Any change can move it to other seeds.

**How it shows.** "One machine limps, and device 1 has no receipt": a payment waits for over 3 s, while its device only reads the account.

**Cause**, from the traces and the code. The device's twin had lost a race, so it makes way, and takes [a turn every 2 s](caveat-27-phone-that-loses-a-race-and-leaves-stops-a-tills-claims.md). A note that cannot wait is consumed between two turns.
`note_turn` counts that transaction as a turn, and puts the next one off by 2 s.

**Fix.** The next turn moves only once it has come.

**Test.** `a_claim_between_two_turns_puts_off_no_payment` in [seeds.rs](../../lab/sim/tests/seeds.rs) runs seeds 2030, 2031, 2063 and 2085. All four failed before the fix.

**Cost.** The device that lost the race may get a shorter gap after such a claim, and need one more try.
