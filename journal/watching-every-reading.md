# A watch that shows every change of label

## The problem

A watch [searches twice a second](watches.md), and sends the differences. So it never saw a reading that was replaced between two searches.
An independent check had a gauge upload 2.3 m and 0.4 m together. Both were saved, and a watch for 1.5 m raised no alert in 7 of 9 runs. Gauges that store their samples always upload like that.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Search after every entry | One entry can hold both readings. |
| Keep each sensor's lowest and highest value since some time | That time differs between watches. It also misses a pass through a narrow range, and has no `seq` to give. |
| Shards push readings to subscribers | A second path, with its own proofs, splits and failures. It lost the first time for that reason. |
| Keep a log by entry number, and say "skipped" whenever it does not reach back | Every split and every new replica would raise an alarm on all of a shard's watches, with nothing lost. |
| **Keep what each reading replaced, send it with the part, and let `seq` show a gap** | Chosen. |

## The design

Each replica notes a sensor's state before anything that may replace it, and drops the note if nothing did (`ReplacedReadings`). Noting it afterwards would race: a search could see the new reading, and find the peak only at its next turn, when showing it would take `seq` back.
The notes belong to the shard's machine, so they outlast a compaction or a split's rebuild. They are not replicated, so they need no cluster version.

A watch's part carries the notes since the entry that the group has followed (`Trails`). A sensor with one note is left out, since that is the state which the watch has. So nearly every trail is empty.
The group sends them as ordinary `change` events (`Replay`). A new type of event would have been clearer, but every existing client would skip it, and so still miss the alert.

If a trail does not reach back, the sensor's numbers decide. The watch says `skipped` only for a sensor with a gap that no note explains, and only to the watches that contain it. That status has `complete: false`, which existing alerts already heed.

**The label.** The true probability at that moment would need a forecast for every watched range at every reading. So a replaced reading is labelled as of when it was taken, with 1 or 0.
Calling every such row `unchecked` was the other choice. An app that alerts only on matches would have missed the peak, and a trough would have cleared no alert.

## What failed

The first version passed its own tests, and broke promise 5 in most of the first twelve seeds of the burn with watches. A client that changed servers got an incomplete snapshot, and then a replay from before its request, which was older than what its last server had shown.
A replayed reading is safe only if it was still the newest at some moment after the watch began. So a watch takes part in replays only after one search in which every shard was current and named its entry. Until then it is told `skipped`.

## Cost

- Each push, answer and report allocates a note on every replica. A shard keeps up to 8,192, one to two megabytes, which the heap guard counts. They are dropped after 15 s. The CPU was not measured.
- A watch keeps 8 more bytes for each sensor, its highest `seq`.
- A replaced reading that was near the edge, and would have been `unchecked`, is labelled by its side.
- A closure, a dispute or a waiting push has no number. So the watch [says `skipped`](checking-readings-and-watches.md) wherever one may have been lost, and sometimes when none was. A replicated count of each sensor's changes would be exact, at the price of a new stored field.
- A shard that release 0.4.0 answers for has no trail, so during an upgrade a gap in the numbers is reported as skipped.

## Tests

`BriefChangesTest` has watches on servers with and without the shard, through splits, after a partition, and at each bound. `ReplacedReadingsTest`, `WatchOverHttpTest` and `watch.test.js` have the notes, the command and the JavaScript client.
