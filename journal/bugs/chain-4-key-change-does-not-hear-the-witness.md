# chain-4: a change of keys does not find a rollback

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** All replicas were rolled back to before a change of keys and a freeze. The next change tried for 30 s and said "safe to repeat". No replica was told, and the frozen account paid.

**Cause.** The operator's folder looked for a loss only after a confirmed order, and a ledger that lacks a charter can confirm no later one.

**Fix.** That of [chain-1](chain-1-order-after-a-rollback-erases-the-freezes.md): it looks before every order too.

**Test.** `a_change_of_keys_finds_a_rollback_to_before_the_last_one`, which failed before that fix.

**Cost.** None of its own.
