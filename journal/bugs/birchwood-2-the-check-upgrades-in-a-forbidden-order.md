# birchwood-2: the whole independent check could not finish

**Found by** running `tests/independent/check one-machine` from release 0.6.0. It is a fault of the check, which CI does not run.

**How it showed.** The network `changing` ended in its upgrade with "`tally status` keeps failing", and gave no verdict.

**Cause.** The check upgraded the nodes in a shuffled order, and its seed put a gateway before every replica. By [the manual](../../docs/maintenance.md#upgrading-from-release-060) such a gateway serves nothing and raises an alarm, which it did.
`changing` also never finished its upgrade, so none of its payments could have heard `accepted`.

**Fix.** The roles go in the manual's order, and back in the opposite one. Nodes of one role are still shuffled. Every upgrade ends with `tally upgrade --finish`. No fault, limit or seed has changed.

**Test.** `changing` then got through its upgrade and every fault.
