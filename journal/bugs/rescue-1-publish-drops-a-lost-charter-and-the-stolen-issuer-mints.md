# rescue-1: after a forced resume, `credential publish` drops the notary's charter, and a replaced issuer key mints again

**Found by** a model that tested backups and recovery.

**How it showed.** After a forced resume, `credential publish` ended the alarm, and the replaced issuer key minted again.

**Cause.** A replay stripped a lost charter from its amendment and used up the stamp. The next charter then leapt past the lost serial.

**Fix.** A lost charter is judged by what it had ended: the issuer's key, the pool's, a TLS authority, a replica's key or certificates. While the charter in force allows any of those, the amendment stays lost and its alarm stays. `publish` changes the issuer and retires certificates again, and fails with the names of the rest. It reads every order at the notary, so it also mends a network where the stamp was already used.

**Weighed, and not built.** Ordering the lost charter as it was, as a resume does, fails once any later charter has leapt past it, and could shut out replicas that are serving.

**Test.** `no_alarm_ends_while_a_key_that_a_lost_charter_replaced_is_valid` draws two histories at random. `a_lost_change_of_issuer_is_made_again_by_the_publish_that_the_alarm_asks_for` uses real processes.

**Cost.** `publish` reads the whole notary. Until it is run, the replaced key is valid, since only the authority can sign a charter.
