# birchwood-3: the gate's `POOL_FULL` carries no header (open)

**Found by** `tests/independent/check one-machine` on starved cores, which counted 1,788, 1,434 and 144 as `REFUSAL_FORM`. The examples that it printed all said "the network is full". Rank 3.

**The promise.** [`Refusal.tip`](../../crates/net/api/proto/tally/v1/public.proto) holds the newest header with every `POOL_FULL`, for a device to prove against. Release 0.6.0 sent it when it shed a transaction.

**Cause.** The gate refuses at the door, and knows nothing of the chain.

**What it costs,** by reading. Wallets of both releases take a refusal with no header. A phone that would prove for itself must first read one, from a gateway that is overloaded. The check fails whenever a gate closes.

**Not fixed,** since it is a choice that needs measuring. The table could hand the gate each block's header, which makes every refusal several times larger just when links are short.
It could do so only for a `Prove` with `own_proof_ms`, and the API and the check would then promise no more than that.
