# Tests that changed with the last work on reservations

| Test | Change | Why it is as strict |
|---|---|---|
| `chaos.rs` in the gateway's machine | Each `Submit` has an onlooker, and every answer must fit its kind of call | It only adds. The draws and seeds are the same |
| `a_void_that_nobody_asked_for_waits_for_an_accepted_payment` | It is now `a_void_waits_for_an_accepted_payment_unless_it_may_be_that_ones_cancel`, with 13 cases for 5 | The five keep their verdicts for an updated wallet's payment. A released wallet's void now beats a released wallet's payment, [on purpose](whose-cancel.md) |
| The machine's world, and the simulation's hand-made payments | They carry `order_keys` | Without them they would count as a released wallet's, which a void may beat. The oracle is unchanged |
| `a_reservation_and_its_job_outlive_the_loss_of_every_disk_in_turn` | The job must be there when the replica is ready, and not merely later | Stricter |
| `a_gateway_never_sends_a_header_to_prove_against`, and `check_stale` | [Only a `Submit` is doctored](bugs/stale-1-caller-that-only-asks-hears-anothers-refusal.md), and a reference of the wrong length is a finding | The checker reports more, and crashes on less |
| The scripts of larch-4 and fjord-2 | They are back, with the scenes that still fail: links that narrow after `accepted`, and a restart while promises stand | Each had no test |

A model that made none of these changes read them, and found each as strict as this table says.
