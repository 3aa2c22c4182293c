# field-7: webhooks carry no `User-Agent`, so a common firewall rule refuses them all

**Found by** a model that tested other systems' public bug reports against Tally.

**How it showed.** A firewall that wants a `User-Agent` refused every post.

**Cause.** The client set none.

**Fix.** It sends `tally/VERSION`.

**Test.** The receiver of the webhooks' tests refuses a post that has none.

**Cost.** None.
