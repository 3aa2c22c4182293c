# The bugs' own scripts, run again on 0.6.0

Each of the 208 bugs that were listed for 0.5.0 came with a script. All but the seven `crush` scripts, which need quiet cores, ran once on 49793b03 on a very busy machine.

| Verdict | Scripts |
|---|---|
| Right | 189 |
| Wrong, and listed as open | 10: caveat-2, 5, 8, 10, 18, 26, 29 and 31, and trail-8 and 22 |
| Wrong, and thought mended | rollout-8. It was right in 2 of 3 more runs, and is now listed as open in part |
| None | pocket-5, whose payment committed before it could hear `accepted`. It was right in 2 of 3 more runs, and had no verdict in the third |

caveat-15, caveat-27, trail-10 and porter-1 are open in parts that their first scripts do not reach.

## The scripts that had to change

A model that had written none of the fixes changed 36 of them, nearly all where a fix had changed a step: a guardian's `--account`, `adopt-store`, `--give-up-old-blocks`, version 2 of ruled accounts, or the 68 blocks without `accepted` after a gateway starts. Each still finds 0.5.0 wrong. Nobody else has read those changes.

- caveat-20's and caveat-32's passed without reaching their bugs, and were made stricter.
- cellar-7's waits longer as it sets up, which 0.5.0 needed too.
- porter-7's waits up to 70 s for calm gateways after its flood, and then looks at the standby's ended jobs directly.

## Leads that were not followed

- After porter-7's flood of large witnesses, one gateway refused every payment for 15 to 30 s beside a healthy pool, in 2 of 4 runs. The cores were starved, and no control ran. It seemed to rest the only dispatcher that had slots.
- When every node of 0.4.0 is stopped and started with this release, the replicas' alarm names `adopt-store` and `resume --force`. The step that works is `tally upgrade`.
