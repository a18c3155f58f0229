# `harbinger readings` spoilt its output in three ways

**Found by** an independent check of the clients, on real processes.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A line of NUL bytes, where a restart loop had opened the file with `>` | The half line was cut off through another descriptor, so standard output stayed past the end. | Standard output's own channel truncates the file, which also moves it back. | `FeedOverHttpTest.norDoesItIfTheOutputIsSharedAndDoesNotAppend` |
| "Straße" garbled in a Latin-1 locale | The guard against control characters decoded UTF-8 bytes as Latin-1, and escaped some. | Lines are guarded as text, and written as UTF-8. | `FeedOverHttpTest.theCommandPrintsUtf8InAnyLocale` |
| A full heap exited with 3, which means a gap, and left prose among the lines | Those are the JVM's own code and stream. | The launcher treats `readings` as it does `import`, and sends the JVM's messages to standard error. | `lab/bugs/clients/readings_full_heap_looks_like_gap.py` |

**Cost.** None.
