# The lines share the pool

## The problem

[The line](the-line.md) keeps its promises while *its own dispatcher* has three fifths of its slots. The manual said that of the pool. Four scripts showed the difference:
provers lost in one cell (porter-2), jobs that leave a cell without its provers (porter-4), provers kept away by an idle dispatcher's share (porter-10), and room that is promised twice while a gateway is away (trail-4).
Provers followed the gateways' demand, and jobs followed free slots. Nothing followed promises.

The test came first: `every_promise_is_kept_through_random_faults`. It draws 1 to 6 dispatchers in 1 to 3 zones, 7 to 19 provers in the cells that they would choose, and an overload.
Then come up to five faults in any order: the loss of just under a third of the provers in one or two steps, a stall, a restart, and a gateway that is away. A burst with a shorter life follows each.
Before the change, 9 of its 32 seeds broke promises, from 62 of 5,776 to 5,233 of 26,071. After it, none of 400 did.

## The rule

Each dispatcher reports one number, its line's **need**: the least part of its slots with which it would meet every deadline. Gateways pass it on in their pings.
A line joins jobs at three quarters of its rate and four fifths of their time, so without a fault no need is over three fifths.

| Need | What happens |
|---|---|
| Over 3/5 anywhere | No line takes a new job. That line takes every turn, and goes by deadline |
| Over 3/4, and over the mean | It hands back its first jobs, as fast as the lines below the mean can prove. Gateways place them there, by account |

A gateway's jobs still go with its link, but those of the line keep their room until they return or expire. That room counts only against joining.

## The options

Only the last was built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| State the bound for each cell | A weaker promise |
| Share provers out by the length of the queues | It feeds back, since accounts are routed by slots, and it stops at a cell's edge |
| Move jobs, with the lines open | An idle line fills with new promises before the old ones arrive. "Homecoming" did that, and caused return-1 and coda-1 |
| Gateways recall promised jobs | Each knows only its own, and would ask for an equal share. One that holds them all would move them at a fraction of the pace |
| **The dispatcher hands them back, and all lines close** | Chosen. The message is the old `returned`, so a gateway of 0.5.0 loses no job. It only sends it home again |

## Why a short line goes by deadline

A job that moves is given a new due moment, four fifths of the time that it has left. That is later than its old one, and a short line runs behind its due moments.
So by due moment, a job that moves late would pass its deadline behind jobs with minutes to spare. The line therefore keeps both orders.
Going by deadline always was considered: it needs one index, but then a healthy line may leave a job until its last two seconds, and any stall ends it.

A parent that a payment took along is needed by the payment's deadline, and not its own. The quote now says so, and the gateway repeats it when the job moves.

## What it costs

- After a fault, nobody hears `accepted` of a queued job until every line is back within three fifths.
- A gateway that leaves a stalled dispatcher looks like one that died. Its jobs' room there stays taken until their deadlines, though they were proved elsewhere. Telling the two apart needs a gateway's run on the link, and was not built.
- A second index of the line, about 50 bytes and one tree operation for each job that joins. A job that finds a free slot meets none of this.
