# peak-4: a reply names an older charter than its header needs

**Found by** a model that tested the core under load, in the record of [the independent check](../independent-check-6.md#runs-4-and-5-on-f36c083a).

**How it showed.** During `replicas remove`, one reply carried block 3025 with two attestations, which only charter 7 accepts, and named charter 6.
The Rust client fetches a charter only when a reply names it, so a wallet would refuse that sound answer. It would believe nothing false.
The same run's benchmark counted one receipt as wrong, which this or a mistake of its own can explain.

**Cause**, from reading. A gateway passes on some replicas' replies unchecked, beside the serial of its own charter. It learnt charters from its feed of blocks, which may lag behind the replica that answers a read.
[protocol.md](../../docs/protocol.md#charters) also tells a client to fetch the charter when a header fails, so no written promise about the serial was broken. But Tally's own client relies on the serial alone.

**Fix.** A replica names its charter in each reply. A gateway that hears of a newer one asks that replica for it before it passes the reply on (`Link::relay`). If that call fails, the reply is dropped, and the read goes to another replica.

**What remains.** A replica of 71001ba names no charter, so its reply goes on as before. A wallet takes that for no answer and asks again. A single checked read, as of `receipt verify --live`, fails.
Having the client fetch a charter when a header fails would not do, since the gateway has none to give until its feed brings it. The gateway would have to check the header of every reply that it passes on, for as long as any replica may be old. That was not built.

**Test.** `a_gateway_has_a_replicas_charter_before_it_passes_on_the_reply` runs a gateway's link against a real replica, and fails if the replica names no charter. In [charters.rs](../../crates/net/client/tests/links/charters.rs) a scripted replica answers under a new charter. `a_reply_is_not_passed_on_if_its_charter_cannot_be_had` was seen to fail without the fix, and `a_reply_of_an_earlier_release_is_passed_on_with_its_charter` is expected to fail. The race itself was seen once, and was not repeated on a whole gateway.

**Cost.** When a charter changes, the reads under way may take one more round trip to a replica. A replica's replies grow by 2 to 6 bytes once there is a charter.
