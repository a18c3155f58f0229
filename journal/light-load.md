# A lighter load

We want to time servers at 45,000 queries a second and beyond. The lab's load passed every query and every answer through one thread, copied each body, and timed servers that were still compiling. It could not say whether a slow answer was its own fault.

Now the driver draws the same queries 50 ms ahead, and deals them in batches to *lanes*, each a thread with its own sockets. One class, `Curve`, times Harbinger, another build of it, and the peers. The old plain client and the peers' own timing are deleted.

## Measured

The server was `floor`, which sends stored answers of about 55 kB through our HTTP server, on 12 cores of an idle 32-core machine. A cell has all three runs. The C program is a throwaway that never sleeps, follows no pages, and parses almost nothing.

| Load | Queries a second | Its CPU, µs a query | The server's | No-wait p99, ms | Kept up |
|---|--:|---|---|---|---|
| Old, 8 threads | 40,000 | 105; 99; 104 | 73; 69; 70 | 0.8; 0.8; 0.9 | Yes |
| | 80,000 | 80; 77; 80 | 63; 62; 62 | 1.2; 1.1; 1.2 | Yes |
| | 150,000 | 72; 75; 72 | 54; 53; 54 | 2,105; 1,923; 1,444 | **No** |
| 16 lanes that sleep (57ee8eb4) | 40,000 | 93; 88; 97 | 64; 57; 68 | 1.7; 1.0; 1.1 | Yes |
| | 150,000 for 20 s | 68; 70; 72 | 60; 57; 61 | 19; 17; 5.9 | Yes. It called itself the limit once. |
| **8 lanes that poll** | 40,000 | 177; 170; 173 | 47; 47; 53 | 7.0; 1.7; 2.2 | Yes |
| | **150,000 for 20 s** | **55; 55; 55** | 48; 45; 49 | 17; 49; 16 | Yes, and none failed. It called itself the limit once. |
| | 200,000 | 43; 43; 42 | 56; 54; 56 | Over 900 | No, and it said so |
| 4 lanes that poll | 40,000 | 101; 101; 101 | 63; 59; 62 | 0.7; 0.6; 0.6 | Yes |
| | 150,000 | 31; 30; 30 | 56; 53; 51 | Over 2,000 | No, and it said so |
| C, 4 threads | 150,000 | 27 | 44; 43; 41 | 108; 70; 100 | Yes |
| C, 2 threads | 150,000 | 13 | 34; 32; 32 | 1,000 or more | Its rate, but not its times |

A thread that polls takes a whole core, so its figure is cores over rate, and bounds its work from above. The C program's figures are counted in that way, and it had no lead-in in which to open connections.

## What each change gained

- **Lanes and batches** raised the ceiling from between 80,000 and 150,000 to over 150,000, but saved only a tenth of the CPU. We had blamed the hand-offs between threads. Most of the cost was going to sleep and being woken.
- **Polling for 0.5 ms after each event** took a fifth off the CPU at 150,000, on 8 threads in place of 16. It cut the median lateness from 0.08 ms to 0.02 or less, and the server's cost by 12 µs, since the server no longer wakes the load.
  It costs a core for each lane at modest rates. It also makes the servers' figures a little better than older ones.
- **The client's own connections** would have saved writing new ones. We did not try them, because their loop's timers are exact only to a millisecond.

## What is still wrong

- **We guessed wrongly that the old load limited Harbinger.** Against a fast server it kept a p99 of 1.2 ms at 80,000. Harbinger's limit is [its own](where-the-time-goes.md).
- It needs twice the C program's cores. In a profile on a busy machine, 60% of a lane's time was the kernel's, and no Java method stood out.
- At 150,000 the p99 is over the bound, and we did not find whether the server or the load adds that. In two runs of three, 99% of the queries left within 1 ms of their time.
- **Gzip does not reach 150,000.** Each answer is inflated to see whether it is complete, which about doubles the cost. With 8 lanes, 40,000 a second already leaves over 1 ms late, and so does 20,000 with 6 lanes against Harbinger.
- In two of Lucene's three runs, the first step after warming failed about 600 queries and called the load the limit. We did not trace that.
- `plain_routed` is tested only against stock answers. With three servers, each holds every place.
