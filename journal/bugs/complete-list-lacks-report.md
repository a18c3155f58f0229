# A list of contacts was called complete beside an abandoned arm

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/complete_list_lacks_report.py`.

**How it showed.** The list said `complete: true`, and lacked the report that the dock had just sent to its gateway's former address.

**Cause.** Only an arm that could still be cancelled counted as one.

**Fix.** An abandoned arm counts too. Nobody hears it end, so that sensor's list is never complete again.

**Test.** `ArmReserveTest.aListOfContactsAllowsForAnAbandonedArm`.
