# Saying so when clocks leave a push in doubt

## The problem

Three open bugs had one cause: the servers' time was wrong, and nothing that they could see proved it. Each earlier fix had added a witness of time, and each witness had brought new bugs. So these fixes add none. They only change what is said.

## A push that a move rules out

A push from just after a move was acknowledged as `unchanged` and dropped, [in a pair](bugs/fast-peer-drops-push-after-move.md) or [after small errors were mended](bugs/mended-small-errors.md).
No rule can take it, because the same messages arise when it is from the former place. From cluster version 10 it is refused, and the reply names the move.

We first thought of refusing only the push that is dropped. But a sender whose reply was lost repeats it, and the repeat would then be `unchanged`. So every push that is dated before the last move is refused, unless it is the newest.
A push that was ahead is dated by its arrival, so its repeat can seem to follow the move. That one is refused too, while the sensor has said nothing at its new place.

**Cost.** The repeat of a push that was saved before the move is refused as well. A feed logs a moved station until it reports again.

The script `mended_small_errors_verify_against_push.py` demanded that the push be shown. It now also accepts this refusal, if the next push is shown.

## Disputes while the gateways disagree

With most gateways over 5 s ahead, 0.4.0 let only one push dispute a read, and only near the read's time by the gateways. The dispute took the push's time, so without that limit each push [disputed the one before it, for good](gateways-as-witnesses.md#options).

The plain cure, that every push which differs from a read is a dispute, would have brought that back. It also misses a push that agrees with the read, becomes the newest, and lets the next one in behind it.
So now the read stays the newest. Every push that precedes it by the gateways' time is compared with the read: one that agrees is dropped, and one that differs is a dispute. The first push that follows it by both times ends that.

With most gateways far behind, a stored sample or report that seems to follow a push, by less than their difference, now disputes it too.

**Cost.** While most gateways, and at least two, are wrong alike by 5 s to 10 minutes, a pushing sensor can be unchecked for that long after each read. `GatewayAsWitnessTest` used to demand that a stored sample be believed 120 s after a push, with the gateways 300 s behind.
Servers that are 300 s ahead see the same, and the sample is then the earlier. That case now has 310 s, and a new one has the wrong servers.

**Left.** An error that fewer than two gateways show. The guarantees now state that assumption, where they had said that wall clocks never affect a promise.
