# A fresh test of the refusal to pass over an older replica

Tested 2f7c8e72 on real processes, each scenario once. Nothing new was found.

| Bugs | What was tried | Result |
|---|---|---|
| finale-1 | Three of five replicas went back to 447d41e after a refused command, and were named in their own removal under load. | Held: refused, with no split, and every receipt reached the payee |
| finale-1 | Two of three went back, and were named in a control. | Held: refused, and payments went on |
| finale-2 | Two followers of five on 447d41e were named in their own removal under load. | Held: refused, and no sound replica stopped |
| finale-2 | After that refusal the two were stopped, and the command was repeated. | Held: removed in 2.6 s, with a clean audit |
| finale-2 | The two were paused instead, removed, and then resumed. | Held: no sound replica had stopped 8 s later, and the audit was clean |
| latch-1 | A leader on 447d41e was named in the replacement of its keys, its move and its removal. Then it was stopped. | Held: all three were refused, and the replacement worked after the stop. The find's script still exits with 1, since it counts any refusal as wrong |
| latch-2 | Three of five on 447d41e were named in their own removal under load. | Held: refused, with no split and a clean audit |
| latch-2 | The three were upgraded first, and removed with and without their names. | Held: refused with the names, as the manual says of half or more, and removed without them |
| The plain use of `--without` | The leader of an upgraded network was paused, and later the next one was stopped. Each was named in `control freeze`, and in both steps of `credential replace` for `pool` and `tls-authority`. | Held: all worked, the frozen accounts could not pay, and both replicas came back |

## The commit's change to blind.rs

This was read, not run. It is as strict as before, apart from the case that became an expected failure.
The dispatcher's case has the same commands and assertions. The replica's case, in which a named thief that claims 447d41e is passed over, is the expected failure.
That test alone would also accept a missing refusal without the name, because that panic quotes the same words. The new test beside it asserts those refusals with no expected panic, and adds `replicas remove`, so nothing is lost.

## Not tried

An older replica that is cut off from the operator but not from the other replicas, one that resumes in the middle of the command, and a thief that poses as a replica.
