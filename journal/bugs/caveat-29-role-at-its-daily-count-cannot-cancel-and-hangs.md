# caveat-29: a role at its daily count could not cancel, and the command hung (open in part)

**Found by** a model that tested the manual's caveats.

**How it showed.** A clerk that had used its count gave an order offline, and cancelled it online. With `--timeout 5` that took 60 s and exited with 3. Another device then paid the key.

**Cause.** A void is a transaction, and the kernel counts each. The network kept answering, so the caller waited until the order's give-up time.

**Fixed.** Once the wallet knows that it may make no void, the cancel ends at once as `unknown`. It names the cause, and says that another role can void the key now. The cancel stays saved.
`a_cancel_that_its_role_cannot_make_today_says_so_at_once`, in [refused_roles.rs](../../crates/cli/tests/end_to_end/wallets/refused_roles.rs), took over two minutes and failed without the fix.

**Still open.** That role cannot cancel until the next day. Neither way round it was built:

| Option | Why not |
|---|---|
| The kernel does not count voids | The count exists so that a stolen key cannot take every nonce, and voids would do that as well as payments |
| The wallet keeps the day's last transaction for voids | A role with a count of 1 could never pay, and every other would make one payment fewer than its policy says. It would also help only once a day |

The case among the known issues shows what is left.
