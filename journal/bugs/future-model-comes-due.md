# A model from the future passed for new when its date came

**How it showed.** Reading the code, after [ages-after-wrong-clocks](ages-after-wrong-clocks.md), and then in a test. A server whose clock was ten minutes ahead took a model that ended then, as 0.1.0 took any. With the clock put right it was no evidence for ten minutes, and then had an age of 0.

**Cause.** Only dates that a server had given were dropped. An upload's was left, so that a clock that is behind could not spoil acknowledged models.

**Fix.** A leader that finds a model ending in the future commits an entry that marks it as outdated (`FutureModels`), as [a restore does](restore-forgets-the-storm.md). The model stays whole, and is no evidence until its sensor is read or gets one that ends later.
Snapshots, moves and backups carry the mark already.

**What failed first.** `MisdatedEvidenceTest.shouldLeaveAnUploadedModelAsItIs`. It uploaded a model, ran the clock ten minutes behind, and expected the model's age once the clock was right. But a server sees exactly the same if its clock was ahead at the upload, and it was then stopped for ten minutes.
So no system can give the right age in both, and giving none is safe. That case now has a history that ends before the clock's lowest time, and still expects its exact age, beside a reading that has lost its date. Its old steps remain as a new case, which expects the same bytes and no age. An independent check was asked to review that.

**Test.** Three cases of `MisdatedEvidenceTest` fail without the fix. One was an expected failure.

**Checked.** An independent check gave a real 0.1.0 server 12 models that ended 35 s or 15 minutes ahead, killed it, and started this version on its folder. All kept their bytes and were unchecked; the 3 left alone stayed so past their date and a restart, and the 6 that were read went by the reading.
A correct model, which ends earlier, left 3 of 3 unchecked. No server ran with a wrong clock.

**What no fix can reach.** A date that comes before any server with the right time has led the shard.

**Cost.** If a lone server, or a majority, runs with a clock that is behind the end of a true history, that sensor is unchecked until it is read. A leader scans its shard's dates once more each second.
