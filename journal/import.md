# Import and export

**Two passes.** A file that turns out to be damaged at its last line should change nothing, so the first pass sends
nothing. That rules out pipes. It also makes shared ids cheap to find: the first pass keeps one 32-bit hash for each id,
and the second remembers only the rows whose hash repeats, and compares those exactly.

**A rerun must not undo the operator.** A bulk write replaces the whole sensor, so importing a GBFS feed again would
have raised a lowered budget to 30 and ended a pause. Rows that lack those fields are now laid over the registered
sensor. The look-up and the write were two calls, until [a first use](first-use.md) moved the merge into the registry.

**Swapped coordinates.** The wrong guess was that a range check and named columns were enough. Printing the span of
places showed latitude 8.8 in a real file of German car parks: one row of its 88 with a place was swapped, and in range.
Refusing such rows could refuse a real outlier, and so an export; turning them round unasked is a guess. They were first
loaded as written and named, which put a sensor in the wrong country under the defaults. They are [now refused](interfaces.md#imports),
unless the row comes from an export.

**Finding the header.** Each separator is tried, and the record that names the most wanted columns wins. Running about
250 re-saved variants of five files found one real fault in that: a fully quoted file is a syntax error under the wrong
separator, which ended the search. The same run showed that one `NaN` stopped a whole JSON feed, and that a comment hid
JSON Lines. Names are not normalised, so a decomposed accent counts as a change. Encodings are not guessed.

**A kind's model is kept by default.** Otherwise the history of three sensors would replace what thousands share.

**Speed.** In a profile of 3 million readings, parsing times was the largest item, at 538 samples, ahead of the
network's training at 347. Times recur across sensors, so they are remembered: the command's CPU time fell from 29.3 to
22.7 s, in one run each. A file whose times all differ gains nothing. In an export of 500,000 sensors, guarding cells
took 79 samples against 117 for parsing the replies. A quick test for ordinary text took the CPU time from 8.0 to 7.0 s,
which is no better than an earlier run without it and without the profiler; the wall time, 6.1 s before and 10.5 s
after, followed the machine's load. [Timings](earlier-timings.md#each-interface) has two million rows on three servers.

**Guesses.** Small files made after other systems' bug reports showed the importer sure and wrong in five ways, all with exit 0.

- *Two columns for one field.* The field's own name used to beat an alias, so a row number in `id` beat `station_id`.
  Refusing every such header would refuse feeds that repeat the id, so the candidates are compared in each row instead.
- *Flags.* The first idea was a list of good and bad values. It cannot be made: 0 is good under `flag` and bad under
  `valid`, and 1, 2 and 3 are all good in one agency's `validity`. The rule needs no list: within a kind, every row must
  say the same, or the operator chooses. A short list remains only for a file whose rows are all marked bad. Such
  columns are found by the words of their names. Treating every column of few values as one would refuse a weekday.
- *Units* are never converted unasked, though the message works out the factor. Fault codes are checked before the
  conversion too, since -999 cm is -9.99 m, which a gauge can read.
- *Two values at one time.* The first was kept. But the usual cause is a second quantity under a name that is not known, so now neither is.
- *Zone letters.* Java reads `EST` as New York, with summer time. They are a table of fixed offsets here.
- *Taken ids.* The guard was for GBFS alone, and for a file as a whole. A file of two towns passed it, so each row is checked too.

**A restore is a state of the cluster.** It was only a command, so nothing knew that sensors were still to come, least of
all after the command was killed. The map now says so, from before the file is checked until the last sensor is in.
A sensor arrives in one step with its model, reading and misses. Its reading gets a new number: the old one could be
below what a client has seen, and hiding the reading made a dead gauge look merely unread.

**Attributes** are one packed array for each sensor, in order of key, so a filter is one pass and any thread can read them.
An import lays its columns over those that a sensor has, since a second file would otherwise drop the first one's silently.
Re-saving seven files in about 350 ways found that a row of WKT could pass for a header, and that a row of units under the header was ignored.

**Deleting a kind** cannot just check that its shards are empty: an intent in the directory that names it could never finish.
So the directory decides. The kind is closed in the map, and each partition turns away writers whose map is older.

**Loading.** A million rows cost three new servers 319 core-seconds, 40% of it compiling, and the rest of the profile was
flat. The first guess was that the wall time was splits, since each holds up every batch that touches its range. Splitting ahead of
the load from a sample (`cd14e6e`) took a million sensors under traffic from 69 s to 42 and 31 s, and incomplete answers from 2,218 to 2.
But those were single runs on an overloaded machine, with other changes between them. On a quieter one, against the
release, the median for two million fell only from 63 to 58 s. The loops were about 13% busy. What remains is a chain: each
slice of 2,100 rows waits for a read and three commits in turn, about 10, 30, 40 and 30 ms, each for the slowest of its groups on threads
of low priority, and only four slices are under way. Not tried yet: starting the next slice before the last commit, more slices
at once, and a compiled start. The first two would put more work ahead of queries, whose p99 already misses.

A restore noted each sensor as a mover, which took the collector 84 core-seconds for a million; a first version is no
longer noted. Export and backup waited for one page after another, and now read four parts at once (`5f0815d`). Neither has been timed against the release.
