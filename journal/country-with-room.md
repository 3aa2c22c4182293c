# The country's evening, with more gateways and with the leader cut off

## The question, before any machine was borrowed

[The last run](country-with-a-window.md) was valid, but its 27 gateways ran out of cores in the spike, and its cut missed the leader. Since then a slice carries a busy merchant's notes, and the results say why each tap went unpaid.

1. With 36 gateways and nine mirrors, does the spike meet its p99 of 1 s, with no late outcome and at most 0.001% unpaid?
2. What does a phone wait when the region that goes has the leader?
3. Does the busiest merchant keep up?
