# opening-1: the register's opening undid a later control

The amendment that opens an upgraded network's register lists the controls in force. The notary keeps only amendments, so without that list a restore from an older backup would lift a freeze.
The command read the controls and then ordered them again. An unfreeze by a tool of 0.4.0 that fell between the two was undone. [The independent check](../independent-check-8.md#one-bug-of-the-product) met it in both of its runs.

| Option | Verdict |
|---|---|
| Name the controls' serial in the compare-and-set, which was my first guess | Not built. A command sees only the amendments, so it could not tell why its draft was refused, and would order it for ever. A replay after a loss would meet another serial, and need an exception |
| Apply the list only if the serial has not risen | Not built. After a forced resume and one new numbered control, the replay would skip a lost freeze |
| Make the list a statement that changes nothing, and let the replay turn it into orders | Chosen. The running ledger has those controls already, so there is no race left |

It costs one more kind of change. After a loss of the opening's block, the amendments of a network that had such controls are signed again, which a resume already does for a history that has gone another way.
My first version changed nothing anywhere, and two existing tests failed: a register that is rebuilt from its amendments alone lacked those controls. So one that has taken no control applies the list.
The test is beside `Remembered::replay`. The bug was never released.
