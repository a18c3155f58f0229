# A fault that closely followed a late uplink was dropped

**How it showed.** An independent check of the connectors found it, with `adb4a9b2:lab/bugs/connectors/bridge_drops_fault_after_backlog.py`. No release had this.

**Cause.** Only a late uplink had its `nsTime` as `as_of`. The next one had its own time, which was earlier, so it passed for an outdated statement.

**Fix.** Every fault that is not known to be overtaken has its `nsTime` as `as_of`.

**Cost.** None known.

**Test.** The script, and `MessageReaderTest.aFaultThatIsBarelyLateHoldsAsOfItsArrival`.
