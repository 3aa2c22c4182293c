# A webhook post grew past 100 kB

Found by a model that tried public bug reports of other systems. A hundred payments of 1 blocked every later post.

Its cause, fix, test and cost are those of [merchant-22](merchant-22-memos-jam-webhooks.md).
