# caveat-28: a notary's tip that no replica can check keeps a sound network down

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** The notary was down through 260 elections, and every archive was lost. No replica could check its last tip, and nobody was served.

**Cause.** A disk kept the ids of only its last 256 terms.

**Fix.** A replica forgets old terms only when it has written a tip. Until then it keeps the oldest 320, among which is the term of the notary's last tip, and the newest 256.

**Not chosen.** Recording the term of the last tip needs a new format of the record.

**Test.** `the_notarys_last_tip_is_known_by_its_term_after_any_number_of_elections`.

**Cost.** Up to 13 kB more in the record and in a poll, during such an outage.
