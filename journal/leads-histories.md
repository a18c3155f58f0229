# Leads on histories and the controller

Independent checks had found these by reading. None of the fixes has a known cost.

| Lead | Outcome | Test |
|---|---|---|
| A rescue of written-off files with the real credentials folder raises the server's note of the generation. | Such a folder now writes no note. | `WrittenOffFilesTest` |
| A lost server with a full disk outvotes the survivor among an empty server's seeds. | A server that is setting its data aside now says that it has no metadata, so it does not count. | `MetadataOnFullDiskTest` |
| Ending the wait after a power cut checks no token. | The caller is judged by the newest copy of the metadata that any server has shown. | `ResumptionTokenTest` |
| After a full disk, `map.cache` stays old until the next change. | A failed save is repeated twice a second. | `MetadataOnFullDiskTest` |
| The controller stays busy if a task throws. | A throw now counts as the task's failure. | None, since we know of no input that makes one throw |
| A child that cannot be placed keeps its parent sealed. | [Fixed](bugs/unplaced-child-keeps-parent-sealed.md) | `SealedParentTest` |
| Two clusters from 0.1.0 cannot be told apart. | [They can once both are finalized](bugs/clusters-without-ids.md). | `ClustersWithoutIdsTest` |
| Copying from a full disk waits if logs differ over 4 MB past the commit index. | [Fixed](bugs/full-disk-among-three.md) | `LongestLogOnBadDiskTest` |
| A small move to another shard with a lower capacity loses a waiting push. | It does not, since [an earlier fix](bugs/smaller-dock-loses-waiting-push.md). | `ReadingOrderTest.aWaitingPushOutlastsAReadingThatTurnsImpossible` |
| A server is ready before it has caught up. | In one simulated case, its answer was complete and had every sensor that it had missed. | `ReadyBeforeCaughtUpTest` |
