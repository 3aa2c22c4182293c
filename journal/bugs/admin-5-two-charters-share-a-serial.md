# admin-5: after a resume from an older folder, two charters share a serial

**Found by** a model that tested the operator's tools. 71001ba has it.

**How it showed.** The replicas were rebuilt from a copy of the operator's folder that had missed two charters, and the gateways ran on. The next change of keys used those serials again, so the gateways ignored it. With one replica down, no header passed.

**Cause.** The operator learned charters only from replicas, and nodes take none under a serial that they hold.

**Fix** (`loss/lost_charters.rs`). A resume first takes the newest charter that a gateway's handshake shows, and orders it again. Every other change of keys looks for one too.
If it names replicas' keys that no folder at hand has, the command refuses and says which folder to use. A gateway that was down during the resume makes the next change of keys refuse, and name `resume --unnoticed`.

**Tried and wrong guesses.**
- `GetGenesis` is refused while the replicas are held, so the handshake is used.
- A leap of the serial in the resume itself would hide the clash from a folder that knows the lost charter, and silently bring back keys that it had ended.

**If only wallets hold it**, nothing can show it to the operator, and they ignored new charters until the serials passed their own. So the first change after a resume, which would clash anyway, begins with a charter that changes nothing and has the loss's date in seconds as its serial. Every copy of the folder draws the same one, so none undoes another's change. `credential publish` is such a change.

**Tests.** `a_resume_orders_again_a_charter_that_only_the_gateways_hold` and `a_resume_refuses_replicas_that_the_gateways_know_to_be_replaced` fail without the first fix, and `a_wallet_that_holds_a_lost_charter_takes_the_next_one` without the leap.

**Cost.** A handshake with each gateway for each such command, and a short wait if one is silent. After the leap, a serial takes four more bytes in each reply.
