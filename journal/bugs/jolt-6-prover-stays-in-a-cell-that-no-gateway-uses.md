# jolt-6: a prover stayed in a cell that no gateway used

A model that tested the whole cluster under faults found it, in 0.5.0. Cells brought it in.

**How it showed.** A zone's two dispatchers lost their links to the replicas. The only prover stayed with them, and
payments stopped beside four well dispatchers.

**Cause.** A prover dialled beyond its cell only while it served nobody, and a dispatcher that echoed counted as
served. The well dispatchers had no link on which to call it over.

**Fix.** A dispatcher that no gateway has used for a second tells its provers. A prover whose every link says so dials
an outsider every 2 s, and serves the first that is in use. It moves by itself, since waiting to be called would add
2 s. Its own dispatchers call it back as before. Provers of 0.5.0 skip the new message.

**Not done.** Outsiders are still tried one at a time, so each one that is down or unused adds 2 s or more.

**Test.** `provers_leave_a_cell_that_no_gateway_uses_and_return_once_one_does` fails without the fix.

**Cost.** With over three dispatchers and no gateway running, each prover makes one handshake every 2 s.
