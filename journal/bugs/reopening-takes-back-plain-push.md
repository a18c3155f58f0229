# A reopening replaces a later count that arrived after the closure

An independent check of the connectors found it on real processes, and `adb4a9b2:lab/bugs/connectors/reopening_takes_back_plain_push.py` shows it.

**Cause.** A value from before an "out of service" was dropped with no trace.

**Fix.** If the closure had an `as_of`, a plain push from before it goes into the model. A reopening with an older count then leaves the sensor unchecked.

**Test.** `RestatedReadingsTest.aReopeningDoesNotTakeBackAPlainPushThatArrivedAfterTheClosure`.
