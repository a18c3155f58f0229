# A watch missed changes beside a write, a stall or a split, and said that it was complete

**Found by** reading (moves and splits), and by independent checks of the feed and of a recorded run (the rest), on real processes.

| Within one half second | Cause | Fix |
|---|---|---|
| A peak, and then a mark, a move, a removal, a new kind or an attribute that leaves `where` | Only pushes and answers left notes, and `Replay` went through the rows that were found. | Any edit notes its sensor first, if that has a note already. `Replay` also goes through the trails of sensors that left. What it cannot show, it calls skipped. |
| A peak, and then a new attribute (one in a thousand) | The search found the old slot, whose reading is hidden. `Replay` left every row above that `seq` of 0 for the next search, but the bookmark moved on. | A found row with no number sets no upper bound. |
| A new sensor's peak, beside a stall of 0.7 s (nearly half) | A trail counted as partial whenever its part hid any reading. It was then ignored for a sensor with no number yet, with no alarm. | Such a trail reaches back as far as any, so it is whole. Rows that an earlier search dealt with are told by their age. |
| A closure and a doubt, and then a split | The parent had the notes, and was no longer asked. | The parent's leader refuses to drop the range until its last note there is a second old. A watch whose searches were further apart than that says `skipped`. |

The common cause was that a row which did not fit was passed over. Now every row is accounted for: it changes no label, was dealt with, comes again, is replayed, or raises the alarm.

| Other option | Why not |
|---|---|
| Note every sensor that is edited | A bulk edit would push all readings out of the trail. |
| Keep every split's parent sealed for a second, as a merge's donor is | A bulk load splits many times, and has no notes. |
| Replay a change at the place that its sensor has left | A row takes its name and distance from the present one, and the trails of two shards have no common order. So a sensor whose label changes just before it moves raises an alarm. |
| Name each note by its log entry, to know what was dealt with | An entry may be half applied when the trail is read, and each shard would need its own mark. An age needs neither. |

**What the fix broke.** The burn found two faults in it. Seed 27000001 lost a doubt in silence: the watch's server was suspended, its monotonic clock stood still, and so rows that were new looked old. That clock now counts suspends, and ages are not consulted for a whole trail that follows a settled search (`BriefChangesTest.soDoesOneWhoseServerWasSuspended`). In seed 22000008, edits that a sealed range refused still left notes, and so held up the very split that they waited for. A sealed sensor now gets no note.

**Tests.** `ChangesBesideWritesTest` draws the sequel of each peak, and allows no alarm in calm rounds. `BriefChangesTest.soIsAPeakJustBeforeAMove` and `soIsOneThatADoubtFollows` were expected failures.

**Cost.** A split of a range that has just had readings refuses its writes for up to a second more. Each note costs a count in a hash table. After any edit in a shard, its next trails also carry the sensors that have one note.
