# rollout-1: a reinstated freeze and ceiling are shown as in force, but the account pays and the issuer mints

**Found by** a model that tested upgrades and credentials.

**How it showed.** A reinstated freeze and ceiling were listed, and stopped nothing.

**Cause.** It is [rescue-14](rescue-14-a-reinstated-freeze-is-listed-but-not-enforced.md).

**Fix.** See there.

**Test.** The same.

**Cost.** The same.
