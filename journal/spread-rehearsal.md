# Rehearsing a thousand machines

## Questions for separate machines

1. On 20 one-core servers: where does a core go at rest, in a herd, and after all are killed? On one machine, other cores hide the compiler and the collector, and packets cost a tenth as much.
