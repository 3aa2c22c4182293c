# admin-3: a repeated `replace issuer` names the wrong account to freeze

**Found by** a model that tested the operator's tools. 71001ba has it. A model that read the command had already seen that a repeat overwrites `issuer.key.new`.

**How it showed.** The command was interrupted once its charter held. The repeat told the operator to freeze the first try's new account, and the stolen key went on spending.

**Cause.** The "old" account was read from the charter in force.

**Fix.** The folder records each issuer before it orders the next, and the command names all of them that are not frozen. A repeat takes up the key of the first try.

**Tried and wrong guesses.**
- Remembering one old account until the command ends leaves a moment, between forgetting and printing, with the same bug.
- The first test killed the command as it wrote the charter to a replica's folder. The replica often stores the charter first, and then the command writes nothing there.

**Tests.** The two of `a_replacement_of_the_issuer_that_is_repeated` fail without it.

**Cost.** A former issuer that was left unfrozen on purpose is named at each later replacement.
