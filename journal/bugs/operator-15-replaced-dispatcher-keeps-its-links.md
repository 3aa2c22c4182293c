# operator-15: a replaced dispatcher keeps its links

**Found by** a model that tested the operator's tools.

**How it showed.** After `credential replace dispatcher-0`, gateways and the prover kept their connections to the holder of the old key, and payments were proved through it.

**Cause.** The pool has its own dialer, which returned the bare TLS stream. Every other caller wraps its stream in the check that ends it when a charter retires the other side.

**Fix.** The pool's dialer returns the same `Wire`, for gateways, provers and dispatchers alike. A dispatcher also passes on a charter that it learned from a handshake, and not only from the replicas' feed.

**Tried and wrong guesses.** With the first change alone, the gateways' four connections closed and the prover's stayed. A prover hears of charters only from dispatchers, and the replicas cut this one off before its feed brought the charter that retired it.

**A prover whose only dispatcher is the thief's program** heard nothing, and did not go over to the new one. If its folder lists one dispatcher, it now calls that address afresh every 10 s, and the charter that it is sent ends the thief's link.
`a_prover_leaves_the_thief_of_its_only_dispatcher_for_the_new_one` fails without that. It costs the dispatcher a handshake for each prover's process every 10 s, which was not timed.

**A thief who also keeps the addresses** beat that through release 0.5.0, since a prover's folder named no other node. It now names the gateways, and each time that the prover calls a dispatcher afresh, it also calls a random gateway, as a wallet would. The handshake brings the charter.
`a_prover_leaves_a_thief_who_keeps_the_address_of_its_only_dispatcher` was expected to fail before this.

- Replicas would serve as well, but there are at most five, and an idle pool of 20,000 makes 2,000 calls a second. Gateways grow with the pool, and their port is open to everyone.
- Dispatchers could tell provers the addresses, with no upgrade step. A prover that starts under the thief would never hear them.
- The charter could list the first gateways, but wallets behind a balancer would then dial them directly.

So `tally upgrade` adds the line to older folders, and the operator copies it over. A running prover reads it at its next call. The cost is one more handshake and one read of the tip for each idle prover's process every 10 s, which was not timed.

**A prover of several dispatchers** now calls one of them in turn, after 10 s in which it proved nothing, and otherwise every 5 minutes. With about 1,000 provers to a dispatcher, an idle pool costs it 100 handshakes a second, or 4% of a core by the figure below, and a busy one a thirtieth of that.
`timed_a_prover_leaves_a_thief_who_holds_its_links_to_all_of_several_dispatchers` was expected to fail before this.

**Tried for several dispatchers, and not kept.** The prover called every listed address afresh every 10 s.

- It mended the case of that test, in two rounds of two: the thief had lost both addresses, and the prover had the new charter within 15 s.
- It did not mend a thief who keeps both addresses. The prover called each three times and had no charter 30 s after the replacement.
- 2,000 such calls took a dispatcher 0.82 to 0.89 s of CPU in three runs, in a test build on a busy machine, its idle work included. At that price, 20,000 provers' processes would take most of a core from every dispatcher, with no thief about.

So it mends a part, at a cost that every large pool would pay all the time.

**Test.** `a_link_to_a_dispatcher_ends_when_its_key_is_replaced` fails without the check.

**Cost.** One read of the charter's serial for each read on a pool's link, which is on a payment's path.
