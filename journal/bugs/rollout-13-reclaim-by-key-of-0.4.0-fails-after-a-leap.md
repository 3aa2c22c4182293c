# rollout-13: after a leap, 0.4.0's `reclaim KEY` fails, though the changelog said that it works (no fix but the update)

**Found by** a model that tested upgrades and credentials.

**How it showed.** With 60 s of a window left, 0.4.0's `reclaim KEY` exited with 1 after 31 s.

**Cause.** That release takes a leap for time that has passed, and sends the reclaim at once. The provers refuse it, which counts against its time-out.

**Why no server can mend it.** To take that transaction, the kernel would have to end the window early, and take money from a payee who was promised time. To hold it instead, a gateway would have to keep it past its deadline.
The command works once the window has ended, and 0.5.0 waits as it should. So only the changelog's words were wrong.
