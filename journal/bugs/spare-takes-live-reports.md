# A spare cluster took the live cluster's reports

**Found by** an independent check of real servers, with `lab/bugs/budget/spare_takes_live_reports.py`.

**How it showed.** While the live server restarted, a dock reported that it was empty. A spare that was testing a backup told the gateway that the report was saved, and the dock went on matching.

**Cause.** Leaders watched paused gateways too.

**Fix.** They do not watch one that a restore or a recovery has paused, since another cluster may be using it. One that the operator has paused is watched as before.

**Test.** Only the script. A simulated case with one cluster passed without the fix too, and was not kept.
