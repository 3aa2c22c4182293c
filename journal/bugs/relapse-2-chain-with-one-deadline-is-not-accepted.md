# relapse-2: an idle pool did not accept most of a chain with one deadline

## Found by

A model that tested earlier releases' bugs.

## How it showed

Of 400 chained payments with one deadline, ten minutes away, 264 to 367 heard `POOL_FULL`. All committed in 21 s.

## Cause

A dispatcher is told the time left, so equal deadlines come out slightly unequal. An ancestor that was due later by a microsecond had to be taken along, and a job may take only four.

## Fix

A job whose parent is due up to 0.1 s later is due with that parent. The gateway's slack of 0.3 s pays for it. Merely ignoring such parents was rejected, since the tolerance would add up along a chain.

## Test

`a_chain_joins_whole_though_its_one_deadline_arrives_a_little_unevenly`, which fails with no tolerance.

## Cost

None.
