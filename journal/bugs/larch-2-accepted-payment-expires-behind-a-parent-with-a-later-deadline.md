# larch-2: after a take-over, an accepted payment expired behind a parent with a later deadline

## Found by

A model that tested the core under faults. Release 0.5.0 has it too.

## How it showed

The line was full. 40 payments with 25 s to live, each on a parent with 600 s, heard `accepted`. Their gateway and one prover of four were killed. From 10 to 17 of the 40 expired, and no other payment did.

## Cause

The line brings a parent forward to its child's deadline, but only when the child's check passes and the parent is already checked at the same dispatcher. Only that dispatcher and the gateway's router remembered it.
A job that was taken up from a copy or a journal, or started again, was promised with its own deadline. A short line goes by deadline, so the parent came last.

## Fix

The gateway has the whole chain, so it works the date out. Each promised job passes the end of its time down to its ancestors, and every promise to the pool names the earliest. A dispatcher now also takes that for a job that is in its line already, since a parent is taken up before its child.
Ends are rounded down to 0.1 s, so that a long chain with about one deadline is not gone through again for each job.

No message, copy or journal has changed. A dispatcher of 0.5.0 ignores the date, as it did before.

| Option that was not built | Why not |
|---|---|
| Put the date in each copy | A later child would need its ancestors copied and journaled again, and those of 0.5.0 would lack it |
| Work it out in the router or the dispatcher | Both forget a child once it is proved, and its parent may start again after that |

## Test

- `ancestors_are_due_by_a_promised_childs_end_at_a_standby_and_after_a_restart`, for the gateway.
- `a_parent_that_is_in_line_is_brought_forward_when_its_gateway_takes_up_a_child`, for the dispatcher.
- `every_promise_on_a_parent_with_a_later_deadline_is_kept_too`, which is the pool's random test with such chains. It has the real routers and dispatchers, and a model of what a gateway tells them.
  With the dispatcher's part of the fix left out, 6 of 100 seeds failed, and with it none. The first 16 did not, so those six are a test of their own.

## Cost

One more promise and quote for an ancestor that is brought forward, and 16 bytes for each job.
