# A herd across small shards

## The question for separate machines

In [the rehearsal](spread-rehearsal.md#what-is-left), each of a herd's searches brought 300 KB to the server that gathered it, although its remote rows are about 120 KB.
Where does the rest come from, and is the herd answered without it? One machine's loopback has no limit that shows this, so we ask 30 one-core servers.
