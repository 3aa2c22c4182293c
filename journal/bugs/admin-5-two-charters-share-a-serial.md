# admin-5: after a resume from an older folder, two charters share a serial

**Found by** a model that tested the operator's tools. 71001ba has it.

**How it showed.** The replicas were rebuilt from a copy of the operator's folder that had missed two charters, and the gateways ran on. The next change of keys used those serials again, so the gateways ignored it. With one replica down, no header passed.

**Cause.** The operator learned charters only from replicas, and nodes take none under a serial that they hold.

**Fix** (`loss/lost_charters.rs`). A resume, and every change of keys, first takes the newest charter that a gateway's handshake shows. The resume orders it again.
If it names replicas' keys that no folder at hand has, the command refuses and says which folder to use. A gateway that was down during the resume makes the next change of keys refuse, and name `resume --unnoticed`.

**Tried and wrong guesses.**
- `GetGenesis` is refused while the replicas are held, so the handshake is used.
- Jumping the serial after a loss would hide the clash, and silently bring back keys that the lost charter had ended.

**What remains.** If no gateway holds the lost charter, nothing shows it to the operator. A wallet that does ignores new charters until their serials pass its own.

**Tests.** `a_resume_orders_again_a_charter_that_only_the_gateways_hold` and `a_resume_refuses_replicas_that_the_gateways_know_to_be_replaced` fail without it.

**Cost.** A handshake with each gateway for each such command, and a short wait if one is silent.
