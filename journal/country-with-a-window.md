# The country's evening, with a window of jobs, mirrors and the scaler

## The question, before any machine was borrowed

[The last run](country-with-a-gate.md) lost 18.5% of its spike: a slow leader made phones copy, and the gates then closed too far.
Since then [phones ask before they copy](ask-before-copying.md), the gate bounds jobs by a window, [reads give way](reads-give-way.md) on replicas, and [the lead moves in calm](where-the-lead-sits.md). Each was seen only in the simulation or on one machine.

1. Does the spike hold now, after a region has gone and returned, on hosts that withhold their cores?
2. Do the scaler's 8,000 further provers arrive in time, and harm nothing as they join?
3. Who are the slow listeners, and how much of the tail is the load machines' own?

It is `lab/fleet/country.toml`, which now has [mirrors](mirrors-race.md) and half of the gateways.
