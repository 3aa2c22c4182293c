# dune-3: the lost cursor of a stopped webhook blocks every closing, and nothing names it

**Found by** a model that tested the fix of closing-1. No release had that fix.

**How it showed.** A webhook was given up, and its last sale was lost with its block. Each closing failed as `unknown_cursor`, though the user had given none.

**Cause.** The closing passed on the refusal of the webhook's cursor.

**Fix.** A cursor that the account lacks counts as behind, so the refusal names the file to delete.

**Test.** `a_closing_names_the_webhook_whose_cursor_the_account_lacks`.

**Cost.** None.
