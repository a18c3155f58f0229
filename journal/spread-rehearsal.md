# Rehearsing a thousand machines

## Questions for separate machines

1. On 20 one-core servers: where does a core go at rest, in a herd, and after all are killed? On one machine, other cores hide the compiler and the collector, and packets cost a tenth as much.
2. On the same 20: how soon are answers whole after all are killed, with BoringSSL and an untouched heap, then with the JVM's cache, and then with other settings of the compiler? Such machines take far longer than ours to supply memory.
3. On those again: does the optimising compiler delay the restart, and do the cache's method profiles help or harm on one core?
4. On 56: does the whole rehearsal pass now, with three servers that never return?
