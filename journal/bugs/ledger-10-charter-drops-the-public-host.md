# ledger-10: a change of keys writes 127.0.0.1 back into `client.json`

**Found by** a model that followed up other tests' leads on the ledger.

**How it showed.** Under `tally up --public-host HOST`, a wallet that was made after `credential replace` reached no gateway.

**Cause.** `tally up` put the host only into `client.json`, and each charter wrote that file anew from the list of nodes.

**Fix.** `tally up` records the host in the operator's folder at each start, and one function writes the file.

**Test.** `a_change_of_keys_leaves_the_public_host_in_the_client_file` fails on 71001ba.

**Cost.** None.
