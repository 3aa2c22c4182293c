# rollout-8: an old copy puts a stolen zone key back

**Found by** a model that tested upgrades and credentials.

**How it showed.** `renew` in an older copy handed out gateways' folders with the former `balancer.key`. `tally balancers` there keyed a revoked gateway.

**Cause.** Nothing recorded a zone's key, and `balancers` never read the register.

**Fix.** A gateway's status shows the public half of the zone key in its folder. A command refuses to hand out another while any gateway of that zone shows one. `balancers` takes its turn and reads the register first.
If no gateway of the zone answers, an old copy still cannot know.

**Tried and wrong guesses.** The first attempt showed the key that the process had started with. The case still failed, since the new key had been copied over and the gateways had not yet restarted. A record in the register would be a new format.

**What is open.** That, and the second in which a gateway has not yet read its new key. The last run of every script met that second in 2 of 4 runs. A case in `tests/known-issues` shows the first, and is expected to fail.

**Test.** `a_zones_former_key_is_not_handed_out`.

**Cost.** A gateway reads one more small file each second. After `tally balancers`, `renew` refuses until the gateways have the new key.
