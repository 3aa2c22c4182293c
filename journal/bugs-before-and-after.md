# The bugs of 675d7b9a, before and after

A model that wrote none of the fixes asked of each whether anyone had seen its test fail.

Nine scripts written against 675d7b9a ran on both programs. All nine find 675d7b9a wrong and 77b4ef65 right.
Three first needed a shared store, since a network on several addresses no longer begins without a notary. Two of those had also hidden a node by editing `nodes.json`, which the register undoes, so that node is now started or left out.

Several bugs had a passing test that cannot be built against 675d7b9a, and nobody had seen such a test fail. [test_mended.py](../tests/known-issues/test_mended.py) has seven cases that take any program. Each was seen to fail on 675d7b9a at its last assertion, and passes on 77b4ef65.

| Family | Bug | Seen to fail on 675d7b9a |
|---|---|---|
| 1 | ledger-1, served-3, operator-10 | Its expected failures, which now pass unchanged. The double spend was also repeated by hand |
| 1 | backup-20 | Its expected failure. The code under that test is gone, and [another](four-families.md) stands for it |
| 2 | chain-6, admin-2 | Its expected failures, which now pass |
| 2 | served-2 | Two expected failures, replaced by tests of `tally drill` |
| 2 | A drill's receipt | By hand. 675d7b9a has no `tally drill`, so no one test fits both |
| 3 | seal-3, seal-5, steward-3, last-1, locks-2, warden-3 | Its expected failures, replaced by tests of the register |
| 3 | One name twice; a resume that lifts a freeze | A script; `test_mended.py` |
| 4 | ledger-2, anvil-1, ferry-2 | Its expected failures, replaced by tests of leaps |
| 4 | The note of the clock is never synced | [`test_outages.py`](../tests/known-issues/test_outages.py). With the notes lost and the leader's date 50 s ahead, 675d7b9a counts 0.8 s across an outage of 20 s. With the notes kept it passes |
| 5 | wallet-3, wallet-10 | Its three expected failures, which now pass |
| 5, 10 | record-7 | One expected failure now passes. The other, that a wrongly sealed note cannot be found, is **still true**, and became a limit |
| 6 | client-7 | `test_mended.py`. Its expected failure still fails, as the limit that a key given afresh after its void was lost can pay |
| 6 | till-1, a frozen shop | Two scripts |
| 6 | shop-10, wallet-6 | Its expected failures, replaced by tests of the new rules |
| 6 | A list that mixes unfinished and new keys | Today's test, copied into its tree, fails where the list should be refused |
| 6 | Two tills and one id, the page's search, its buckets | `test_mended.py` |
| 7 | counter-2, a bank's columns | `test_mended.py`, and a script |
| 8 | coda-1, client-2 | Its expected failures, which now pass |
| 10 | basket-5, phone-4, payer-1, clerk-2 | Its expected failures, replaced by tests of `uncertain` rows and of the migration |
| 10 | grocer-3's remainder | Today's test of the bindings, copied into its tree and taking any error, fails since the request is paid |
| 11 | A readable history | `test_mended.py` |

The case for client-7 first passed on 675d7b9a too. A device that was killed in `tally wallet pay` does not resume its order there, and one that was killed in `serve` does.
