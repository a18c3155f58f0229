# A stored sample was read again at once

**Who found it.** An independent check of 0.3.0, with `adb4a9b2:lab/bugs/writes/stored_sample_read_twice.py`.

**How it showed.** A dock that answered with a minute-old sample was read two or three times in a second.

**Cause.** The rest counted from the sample's date.

**Fix.** The rest counts from [when the answer is heard](read-again-after-move.md). [A new leader infers it](new-leader-reads-again.md).

**Test.** `RestAfterAnAnswerTest.thatBroughtAStoredSample`.
