# After a restart on starved cores, keys were refused and writes waited 40 s

**Found by** the promise checks before 0.3.0 (runs 36 to 46 in [their journal](../promise-check.md)).

**How it showed.** We restarted three servers with 30,000 sensors together on two busy cores, under searches and ten writes a second. In their first ten seconds of serving, 156 of 488 searches with a valid key got "too held up to check keys".
Writes from the first 30 s all ended at about the same moment, and `/readyz` passed throughout. One server's state loop ran for 5 s, and waited 32 s for a core.

## The writes

**Cause.** We had suspected the pool for background work, which has a low priority and no bound. But its threads ran for under a second each, and the refusals named groups that could not go on yet.
So the queue was the retries: every write tried again until its groups had leaders. Its 30 s were checked only after a try had failed. A try takes 5 s, or longer on a starved loop, and up to 3 s go before the first.
That fits the 40 s of the earlier runs, though the longest wait here was 30 s.

**Fix.** Once a step has failed, a timer on the network's loop refuses the request at its deadline. `RetryDeadlineTest` fails without that.

**Cost.** A last try that would have succeeded just after 30 s now gets a 503, and may still be saved.

**What remains breaks no promise.** A write can still wait 33 s for its 503, which is [the stated limit](../../docs/reference/limits.md), and `RetryDeadlineTest` holds it to that.
`/readyz` passes meanwhile, since it is [promised never to fail](../../docs/operating/proxies.md#check-a-servers-health) only because a group has no majority. All servers are alike then, so failing it would take away their searches too.

**Measured again** on adb4a9b2, one run each: three servers with 30,000 sensors were restarted on two cores beside four busy loops, under ten writes a second.

| The servers | The slowest write behind a passing `/readyz` | Writes refused |
|---|--:|---|
| May warm up, as by default with a heap of 1 GB or more | 9 s | None |
| May not, as with a smaller heap | 23 s | 37 in the first 12 s |

The first sort [waits up to 10 s for leaders](../cold-starts.md#the-design) before it is ready, and the second does not wait. We left both. Starved servers answer one another so late that a group looks as if it had lost its majority.
So only a longer wait would help, and after a power cut that has really stopped one group, it would keep all searches out for as long.

## The keys

**Cause.** A server whose loops are late takes keys only if the metadata group confirms that it has missed nothing. That needs a leader, and a replica with nothing left to apply. After a restart of all there is neither.

**Fix.** It also asks every server that may lead the metadata for its copy, and they answer on their network's loops. A leader's copy has each change before that is acknowledged, so if all of them answer, nothing is missed.
If one does not, the 503 stays. A server that has been unable to check keys for 3 s now fails `/readyz`.

In the same restart afterwards, no search got that 503. The longest write took 34 s, of which 3 s come before its deadline begins. Writes were first saved after 40 to 50 s, and after 30 to 40 s before: each is one run on a busy machine, and the slow start itself is not fixed.

**Tests.** `StalledMetadataFollowerTest.shouldGoOnTakingKeysWhileEveryServerIsBusyStarting` fails without the fix. That class's other cases show that no revocation is hidden. `RevocationTest` has the case of `/readyz`.
