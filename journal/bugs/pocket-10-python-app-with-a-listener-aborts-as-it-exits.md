# pocket-10: a Python app with a listener aborted as it exited

**Found by** a model that tested phone wallets and their links.

**How it showed.** 60 of 60 processes ended with SIGABRT.

**Cause.** A callback was still running when the interpreter shut down, and Python ends such a thread by force.

**Fix.** At exit the package stops all calls of listeners and signers, and waits up to 5 s for those under way. Freeing such an object calls Python too, so it is stopped as well.

**Other options.** Waiting in `release` would not help an app that exits without it.

**Test.** `test_exit.py`.

**Cost.** None.
