# A restore gave no model to some sensors that had learnt nothing

**How it showed.** An independent check found it on a real server. 40 of 40 sensors that had been registered again with another name, attribute, pause or budget stayed unchecked after a restore. So did 10 of 10 that an earlier backup had brought in before they had learnt anything.

**Cause.** A model was given back only if the whole registration was equal. And a backup's blank model was stored as an upload, which kept a later one out.

**Fix.** The kind, place and capacity must be equal, and nothing else. A sensor with a blank model and no reading counts as having learnt nothing.

**What failed first.** The first version left blank models out of a restore. The burn, seeds 20900001 and 20900006, then found model version 0 after an acknowledged upload.

**Test.** `RestoreTest.shouldGiveAModelBackToASensorThatDiffersInWhatNoModelDependsOn` and `shouldGiveAModelToASensorThatAnEarlierBackupBroughtBeforeItHadLearnt` fail without the fix.

**Checked.** An independent check reran the script that showed it, on a real server, and all 60 sensors got their models.

**Cost.** None.
