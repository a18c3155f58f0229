# Pushed readings

## The problem

Most real sensors send their readings by themselves. Harbinger could take none, so no fleet that was tried could connect, and every
reading had to be paid for. A rough trial had shown that uplinks each quarter of an hour would cut our reads by 44%.

## First, an observation of its own

A push is a fourth way for a sensor to speak, after a fresh answer, a stored sample and a report. The code for those three had grown by
patches. "Out of service" had no column: its time was kept, negated, where a reading's tick goes, and an unknown age was written as ten
years before the arrival. Five numbered sets of rules were interleaved in one class. A fourth source could not be added to that safely.

Now each source is turned into an `Observation`, which has a value or "out of service", a date and a `TimeInterval`. `Observations`
orders any of them against what is known. The table has a column for the interval of the last "out of service", and that column follows a
sensor to another shard, where it used to be lost.

**Old logs.** Two ways were weighed.

- One implementation, with a test of the rules' number at each difference. That is what there was, and the reason that it was hard to read.
  The ten-year number is also decoded against the clock of each entry, which an interval cannot copy exactly once a clock has been set back.
- A frozen copy for the released rules, `ReleasedReadings`, which converts between its one number and the interval without loss. This was
  chosen. It costs 290 lines that nobody needs to read or may change.

`ServiceOrderTest` plays 9,000 random answers and reports under the last release's rules and the new ones, and compares the sensor after each.

**The column is a map,** since few sensors are out of service at once. Two dense columns would cost 16 bytes for every sensor of a shard
as soon as one was.

## An independent check

**What held,** on real processes. Two clients made 1,025 pushes while each of three servers was killed and then paused. They repeated them after timeouts, replayed older ones, and changed the sensor in between.
Each lookup showed the newest value under a higher `seq`. An app's key, another gateway's key and a revoked key pushed nothing, and a push key could do nothing else. A push from before a move was dropped, and `seq` rose across a restore.
Bad lines were refused one by one with their cause: a quoted, null or infinite value, a time with no zone, a number for a time, and a member given twice. A byte order mark and CRLF were read. 158 more pushes held while their kind was split and the map's leader paused. After a forced recovery the push key was refused, and `seq` rose.

**The first value after a restore was lost** if its sensor was out of service. It was acknowledged as `unchanged`, and the sensor stayed unchecked until its second push. A restore made the time of every "out of service" unknown, so no value could be shown to be later.
That happened in a running cluster too, and again when a gateway was resumed. The time is now "no later than the restore". A value from before that still gives way, since it may be a replay. A forced recovery lost the first value in the same way, and now keeps such a bound too, except for a sensor that it must place again.

**A repeat followed its id to another place.** A push dated 4 s ahead was taken, the sensor was removed and registered elsewhere, and the repeat was then dated by its second arrival. It was a predicted match at the new place.
A tombstone now keeps the time of the last push, but only while that is in the future. Keeping it always would drop the replays that refill a sensor which is restored, or registered again in the same place.

`PushesAcrossLivesTest` has both.
