# The give-up time started late

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

With `--give-up 3` a payment committed after 19 s, when another command had the file, and after 21 s, when `again` had to catch up in an outage.

## Cause

The time counted from the moment at which the order was placed.

## Fix

It counts from the call's first look at the file, also when the order is withdrawn and placed again. A command takes off the time that it waited for the file.

## Tried and wrong guesses

Counting from the program's start would include the typing of a passphrase.

## Test

`the_give_up_time_runs_while_a_command_waits_for_the_file_or_catches_up`. It was seen to fail on the code of 71001ba.

## Cost

A new try whose catching up outlasts its give-up time fails.
