# Checking rows, HTTP and watches

An independent check read the riskiest changes since a82af00f, and then aimed tests at them. It found four bugs on main, and two in a change that had yet to land. All are fixed.

| Bug | Found by |
|---|---|
| [A row showed one reading beside the forecast from the next](bugs/forecast-newer-than-row.md) | Real servers. Reading the code had missed it. |
| [A complete watch lacked a saved reading](bugs/watch-keeps-doubted-row.md) | Reading, then the simulation |
| [A watch kept a sensor that had moved into a missing area](bugs/watch-keeps-moved-sensor.md) | Reading, then a unit test |
| [A JSON array with a byte order mark was refused](bugs/array-with-byte-order-mark.md) | Real servers |
| [An inherited state could differ from the log](bugs/inherited-state-outlives-snapshot.md), in two ways | Reading |

## The runs on real servers

Three servers, one with HTTPS, shared three cores with their clients. They held 2,400 sensors that push and 20 that move between shards. Each pushed value follows from its date, so a torn row shows.
Clients on raw sockets mixed single, split and pipelined requests, gzip, POST bodies, and good, wrong and revoked keys. Each search had a random box, so a reply to the wrong request shows.
Twelve watches were held to every push that was acknowledged 2 s before a complete status. Two more stopped reading for 35 s.

| Run | Build | Faults | Rows | Flagged |
|---|---|---|--:|---|
| 1 | 56b27ddf | 20 pauses of up to 1.5 s, and a kill | 2.4 million | One row against its own reading |
| 2 | The same | The same, and an overload | 2.9 million | Nothing |
| 3 | ecdf31c0 | Seven pauses of 8 s, while 10,000 sensors were added. Groups dropped a voter 206 times. | 3.1 million | One such row. Four statuses, as below. |
| 4 | The same, with the fix to rows | The same, with 212 drops | 5.5 million | Nothing |

**What held.** No reading was torn, no `seq` went back, no acknowledged push was missed, and no sensor was dropped or doubled. No reply went to another request, and no server took a key again after refusing it.
In run 2 we saw connections move between query loops at least 45 times, 32 of them with TLS, and only the killed server broke a searching client's connection. Slow watchers got their `end`.
Fourteen `/ogc` layers, each page from a random server, had every sensor once. (In run 1 the script forgot one of its own sensors, so those layers do not count.)

In run 3, a server that had just woken sent one complete status on each of its four watches while about 20 rows were unchecked, with no reading, because a newer one was being saved.
A search does the same, and the next status had them all. The manual now says so.

## Do the checks bite?

All six jcstress tests passed. With `RowReader`'s second copy taken out, 2.2% of reads were torn. With the second forecast taken out, 0.11% were stale. Both fail their tests.
The two planted races and the three planted bugs in watches are caught. Burn seeds 29000701 to 29000712 passed on run 4's build, with 48,433 comparisons of replicas. An earlier try on one thread reached our own time limit before it reported anything.

**`WatchCheck.mayLackReading` is looser than it needs to be,** in two ways. We left it alone, since a stricter rule needs hundreds of seeds to show that it raises no false alarm.

- Any fault since a search showed the reading excuses a row without one for good. Only a forced recovery should. Other faults should excuse it only while they last.
- A rejected row is always excused, so a watch that misses only the step from rejected to a match passes until `max_age_s`. The checker could require an event after the last search that still showed the earlier number.

## The resets in an overload

They come with the limit on connections. We flooded one server of 400 MB, whose limit is 6,400, from 4,096 connections that each gave up after 6 s and dialled again.
The busy loops closed the abandoned ones late, so open files reached the limit after 7 s and then mostly stayed there. `ConnectionLimiter` then closes the idlest, whoever they belong to.
A keyed app lost 2% of its answers, and 13 of 29 operator's writes on new connections got no reply. With 1,500 MB, open files came near that server's limit of 15,000, and there were resets too. Run 2's overload used 64 connections, and its other clients saw none.

**This is partly fixed.** A connection counts as idle while its request lies unread in the socket, and its loop does not look again before closing it. It now [takes first from the caller with the most](cost-of-watches.md), but still does not look again.

## Read, but not tested by themselves

We found no fault in the retried lease, the cork, the log's later flush or the caches of chances. They ran in all four runs. Shared receipts were not read. No run had verified rows, so their expiry behind a slow reader was only read.

A client that shuts down its own side right after a search usually gets no reply. 0.2.0 gave it none in 60 tries, so this is not new.
