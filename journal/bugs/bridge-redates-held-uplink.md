# Before finalizing, the bridge gave a held uplink a new date

**How it showed.** An independent check of the fixes to connectors found it (`lab/bugs/connectors/bridge_redates_held_uplink_in_upgrade.py`). A flooded weir was rejected.

**Cause.** Where `as_of` is refused, a line that has one is taken for a feed's correction, and dated up to five minutes later.

**Fix.** The bridge corrects nothing, so its dates move by under a second. [A surely held uplink](bridge-held-uplink-undoes-later.md) is not moved at all.

**Test.** The script, and the test of that other bug.
