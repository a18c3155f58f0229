# A slow server made other servers' answers incomplete

**How it showed.** [An independent check](../promise-check.md) of real servers saw it while one paused again and again, or had a thin link (P29). The simulation repeats both. Of about 1,500 searches through the other servers in 39 s, on six seeds:

| The fault | Incomplete after its first 5 s | With the fix |
|---|--:|--:|
| Pauses of 0.1 to 0.9 s | 0 to 10 | 0 |
| A link of 30 kB a second | 41 to 556 | 0 |
| All that it sends comes 1.5 s late | 28 to 111 | 0 |

**Causes.** A follower confirms a read with its leader, and a search waits 200 ms for that.

1. It waited 3.5 s only after three late answers. But a question is given up after 0.8 s, or 0.5 s of silence, and its answer then counted for nothing. So the worst delays were never noticed.
2. A leader whose frames queue up is never silent, so it kept its groups however late it was.
3. The balancer gave a server its groups back within seconds of its losing them.

**Fix.** One stall of any sort makes a server patient for a minute: a late answer, a question that is still open, a leader that was silent, or a broken connection to one. Two followers that have both waited 1.5 s for a leader
agree by a pre-vote, and one takes over. They do not if they have found another of the group slow too. The new leader refuses the balancer's request to give the lead back for 30 s. No message is new.

| Option | Why not |
|---|---|
| Always wait 3.5 s | Every first failure would hold searches for its election, and a server that is cut off for 3.5 s. The promise allows a few seconds. |
| A slow leader hands over | It cannot tell that it is the slow one, and its word would queue with the rest. |
| Two followers confirm a read without the leader | It needs new messages, and new arguments for leases, gates and four voters. Not built. |

**What failed first.** Followers took over after 0.8 s. With a tenth of all packets lost that began elections which outlasted the patience: `LossyNetworkTest` failed, as did 9 of 20 seeds of its five-server case.
At 1.5 s, 2 of 100 seeds have an incomplete answer, as 2 of 100 do without this change.

**Test.** `SlowServerTest`. Without the patience, the takeover, the check on the other follower, the 30 s or the question that an idle follower asks, some case of it fails.
For safety, `ReplicationBurn` ran 1,200 times with a growing delay as a third of its faults, and made 2,766 such takeovers with no failure. That fault is not in the suite's burn.

On five real servers, with the check's driver and eight faults of 20 s (links of 100 and 30 kB a second, pauses, resets), 61 of 11,970 pages broke P29 before, all on thin links. With the fix it was 1 of 12,961:
a client gave up after 3 s, on a link of 100 kB a second, and that was not traced. Each was one run on a busy machine, and the faults followed one another within the minute.

**Left.** A server's first stall in a minute still ends a search after 200 ms, so a fault that first stalls it late costs a few answers then. The nine pages that came 5 to 7 s after a cut or a kill were never repeated.
They fall in the patient minute now, and may have been [a handover](handover-beside-silent-member.md). A group of four voters, in the middle of a move, or of two, keeps a slow leader.

**Checked.** An independent check delayed the links of the busiest leader of three real servers by 1.7 to 3 s, in 12 rounds, four of them with a follower killed or paused as well. None of 8,661 complete answers and 2,115 lookups was stale, no `seq` fell, and none of 310 new sensors was lost.
In the eight rounds with the delay alone, no answer through another server was incomplete after the first 5 s.

**Cost.** For a minute after any stall, a search whose shard cannot be confirmed waits up to 3.5 s where it was incomplete after 0.2 s. Under heavy load more are then refused with a 429. Searches took up to 2.8 s while a thin link's leader was replaced.
