# Pages that contradicted each other

A reading of 0.3.0's manual found fourteen pairs. The aim was to make the stronger of each true.

| Subject | Outcome |
|---|---|
| Wall clocks never affect a promise. | The guarantee stands. [The one exception](bugs/numbers-rest-on-clock.md) has a proof that no fix exists, and is a known bug. |
| No operator after a power cut | [The stronger could not be kept safely](waiting-for-holders.md). The pages now agree. |
| A forced recovery drops the last readings of a shard. | Not changed. The recovery's page has the exact rule. |
| A dead replica stops counting after 5 s, or 10 s. | Not changed. The page on restarts gives the safer figure for an operator to wait. |
| Unchecked after two misses, or only once too old | Two misses, as the code has it. `status` calls a sensor silent after three. |
| A reading reaches a watch in 1 s, or 2 s. | Both hold. The first is for a healthy cluster, and the second is what a complete status vouches for. |
| A push never replaces a later reading. | [Made true](reading-order.md). |
| `/readyz` means warm. | The promise stands, and the known issues have what is left of the bug. |
| A late match keeps its place in `top`. | [One exact rule](one-order-for-top.md) replaces both. |
| How long a pushed "out of service" lasts | Both hold. The sensor matches nothing until a later value, and is rejected for `max_age_s`. |
| A restore replaces nothing. | It replaces no sensor. It must replace a new cluster's default settings, or it would not bring them back, so the pages now say that. |
| Health checks are always served. | The promise stands, and [the flood](bugs/flood-evicts-newcomers.md) is a bug. |
| A cut-off server's search | It is an incomplete 200, and the runbook now says so. |
| A sensor needs a gateway; a server needs four cores. | It needs none with a budget of 0. Four cores are the advice, and two were measured. |
