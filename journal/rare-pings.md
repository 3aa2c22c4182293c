# Pings that find nothing grow rare

## The problem

[At full size](stairs-with-watches.md) sessions took 107,000 packets a second before the first tap, and we put that down to the 100,000 listeners. And [an overload of pings did not end](bugs/pings-1-listeners-alone-overload-a-starved-gateway.md).

## A wrong guess

A ping takes three packets, and a probe two. In that run 98% of the listeners were in the background.

| Who | Pings | Packets a second |
|---|---|---|
| 98,000 listeners in the background | One, and a probe, in 230 s | 2,100 |
| 2,000 that expect money | One in 3.5 s | 1,700 |
| Each back end, with 54 gateways | One a second, to each | 162 |

So waiting listeners were at most 4% of it. The generator has a back end for each shard, and listeners were still connecting. This is counted from the rules, and no capture was taken.
Ten million listeners of that mix would take 390,000 packets a second, or 7,200 at each gateway.

## The design

`machine/pings.rs` has two rules.

1. **The period doubles after every eight pings, up to 10 s.** Any answered call, `woke` or a change of `expect_money` starts it again. It holds for a phone that expects money, and for a back end's session that has no call.
2. **From the third late answer on, each doubles it, up to a minute,** and the phone waits 3 s longer before it dials. Each prompt answer takes one back. Two late ones are what a router that forgets both connections causes.

| In virtual time | Before | Now |
|---|---|---|
| A till that has waited for five minutes: pings in 300 s | 86 | 30 |
| An idle back end with 54 gateways: packets a second | 162 | 16 |
| Answers late by up to 2.5 s: pings; dials in two minutes | 30; 3 | 3; 0 |

**The price:** a till that has had no note for a minute and a half finds in 10 s, and not 3.5, that both of its connections are gone. An idle back end may send one call to a gateway that died within the last 10 s, and copies it after about 0.2 s.

## What failed

We first called an answer late by the phone's own round trip. The phone learned the queue as part of that within a few pings, and sent 17 pings and dialled 5 times. The rule now goes by the quickest answer since the phone woke.

## Not changed

The background's 230 s, which routers bound. It is 210,000 of those 390,000 packets. Less needs the platform's push, with `tally notices`.
