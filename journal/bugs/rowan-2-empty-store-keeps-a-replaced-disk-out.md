# rowan-2: an empty store kept a replaced disk out, and one more restart stopped payments

**Found by** a model that had written none of the code. The [second fix of cobalt-5](cobalt-5-move-by-emptying-every-replica-retires-no-notary.md) caused it, so no release has it.

**How it showed.** The store was lost, and one of three replicas got a new disk. That replica stayed out. A second was restarted, and nobody served. `adopt-store` was refused, and only `resume --force` helped. On 0.6.0 the same steps stopped nothing.

**Cause.** An empty disk stayed out beside any empty notary. But that protects something only if a peer's disk names a former place. A store that is lost, or not mounted at its usual path, leaves nothing to retire.

**Fix.** A replica's report says whether it has a former place to retire. An empty disk stays out only if a peer has one, or names another place. A peer of 0.6.0 does not say, and counts as having one.

**What is left.** In a move that copies nothing, or beside an empty store while a peer runs 0.6.0, the empty replica still stays out with its alarm. The restart of another then stops payments. So does a replica whose settings name a wrong, empty place, until they are put right.

**Test.** `an_empty_disk_beside_an_empty_notary_stays_out_only_in_a_move`.
