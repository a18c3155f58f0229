# What the testers tried, and their leads

Ten testers, all models, worked on real processes on 2027-01-06. Four took the promises, the core, the clients and connectors, and the operator's tools. Six then took the fixes as they landed.
Each bug's file says who found it, and what a tester made of its fix. **Every one of them found something new,** so the hunt is not over. One find lost an acknowledged write: [a stop that looked short](bug-stop-looks-short.md), in a fix of that morning.

## Leads that nobody has followed

None is a find: each was read from the code, or seen once.

| Where | Lead |
|---|---|
| Searches | An incomplete count can be too high (100,881 of 100,000), since `Census.dropRepeats` keeps repeats even outside `missing`. |
| | `Movers` keeps only a sensor's latest place, so two quick moves across an area's edge might list it twice. 4,660 complete answers amid such moves were exact. |
| Registry | `IntentSweeper` finishes all abandoned writes as one batch, so one stuck shard may keep sensors of others frozen. |
| Restores | With `dead_after_s=600` and a dead server, `restore` exits with 1 and leaves every answer incomplete. |
| | One forgets an arm's old budget if `reports` was switched off as it was lowered. A device that ignores cancels may stay at about one read an hour after it. |
| Recovery | A plain `servers recover` that is repeated after the wait has ended starts a real recovery. `Survey` keeps its witnesses after a later `Doubt`. |
| Clocks | With one server dead and one ahead, a step back of 20 ms may make the right server take the wrong time. A step back may end the JavaScript client's failover early. |
| Gateway | A time used as a key, or an HTTP `Warning: 110`, still verifies. |
| Import | A footer of words above a dated line refuses the file, and so does a gzip header with an odd extra field; 0.1.0 loads both. The advice `echo >> FILE` would spoil a UTF-16 file. `# NO2 (ppbv)` and `# Temp [K]` are learnt unconverted. |
| Keys | If the reply to `keys put` is lost, its repeat may not show the secret. |

## A test that failed once

`TrialTest` runs on real time. It failed once, with 2 of 799 answers incomplete, while the machine's load was about 150 on 32 cores. Neither it nor the system was changed for that, and it passed in every later run.
