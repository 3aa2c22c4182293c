# Bindings

**Problem.** Apps in Kotlin, Swift and Python need the one Rust wallet, since a second copy of its rules
would be a second way to pay twice. `cargo test --workspace` must still need only Rust and a C compiler.

**Choice.** UniFFI's macros over `Purse`, in a crate of their own. The generator is behind a feature, so
the workspace's tests do not build it.

- Calls block. Async ones would need coroutines in every Kotlin app and an event loop in every Python
  script. Each wallet has its own thread anyway, so calls from several threads overlap and share transactions.
- Errors are seven kinds with a message. An app must tell `Failed` from `Unknown`, and little else.
- Listeners run on a thread of their own, so that they may call the wallet.

**What went wrong.**

- The generated Python attaches the kinds of error to their class at run time, so `mypy --strict` rejected
  `except WalletError.Failed`. The package declares them for the type checker (24473d7).
- Built alone, the crate's dependencies get other features than in the workspace's build, and 92 crates were
  compiled again at full optimization: 11 minutes of CPU for the check. Compiling all 292 unoptimized, in a
  folder of their own, took 6.5. Each is one run on a busy machine, without Kotlin.
- Debian's Kotlin is 1.3, so CI takes conda-forge's 2.x.

Python and Kotlin on the JVM pay on a live network in CI. Swift is generated and has never been compiled,
and nothing has been built for Android or iOS.
