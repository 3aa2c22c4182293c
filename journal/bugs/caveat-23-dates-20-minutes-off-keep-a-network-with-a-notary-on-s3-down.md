# caveat-23: dates that are 20 minutes off keep a restarted network down, if its notary is on S3

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Replicas that restarted with dates 20 minutes off could not read their notary on S3, and served nobody.

**Cause.** The client signs with the machine's date, and S3 allows 15 minutes.

**Fix.** A layer under the client watches for a 403 whose `Date` is over a minute from the date that was signed. It remembers the difference, signs the request again, and repeats it once.

**What remains.** A date beyond a certificate's validity still stops links, to the bucket and between nodes. That is what expiry is for.

**Test.** `at_the_same_date_it_signs_as_the_client_does` and `a_wrong_date_costs_one_call_and_so_does_its_correction`.

**Cost.** About 40 lines of Signature Version 4, which run only while the date is wrong. The client's own signer takes no date.
