# Different accounts posted under the same `webhook-id`

Found by a model that tried public bug reports of other systems. A receiver of two tills dropped half of their orders.

Its cause, fix, test and cost are those of [merchant-21](merchant-21-webhook-ids-collide.md).
