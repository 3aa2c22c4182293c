# country-3: respends go unpaid while mailboxes are slow

**Open.** It was seen in [the country's evening](../country-with-a-window.md).

**How it showed.** 11,110 of 16.7 million taps had no receipt, which is 0.066% against a target of 0.001%. Only 709 had expired, and only 94 were plain or cold taps. The list of payments had not been kept.

**What they are.** The counts leave one answer:

- 177,620 taps were neither plain nor cold. That is the number of respends: 2% of the 54% of payments that a phone claims.
- So 11,016 respends, or 6.2% of them, had no receipt.
- The audit counts a payment as expired or failed only if an attempt was sent. So about 10,400 were never sent.

**Cause, as inferred.** A respend counts as tapped when its payer goes to look for a note, and gives up 20 s later. Its wallet gets the order only once it has found that note. Phones' claims had a p99 of 29 s, since gateways shed reads with pauses of up to 30 s, and [pages queued at the mirrors](country-2-busiest-merchant-stops-finding-notes.md). Such an order is out of time when it is given.

The product is at fault. The load's wallets have other money, but they stand for someone who needs the note to pay. So a read that is shed can be a payment that is lost, though the gate takes it for one that can wait.

**Wrong guess.** *They are duplicates.* A duplicate is the same bytes sent again, and no tap.

**What changed.** The summary's `unpaid` counts taps without a receipt by kind and reason. These should show as `respend` and `note_came_late`, or `never_sent` if the note came just in time. `lab/fleet/fleet` keeps `unresolved.csv` unless it is over 8 MiB, and that file names each payment's kind.

**What is left.** The shedding itself. The run's 177 outcomes that were learnt late are not traced, since their list was not kept either.
