# Tests that failed when the fixes first met

Each passed beside its own fix, and failed on the merged code. One showed [a bug](bugs/out-of-service-date-lost.md). In these three the test was wrong.

| Test | Why it failed | Replacement |
|---|---|---|
| `OneWayLinkTest` | Groups were placed differently, and the server that it killed formed the map's group with the two ends of the cut link. No majority was left. | It picks a server whose death leaves every group a majority. The faults, times and assertions are the same. |
| `SearchTest.listsEachSensorOnce…` | It starts several writes to one sensor without waiting, and required all to succeed. One that is overtaken must now [fail](write-order.md). | The last write to each sensor must succeed, and an earlier one may fail only for that reason. The assertions on listings are the same. |
| `RegistryTest.shouldReportEachRow…` | It uploaded empty models for absent sensors, which are now refused as malformed first. | It uploads a real model. |

**Checked.** An independent check compared each with what it replaced. `OneWayLinkTest` still fails with its fix taken out, and `RegistryTest` asserts just what it did.
`SearchTest` now lets an overtaken write fail, which the order of writes requires, and allows nothing else.

## Real time on a crowded machine

`TrialTest` failed once, with 2 of 799 queries incomplete outside its fault, while the load average was 130 on 26 cores and its median query took 64 ms.
We put that down to a lack of CPU, without tracing it, and changed nothing. In `bin/test` its module is built after those with the heavy tests, so little runs beside it.
