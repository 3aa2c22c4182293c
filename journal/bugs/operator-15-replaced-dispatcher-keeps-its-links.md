# operator-15: a replaced dispatcher keeps its links

**Found by** a model that tested the operator's tools.

**How it showed.** After `credential replace dispatcher-0`, gateways and the prover kept their connections to the holder of the old key, and payments were proved through it.

**Cause.** The pool has its own dialer, which returned the bare TLS stream. Every other caller wraps its stream in the check that ends it when a charter retires the other side.

**Fix.** The pool's dialer returns the same `Wire`, for gateways, provers and dispatchers alike. A dispatcher also passes on a charter that it learned from a handshake, and not only from the replicas' feed.

**Tried and wrong guesses.** With the first change alone, the gateways' four connections closed and the prover's stayed. A prover hears of charters only from dispatchers, and the replicas cut this one off before its feed brought the charter that retired it.

**What remains.** A prover whose *only* dispatcher is a thief's program hears nothing until its folder is copied again. It gets no gateway's job meanwhile. Any other dispatcher tells it at once.

**Test.** `a_link_to_a_dispatcher_ends_when_its_key_is_replaced` fails without the check.

**Cost.** One read of the charter's serial for each read on a pool's link, which is on a payment's path.
