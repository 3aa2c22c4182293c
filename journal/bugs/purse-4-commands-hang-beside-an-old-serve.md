# Commands hung beside an earlier release's `serve`

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

While 71001ba's `serve` ran, the new program's `balance`, `history`, `receipt`, `request` and `address` waited for 60 s, and then said that the file was in use.
Another tester found the same, as till-3.

## Cause

They read the file, which must first be migrated, and the server never gives up its lock.

## Fix

Beside a server they do not wait, and say to restart it with this program.

## Tried and wrong guesses

Reading a migrated copy was weighed and not built: it would put the keys in a second file, and rewrite the whole wallet for each command.

**What is left:** these commands answer only once the server is restarted. That is a step of the upgrade.

## Test

`beside_an_earlier_releases_server_a_command_says_at_once_to_restart_it`.
It was seen to fail without the fix.

## Cost

Each opening looks for a server's announcement.
