# reed-1: going back to 0.5.0 and to the old store stops the replicas at their next restart

**Found by** a model that tested the fixes of the notary and of the upgrade. The fix of cobalt-4 caused it, and stays, since that bug spent money twice.

**How it showed.** The store moved during the upgrade, and the operator undid both, one replica at a time. Payments worked and no alarm showed. When the replicas later restarted together, none served: "its newest chain is damaged".

**Cause.** The claim that keeps 0.5.0 away from a retired place stays until a replica of this release serves there again. That is its purpose, and 0.5.0 cannot tell this return from a rollback.

**Options, none built.** `set-store` could say that a place is barred, but only from a machine that reaches it. The upgrade's steps now put a move of the store after the point of no return.

**Closed without a fix.** Servers now upgrade only from 0.6.0, so nobody goes back to 0.5.0. Its script is deleted.
