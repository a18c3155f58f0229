# A repeated push undid its correction

**How it showed.** An independent check of the fixes to connectors found it (`adb4a9b2:lab/bugs/connectors/repeat_undoes_correction.py`). It needed a source's clock that was a few seconds ahead.

**Cause.** `as_of` was cut down to the time of arrival, so each repeat got a later one.

**Fix.** It may be 5 s ahead, like `taken_at`.

**Test.** `RestatedReadingsTest.aRepeatUndoesNoCorrectionFromAClockThatIsAhead` fails without the fix.
