# A rolling upgrade, by the manual

We followed the manual's steps four times on one machine, from a network that
release 0.1.0 made and ran. It had two each of gateways, dispatchers and provers, and timer proofs.

Eight wallets paid a shop under keys without a pause, and an old `watch` claimed. Two payers were killed at random moments until the
upgrade, and five the moment `tally upgrade` returned. Each then repeated its key with the new program, on the same file. The other
three went on until the old program gave up. One more wallet was updated too early.

| Replicas | Payments | Kills | Lost | Doubled | Failed |
|---|---|---|---|---|---|
| 3 | 1,660 | 95 | 0 | 0 | 0 |
| 5 | 1,545 | 127 | 0 | 0 | 0 |
| 3 | 401 | 26 | 0 | 0 | 0 |
| 3, with the mends below | 375 | 19 | 0 | 0 | 0 |

The shop's history held each paid key once, and the wallets added up to the supply. In the first two runs no payment took over 2 s,
but for the three old wallets after the upgrade. They print "this wallet speaks version 1 of the protocol: upgrade it", and exit with
"unknown" after their 30 s. The early wallet also said "unknown", and its key paid once after the upgrade.

| Found | Mended by |
|---|---|
| In step 4, restarting the last old dispatcher before the old prover made `tally status --wait` fail | The step gives the order |
| `tally status` then said that payments waited 20 s, when none did. It quoted a dispatcher with no provers | Only dispatchers with provers count |
| Until a gateway is new, the new `tally audit` and `tally block` fail after 9 s, saying that the server is older. After the upgrade an old audit passes on the blocks that an old gateway has | The manual says which to use |
| An old gateway stays "ready" after the upgrade, at a height that stands still | Only step 4, and the list that `tally upgrade` prints |
