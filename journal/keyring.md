# An immutable genesis

`Genesis` held the newest charter behind two locks that all its clones shared, and `Ledger::apply` wrote to them. So the kernel's answer about who may mint depended on what some other thread had heard,
and no signature showed which code could change the keys.

`Genesis` is now plain data. The ledger takes only that, and the kernel takes a `Charter` beside it. A program that learns of charters holds a `Keyring`, and the replica and the audit adopt a block's charter in a line of their own.

The other choice was to have no shared value at all, with each link sending new charters to its owner as messages. It was not built. A charter can arrive inside a TLS handshake, which needs it at once to check the certificate,
and the answer that follows on that link needs it before any message could have been handled.

The change touched 191 files, nearly all by a name. The simulation still gives all its nodes one keyring, so it cannot show a node that is late to hear of a charter.
