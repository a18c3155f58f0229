# Two feeds of one town were taken for one

**How it showed.** Read from the code, and then shown by the test: a second feed with the same ids, 330 m from the first, replaced it.

**Cause.** Only a kind or a distance of over 1 km told two sensors apart.

**Fix.** The file is also refused if most of its registered ids, and at least two, differ in two of place, name and gateway. A new survey of places, or a renaming, changes one and still loads. Two feeds that share their gateway and their names cannot be told from a survey.

**What failed first.** The first attempt passed.

**Test.** `EveryRowCountsTest.anotherFeedOfTheSameTownDoesNotReplaceTheFirst`.

**Attempts to break it.** An independent check imported seven pairs of feeds. One with no names, one with a single id in common, and one of which exactly half differed still replaced sensors. Now capacity stands in for a missing name, half is enough, and so is one id if a file of three rows or more has no other in common. `EveryRowCountsTest` has the first two.

**Cost.** A file that really changes two of the three for most of its sensors needs `--allow-replace`.
