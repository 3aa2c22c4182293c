# Fuzzing

**Problem.** Only statements and batches were fuzzed, yet a server decodes whatever a stranger sends, and
aborts on a panic.

`cargo fuzz` is guided by coverage, but needs a build of its own, so it would not run with the README's
test command. We wrote a small mutator instead, which edits valid samples inside ordinary tests. What it
gives up matters little here: most inputs sit behind a signature or a checksum that no guidance gets past.

"Does not panic" is a weak property, so most targets go on to check what they decoded, as its receiver
would. Whatever passes must then be the original: the same receipt, the same witness, the same payee.
Each sample must itself be accepted, so that a stale one cannot turn a target into a test of its first check.

**Result.** 300,000 inputs for each target, with seed 1 at f3597f3, found nothing. (Statements and batches
moved to this fuzzer afterwards.) Running servers answered 4,000 mangled and extreme calls without a panic.

**Not covered.** The decoders of ledger pages and archive indexes see damage only through their checksums,
which stop it. The pool's and the replicas' other messages are protobuf, decoded by a library, and come only
from certified peers. We did not fuzz what is done with them.
