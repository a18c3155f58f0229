# A storm in a village beside a calm town is missed

**How it showed.** An independent check of [the patrols](places-without-patrols.md) put a village of 20 monitors in one district with a town of 140. They read 75, and matched "under 20" at up to 0.9998, in 14 of 24 villages after 6.5 minutes. 0.5.0 has it too.

**Cause.** By reading, one sensor in 32 is on patrol wherever it stands, so a small place may have none. In five of the cases a patrol had read the storm, and the labels stayed sure all the same.

**What is left.** No fix has been tried yet.

**Test.** `lab/bugs/labels/storm_in_village_is_missed.py` is expected to fail.
