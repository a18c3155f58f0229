# A stored sample followed its sensor to a new place

**How it showed.** An independent check, on real servers, moved a gauge 111 km. It was rightly unchecked, until it answered with the sample that it had taken before the move. That made it a match at 0.993 at the new place.

**Cause.** A move forgot the reading and its date, so any sample of the last hour was news.

**Fix.** The entry that places a sensor carries its sender's time. After a move of over 10 m, or a change of kind, that stands where the reading's date stood, and only a later sample is taken.
Snapshots, splits and small moves carry it, in `Carried.moved_at_ms`. Older entries have no time, and apply as before.

Keeping the forgotten reading's date would need no time in the entry. But it would pass a sample that was taken between the last read and the move.

**What failed first.** The first attempt passed.

**Test.** `StoredSampleAfterMoveTest` fails without the time, and without its being carried, for a move and for a change of kind.
The check's script leaves all 5 gauges unchecked. Its control needed a pause of 2 s, since a sample dated in whole seconds can seem to come before the move.

**Checked.** An independent check moved docks on three real servers, which then gave a sample from before the move. All 24 stayed unchecked, also after a second move, a change of kind and five other edits, and 3 of 3 with a later sample matched.
But a history from before the move, imported after it, made 9 of 9 match at the new place, and so did the old sample in 9 of 9 that were deleted and registered again. On folders of 0.1.0 and 902762ad, a move after the upgrade held in 6 of 6 docks, and one from before it in none of 6.
After the second fix, an independent check moved docks in 11 ways on real servers, among them deletion, a change of kind and two steps of 8.9 m, and had each give a sample from before. 33 of 33 stayed unchecked after splits and a kill of all three servers, and 33 of 33 after a forced recovery; the 9 controls matched each time.
After a restore 24 did. The other 9 matched: 6 were removed when the backup was taken and were registered again after the restore, and 3 took one of their two steps on each side of it.
A folder of 0816ab54 kept 18 of 33 unchecked, but not those that it had deleted or moved a step. With a folder of 0.1.0, or a backup of either, only the 3 that moved afterwards were unchecked.
An independent check moved 30 of 40 sensors to another place or kind, and restored a backup into a new cluster: moved_at came back the same for all. When they were read again, none of the 20 that gave a sample from before the move had a reading, while the 10 with a later sample and the 10 that had not moved all had one.

**The second fix.** Reading the code showed three more ways. A backup did not hold the time, a forced recovery dropped it, and each move was measured from the last place, so many of under 10 m carried a reading any distance.
The time is now [state of its own](../stays.md), which no forgetting of a reading touches. A backup has it as `moved_at`. Small moves are measured from where the last reading was taken, or else from where the first of them began.

`ForgottenMoveTest`'s three cases were expected failures, and pass; its restore now hands over the new field. Its other cases show that a place which only jitters keeps its reading. `BackupFilesTest.theTimeOfAMoveGoesThroughABackup` takes the field through a real file.

**The second fix, checked.** Not yet.

**What is left.** By reading: a sample from between two small moves may be from up to 20 m away, and a restore begins the count of 10 m again.
Nothing knows of a move that 0.1.0 made, or that came after the backup. A sensor that is registered already when it is restored keeps what that cluster knows of it.

**Cost.** A sensor whose place is corrected by over 10 m is unchecked until its device samples again. A sensor that has ever moved counts for 130 bytes more of heap. The servers' protocol is 6.
