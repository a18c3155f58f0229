# Import, export and backup failed over a slow link

**How it showed.** An independent check, with three real servers behind a link of 2 Mbit/s, imported, exported and backed up 40,000 sensors. All six runs failed with "no server answered in time". Nothing was lost.

**Cause.** Four calls of 10,000 rows are under way at once, and each had 35 s, transfer included. The operator's client never asked for gzip.

**Fix.** It asks for gzip. And a call has a second more for each 25 kB that it sends, up to the minute that a server allows a request. A restore ends each batch at 2 MB.

**What failed first.** With only the first two changes, an independent check saw import, export and backup pass, and a restore fail 3 times of 3: its four batches of 4.8 MB outlasted that minute.

**Test.** `BackupBatchesTest` and both tests of `SlowLinkTest` fail without the fix. In one run of the check's script the import took 59 s, the export 5 s and the backup 8 s.

**Checked.** An independent check, with three real servers behind a link of 2 Mbit/s, imported 40,000 sensors in 52 s, exported them in 5 s and backed them up in 6 s. A restore failed 3 times of 3. With batches of 2 MB it took 89 s, and a rerun 92 s.

**Cost.** Servers compress the operator's long replies, and a restore makes more calls; what those cost on a fast link was not measured. A large write to a server that hangs fails after up to 95 s, and not 35. That changes a promise: P75 of the saved list has every write end within 35 s, which now holds only under 25 kB.
There is still a least rate, since the four calls must arrive in about a minute, and since learnt models may not compress well. Neither was measured.
