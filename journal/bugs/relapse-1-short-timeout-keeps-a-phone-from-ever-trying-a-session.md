# relapse-1: with a short time-out, a phone whose larger requests were lost never tried a session

**Found by** a model that tested earlier releases' bugs.

**How it showed.** Behind a router that broke requests of several packets, `--timeout 10 pay` exited with 3 three times, and opened no connection.

**Cause.** A phone turns to a session once its requests have been missed for 8 s, and any request that arrived began that time anew. A wallet with a short time-out reads a header every 3 s, in one packet.

**Fix.** A request that arrives counts only if no larger one is still unheard of.

**Other options.** Counting the 8 s for each call would have phones on a full link dial although their other calls arrive, and handshakes keep such a link full.

**Test.** `short_reads_that_get_through_do_not_keep_a_larger_request_from_a_session`, in the client's `links::full_links`.

**Cost.** An entry in a set for each datagram that is out.
