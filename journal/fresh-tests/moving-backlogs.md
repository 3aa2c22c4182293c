# A fresh test of the pause in promises while a backlog moves

Tested cd516aff on real processes, with 2f7c8e72 as the program before it. Each scenario ran once unless it says otherwise.

| Bugs | What was tried | Result |
|---|---|---|
| return-1 | Its script, four times. | Held: 23, 55, 0 and 0 were accepted, and none expired. Before the fix, 1,191 of 2,390 and 1,322 of 2,508 expired |
| ferry-4 | Its script, with two seeds. | Held: none of 1,194 and none of 925 were lost |
| return-1 | A dispatcher was killed and restarted twice, with the pool at 10% and at 80% of its rate. | Held: all 1,800 payments committed, and none was refused |
| return-1 | The same at 130%. | Held: 5 of 2,600 heard `POOL_FULL` (none before the fix), and all committed |
| return-1 | The same beside a backlog of 5,000, with 20 new payments a second. | Held: promises stopped for about a second each time, and then resumed. The 40 that were refused heard `POOL_FULL` again 4 s later. All committed, as did the backlog |
| return-1 | In that run, chains of two were built on accepted payments during the move. | Held: all 264 heard `POOL_FULL`, and all committed |
| return-1 | Its script, with the whole backlog at one gateway and the burst at the other, three times. | coda-1: 597 of 1,817, 157 of 1,493 and 951 of 2,162 accepted payments expired. Before the fix, 1,277 of 2,509 did, and before ferry-4's fix none in two runs |

## Not tried

Claims, an added dispatcher, more than two gateways or dispatchers, the death of a gateway during the move, and gateways of 71001ba.
