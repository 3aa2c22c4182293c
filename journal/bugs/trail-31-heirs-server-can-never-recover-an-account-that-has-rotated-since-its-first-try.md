# trail-31: an heir's server could not recover an account that had rotated since its first try

**Found by** a model that tested the other testers' leads.

**How it showed.** After a veto and a rotation, every new request got 400, which advised a new wallet file. No call can name one.

**Cause.** The server named the file after the account, and the rotation had shut that file out. The message also blamed the request.

**Fix.** The error now tells an outdated file from an outdated request. On the first, the server makes another file with a number after its name, and finishes with the newest.

**Weighed.** Making the same file again is shorter. But an earlier recovery may have finished in it, and it may hold requests that exist nowhere else.

**Test.** `an_heirs_server_starts_again_after_a_veto_and_a_rotation`, in [heirs.rs](../../crates/cli/tests/end_to_end/wallets/heirs.rs). It failed without the fix.
