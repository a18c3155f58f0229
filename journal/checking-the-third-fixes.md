# The third set of checks and fixes

Three independent checks of 6100495a, by models on real processes, found 16 bugs: twelve in the clients and connectors, two in restores, and two in the order of pushes under wrong clocks.
Half of them involve `as_of`, which is itself a fix. None of the records broke promise 1, 2, 4 or 5. The cores of the promise check were 30% to 60% idle, and it left many promises unchecked, among them a whole hour's budget.

| On 6100495a | Result |
|---|---|
| `harborline-day`, seed 792379 | 2.962 contacts a sensor-hour. No hour fails against the pollers' mean, and one against a single poller. |
| `storm-front` | 44,270 extra contacts in the worst minute, up from 42,865. The same two gates fail. Air's calibration error rose to just under its limit. |
| Every seed that has ever failed | 147 of 156 pass. |

Forecasts have changed since, so both replays are due again. Forty burn seeds pass on c4b288d9.

## Fixes that are in the history, and not applied

[The next checks](checking-0.4.0.md) applied the first and the last, redesigned the second, and followed the leads below.

| Commit | Bug | What it lacks |
|---|---|---|
| 6775577c | A replaced token saves models, and a logged push outlives its key. | The field below, the linters, and a run of the suite |
| b8d19d1b | [Unseen clock errors](bugs/errors-that-no-server-sees.md) and [undating](bugs/undating-skips-leavers.md) | One of its 20 cases fails. It has had no burn. |
| f9d32465 | [Silence after "out of service"](bugs/out-of-service-then-silent.md) | Its own test passes, but backups lack its new bit, so `EveryFieldTest` fails. |

```diff
--- a/index/src/main/protobuf/shard.proto
+++ b/index/src/main/protobuf/shard.proto
@@ -26,2 +26,11 @@
   }
+  // With an upload. It is for the leader, which leaves it out of its log.
+  Uploader uploader = 40;
+}
+
+// See Senders.java.
+message Uploader {
+  string token_hash = 1;
+  // Of the metadata in which that was the operator's token.
+  uint64 judged_by_version = 2;
 }
@@ -55,3 +64,3 @@
 
-// See PushSenders.java.
+// See Senders.java.
 message PushSender {
```

## Tests

The map's keyboard test failed once in a whole run. We infer that its key came while the map was still moving, so its set-up now waits for rest. We did not reproduce it.
`repeated_answer_hides_arm.py` failed in its set-up once under load, and held alone.

## Leads that nobody has run

- Revoking a key in a new cluster before its restore does not stop `keys restore --all` from adding it.
- A sensor was read again after 4.8 s amid faults. `Rests` is only in a leader's memory.
- The check of P108 flags a row whose reading is still being saved, which P136 allows.
- A new leader may take a small step back for a large one, and `stepMayHideOrder` has no limit in time.
