# rollout-10: the upgrade finished beside an older gateway, which later stopped serving

**Found by** a model that tested upgrades and credentials.

**How it showed.** The rolling restart missed a gateway that a second copy of the operator's folder had issued. Every `tally upgrade` and `tally status` passed. The gateway served until its replica restarted.

**Cause.** Nodes were asked for their release only before the register was opened, and replicas checked it only when a feed began. Nothing could raise the least release of an open register at all.

**Fix.** `tally upgrade --finish` raises the least release, after every listed node has answered with this program or has been named as stopped. A replica ends the feed of a server that the register shuts out.
`tally status` and every `tally upgrade` fail on such a node. A plain `tally upgrade` raises nothing on an open register, since issuing a credential takes the same path and must work during a rolling restart.

**Left.** On a network of 0.4.0, `--finish` still does not ask about a gateway that only a copy which was never imported knows.

**Tests.** `crates/cli/tests/end_to_end/key_changes/least_release.rs`.

**Cost.** A replica reads one number for each block of each feed.
