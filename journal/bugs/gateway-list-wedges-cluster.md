# One list of gateways stopped all writes

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/writes/gateway_list_wedges_cluster.py`.

**How it showed.** A list of 450,000 gateways, in 7.2 MiB, left the metadata without a leader, also after a restart.

**Cause.** Nothing limited the number of gateways. The list was one log entry, which no server had the heap to apply.

**Fix.** A cluster takes 20,000 gateways, which is fifty times the city that it is built for. A longer list is refused before any line is parsed. A cluster that already has more keeps them, and can change them. A restore takes 20,000 for each 512 MB of heap, so older backups still open.
The limit is not tied to the heap otherwise, since every change to the metadata copies its index of entries, and a smaller server may join later.

**Test.** `LargestInputsTest`.
