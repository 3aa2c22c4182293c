# ember-3: a move to another S3 server retires nothing

**Found by** a model that tested the fixes to the notary.

**How it showed.** After a move to a bucket of the same name on another server, the old notary stayed live, and a rollback was served.

**Cause.** A place was only its `location`, and the former one was sought at the new endpoint.

**Fix.** A bucket's place includes its endpoint. A record of release 0.5.0 has none, and is given that of the settings at the first start.

**Not chosen.** Looking for the replica's own tip at the old endpoint, to see whether it is the same server. A leader that has yet to move writes the very same tips there.

**Test.** `a_bucket_of_the_same_name_at_another_endpoint_is_another_place`.

**Cost.** A second address for the same server counts as a move. That retires only the old address, so going back to it needs `adopt-store`.
