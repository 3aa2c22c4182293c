# A replica whose date was 1970 never rejoined

## Found by

A model that tried other systems' public bug reports on this one.

## How it showed

A replica that started ten minutes into 1970 stayed `silent`, and its alarm blamed its links and its disk.

## Cause

Certificates hold from 1975, and a server checked its peers' against its own date.

## Fix

[The check](../../crates/net/client/src/trust.rs) takes any earlier date for 1 January 1975. That covers every role and the operator's commands.
A date past the end of a certificate that was given a life still refuses it, as it must.

## Tried and wrong guesses

Using the later of the date and the charter's was suggested. A charter that was signed under a date far ahead would then expire certificates on every server, for good.

## Test

`a_replica_whose_date_is_1970_rejoins` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs). It fails on the earlier program.

## Cost

None.
