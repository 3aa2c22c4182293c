# closing-1: a closing passes a stopped webhook, or gives rows a second time

**Found by** a model that read the fixes to a shop's books. Tests then showed both. No release had those fixes, but the bindings of 0.5.0 passed a webhook too.

**How it showed.** A server without `--webhook` closed a period, and the next run with it skipped those payments. And a closing of May was cut off, June was closed, and the repeat for May wrote rows that June's statement had.

**Cause.** Only the command, and a server with a webhook, looked at the webhook's cursor. That was the fix of trail-27, which took a webhook that is off for one that is gone. And a repeat published its draft whenever its date was closed, by whichever closing.

**Fix.** Every way to close reads the cursor's file, and the refusal says to delete it if the webhook is gone. The wallet's file lists the dates of its closings, and a draft is published only for one of those.

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice` and `a_closing_that_was_cut_off_gives_no_rows_that_a_later_one_has`. The bindings share the function, and have no test of their own for it.

**Cost.** A shop that gives up its webhook must delete one file.
