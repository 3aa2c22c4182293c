# moss-3: a guardian could not say whose recovery it approved

**Found by** a model that tested the clients and ruled accounts. 0.5.0 has it too.

**How it showed.** One bank guarded two customers. One of them had a copy of the other's kit, which the manual calls safe to mail. She told the bank her new key in person, and sent a request made from that kit. The bank followed the manual, and she read the other's account at once and took it after the delay.

**Cause.** The guardian checked the heir against what it had been told, but took the account from the request.

**Fix.** An approval needs an address of the account too, which the guardian takes from its own records. It is the same by command, HTTP and bindings.

**Other options.** An optional address would have kept old scripts working, and left the hole open by default. A code that the heir reads out cannot help, since the heir makes it.

**Test.** `a_guardian_of_two_accounts_approves_only_the_one_that_it_names`, which failed with the comparison taken out.

**Cost.** A guardian's script or app of 0.5.0 is refused until it gives the address. No format changed.
