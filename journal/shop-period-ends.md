# Where a period ends

## The problem

In 0.5.0 a statement was cut by date, and a closing went by nonce until something stopped it. Wherever the two differed, a row was in two statements or in none (books-9, books-20, trail-7).

## The end

A period is a run of the account's transactions, up to the last that is dated in it. One write moves the boundary there, after every check. The payments leave the file in later writes, which any closing finishes.

| The order of the command's steps | If it is killed between them |
|---|---|
| Publish the statement, then close | The next period repeats the rows |
| Close, then write | The rows are gone |
| **Write it under another name, close, rename** | The same command finishes it |

## What a program says that it has saved

| Option | Verdict |
|---|---|
| The cursor of its last row | It does not show a row in the middle that a wrong date hid |
| Refuse a statement whose end is in the future | It breaks every page that shows "this month" |
| Remember which statements were read | In a pair they are read at the leader, and closed at both |
| **The number of rows** | Built. The closing reads the statement once more to count |

It is optional, since programs of 0.5.0 do not send it. For them a statement waits for an end that is under a minute away, which is how far a block's date may be off.
