# Restoring a cluster's own backup erased readings, for a move that it knew of

**Found by** an independent check of the operator's tools.

**How it showed.** A dock lost its reading and forecast. In one case its place had been corrected to 6 m north and then to 6 m south. In the other, 0.1.0 had moved it after the backup.

**Cause.** A sensor that is not where the backup has it, and has no dated move, was taken to have moved unseen. That move was dated by the restore.

**Fix.** From cluster version 9 a shard counts small moves that end 10 m apart as a move, and dates it itself. A restore infers no move in a cluster that 0.1.0 created, since that release kept no dates of moves.

**Test.** `RestoreBesideSensorsTest`.

**Cost.** Such a cluster cannot tell its own backup from another of 0.1.0, so it learns from a backup only those moves that the backup dates.
