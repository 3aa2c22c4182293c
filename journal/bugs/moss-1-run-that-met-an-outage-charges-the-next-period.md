# moss-1: a run that met an outage charges the next period when it is repeated (open)

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** No gateway answered, and `mandate collect --key may` exited with 3. Once that period had ended, the same command on the same device charged the next one, and `--key june` then got `hold_captured`. Nobody was charged twice. 0.5.0 has it too.

**Cause.** `plan_charge` gives up before it has chosen a period, so nothing ties the key to one.

**Why it is open.** No fix was built. The small one is not whole, by reading:

| Option | Why not |
|---|---|
| Tie the key to the period that the file shows as open | The file's clock is that of the last block that it saw, often at the previous run. The key would be tied to a period that is over, or to none, and a prompt repeat could be refused. The file may not know the mandate at all |
| Save the time of the first try, and choose the period from it once a gateway answers | It is the likely fix. It needs a new record in the wallet's file, and a rule for a device whose clock is wrong. There was no time to test that |

The case among the known issues shows it.
