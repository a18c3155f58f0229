# The heap's guard came too late

**How it showed.** All three servers died together: in an import with long attributes, with no refusal; when attributes were added to registered sensors,
though `status` said full; and at 909 small shards, with no warning. 997 empty kinds took 425 MB under `healthy`.

**Cause.** The estimate was 200 bytes a sensor and the last snapshots. It lacked newer text, logs, dead slots, the copies that a rebuild or a split makes, and the
0.4 MB of an empty replica. It reached the map up to two seconds late, and then stopped only new ids.

**Fix.** Each shard and partition counts its bytes as it applies, and `HeapBudget` adds logs, replicas and room for two copies of the largest shard. The figures
come from measuring 50,000 sensors of each family: 203 to 340 bytes each before any query, and 64 more once dead. Near the limit a server looks ten times a second,
and the map's leader acts at once. Tidyings and large splits take turns, so that the spare room is enough.

There are three limits, since one would break what worked. The last release promised that changes go on in a full cluster, and a move's slot is freed again,
so moves stop only at 72%. Kinds and splits of small shards stop early: a shard that stays whole costs nobody a write, and a heap full of empty replicas costs everybody.

**Tests.** `HeapGuardTest`, whose cases each failed without their part. `MaximaTest` gives a real server of 512 MB the largest sensors, the largest body, kinds until
they are refused and the largest page, and starts it again. The four scripts now end with every server up.

**An independent check** found that a split which was put off for lack of heap counted as impossible, and was not tried for ten minutes after the heap was raised. That is mended, with its test.
A second ran the four scripts again, and no server died; it stopped `many-kinds` after over 130 refusals in a row. It filled 34 simulated clusters until they refused, and restarted and wiped their servers.
Each kept three copies, and took sensors again after removals or with more servers. But the balancer [overfilled a small server that joined](small-server-overfilled.md).

**Cost.** Fewer sensors fit, and they are refused instead of ending the servers: about 157,000 with 1 kB of attributes on 512 MB, where they died at 214,200. On 512 MB, about 230 kinds.
