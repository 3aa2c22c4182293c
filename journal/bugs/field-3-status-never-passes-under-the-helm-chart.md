# field-3: `tally status` never passes under the Helm chart

**Found by** a model that tested other systems' public bug reports against Tally.

**How it showed.** Every pod ran and a mint committed, but the status failed with "cannot look up prover-0".

**Cause.** The manual's `tally init` names the host `prover-0`, and the chart had no such service.

**Fix.** The chart has that service, for the provers' status port. It leads to any one of their pods, so a check of new keys sees only that one.

**Test.** `ops/helm/check` looks for the service. The case ran the rendered pods in network namespaces, with no real Kubernetes.

**Cost.** None.
