# After one failed write, `serve` failed every call and never exited

## Found by

A model that tried other systems' public bug reports on this one.

## How it showed

After three seconds of a full disk, every call gave 500 with the old error. The process kept the wallet, and printed nothing.

## Cause

The wallet stops at its first failed write, since its memory is then ahead of its file. `serve` did not watch for that.

## Fix

`serve` exits with the cause: see [the bad cursor](merchant-10-history-cursor-kills-serve.md), which reached the same state and has the test and the cost.

## Tried and wrong guesses

Opening the file again inside the process was considered and not built. A restart does the same through code that every crash already tests, and a supervisor sees it.
