# What a lost server set aside could not be read unless it had held the map

**How it showed.** An independent check found it on five real servers, by following the manual's way to read `written-off-*` files. For both lost servers `servers recover` said that no replica of the map was left. Those files can be the last copy of a shard.

**Cause.** A recovery needs a replica of the map, and only three servers have one. The manual also left out `restore --abandon`, without which a server that had only some shards takes no backup.

**Fix.** On a folder that is made of such files, a recovery gives the server an empty replica, and fills it from its stored copy of the map. The folder is known by the file `copied`, which is among them.
Any other folder is refused as before, since [after a power cut](../waiting-after-a-power-cut.md) servers wait only for those that have held the map.

**What failed first.** Nothing.

**Test.** `WrittenOffFilesTest.shouldGiveBackItsSensorsFromWhatOneOfThemSetAside` fails without the fix. Its other case requires the refusal.

When the check's script was run again, the recovery went through on real files. It lacks the step `restore --abandon`, so its backup was refused.

**Checked.** An independent check followed the manual once on five real servers, with the files of a lost server that had never held the map. The backup had 525 sensors, as many as its shards had held.

**Cost.** None.
