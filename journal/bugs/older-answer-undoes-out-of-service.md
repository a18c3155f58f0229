# A stored answer overruled a newer one on whether a device is in service

**How it showed.** An independent check found it on a real server, with no fault. A dock that had said it was out of service became a match at 0.98 by giving a sample from ten minutes before. And a word from ten minutes before rejected a dock that had just been verified.

**Cause.** A sample's date was compared only with the last reading's, and such a word's with nothing. The last to arrive won.

**Fix.** They count in the order of their dates, in answers and in reports. What is older than the other is a repeat, and changes nothing. Nor does an older word age a newer one.

- Both dates can be early by a radio's journey, so a word is passed over only if it is over 10 s older than the reading. A doubt thus goes against the match.
- A word that has [lost its date](word-loses-date-in-transit.md) still stands against a repeat of the last reading.
- A date in the future overrules nothing. Older log entries apply as before.

**What failed first.** Four cases of `StoredOutOfServiceTest`. They test how a stored word is dated, but gave it just after a fresh reading, and so asserted this bug. One now has its reading before the word's date, and three have none; their assertions are unchanged.
Their old steps remain as new cases: a dated word leaves the reading standing, and an undated one leaves the sensor unchecked.

**Its twin.** Another check saw a report that a gateway had kept through a restart undo a later "out of service", in 12 of 12 docks. A report now counts from the earliest time at which it can have been made.

**Test.** `ServiceOrderTest` and `StoredOutOfServiceTest.shouldNotLetAnAnswerOverruleALaterReading` fail without the fix. The three scripts that showed these faults now give right answers on a real server.

**Checked.** An independent check reviewed the changed test, found it weaker for words of unknown age, and broke the fix with them on a real server. The gateway gives such a word an age of ten years, which was taken for its date, so 5 of 5 docks that were out of service matched at 0.9995.
An age of a year or more now counts as unknown, and is never passed over. `shouldMatchNothingAfterAnAnswerOfUnknownAge` failed before that.

An independent check then reran the scripts for stored and undated answers on a real server, and all 15 cases were right; the one for a kept report was not rerun.
A sample from before the word still made a match in 9 of 9 docks that an operator had marked out of service and back, and 9 of 9 whose word had no date ([both fixed](marking-undates-out-of-service.md)), and in 3 of 3 [after a restore](word-loses-date-in-transit.md); 9 controls stayed rejected.
And 9 of 9 [stayed rejected](quick-return-stays-out.md) though their sample was later than the word, since it came within 10 s of the reading before.

**Cost.** A device that comes back into service but still gives its old sample stays out until it has a new one, and is unchecked after `max_age_s`.
