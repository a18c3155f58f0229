# A device that was back in service within seconds stayed rejected until its next sample

**How it showed.** An independent check, on real servers, had docks give stored samples dated t and t + 8 s, and between them an "out of service" dated t + 3 s. All 9 stayed rejected. With t + 15 s they matched.

**Cause.** A sample's date can be early by a radio's journey, which may take 10 s. So one that seems under 10 s later than the last reading [is taken for a repeat of it](older-answer-undoes-out-of-service.md), and the word went on rejecting the dock.

**Fix.** The dates cannot settle it. One sample at t + 8 s, a word at t + 9 s and a repeat of the sample give the same log entries, with radios that take 8, 6 and 0 s. There a match would be wrong.
So where a sample or a report may be on either side of the word, the device is **unchecked**, and not back: the word counts as one of unknown age. A fresh reading or a surely later sample brings it back. Older log entries apply as before.

**Its twin.** An independent check read from the code that the word's date can be early too, so a new sample from just before it could seem later, and match. One that seems under 10 s later than the word now leaves the device unchecked as well.

**What failed first.** The first attempt passed.

**Test.** In `ServiceOrderTest`, `aSampleSecondsAfterTheWordAndTheReadingBeforeLeavesItUnchecked` and `aNewSampleThatSeemsSecondsLaterThanTheWordLeavesItUnchecked` fail without their fixes.
The first replaces the expected failure, which demanded a match. An independent check reviewed that, and found the old test wrong and the new one as strict on wrong answers.
On a real server, before the twin's fix, the check's script left its 3 docks unchecked, and its 3 controls matched.

**Checked.** An independent check had 3 docks on real servers give a sample 5 s later than their word, and 8 s later than the reading before. All were unchecked after a kill of all servers, an upgrade from 0816ab54, a forced recovery, and a restore of a backup by each of three versions.

**Cost.** A device whose sample is within 10 s of its word is unchecked, where it was rejected or a match, and rightly so if the radio was quick.
