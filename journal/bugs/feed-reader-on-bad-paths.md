# The feed's reader failed on a thin link, beside a cut-off server and behind nginx

**Found by** independent checks of the feed, the clients and the limits, on real processes.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| At 1 Mbit/s, `readings` never got its first page. | A page had 9 s, however steadily it arrived. | In both clients, each byte of a read's reply earns the time that it would take at 64 kbit/s. A plain timeout on silence would let a server that trickles hold a reader for ever. | `FeedReaderTest.aPageMayTakeAsLongAsItsBytesKeepComing`, and its like in `feed.test.js` |
| A follower returned to a cut-off server again and again, for 8 s each time. | A server is avoided for longer only if it fails again within 8 s, which a failure that takes 8 s cannot do. | A read that takes 4 s or more to fail has its server avoided for a minute. | `FeedReaderTest.aFollowerSeldomReturnsToAServerThatIsSlowToRefuse` |
| With 700 kinds, the nginx recipe gave only 502s. | The cursor outgrew the 4 kB that nginx allows a reply's headers. | Both recipes allow 40 kB. The Java client had a like limit of 8 kB, which kinds at different places would pass, and now allows 64 kB. | `lab/bugs/limits/nginx_breaks_feed_of_many_kinds.py` |

**Cost.** nginx takes 40 kB for each request that is under way, and HAProxy up to twice that.

**What is left.** A follower still tries a cut-off server once a minute. Having that server refuse at once was not built, since a reader of one kind may be served by a server that cannot reach most others.
