# One query kept a sensor armed for ever

**How it showed.** A month after its last query a sensor still had demand, and was armed.

**Cause.** The smallest half floats round back to themselves as they fade.

**Fix.** A sum that no longer shrinks becomes 0, a day or two after the last query.

**Test.** `OldDemandTest` fails without the fix.

**Cost.** None.
