# Edits that waited for a split held up that split

**Found by.** The burn, in seed 22000008, before any release had the fault. It came with the fix that keeps a split's parent sealed until watches have fetched its notes.

**How it showed.** A split stood still for four minutes, and its new shard lacked a copy for all that time.

**Cause.** A split's last step waits while a sensor of the sealed range has a note that is under a second old. Every edit of a sensor that has a note made another, even if the sealed range then refused the edit. Those edits are tried again until the split ends, so each waited for the other.
We first dismissed this cause, because our filter of the trace took the monotonic clock to start at zero. Counted again, the trace had the step held about six times a second, always by the note of an edit.

**Fix.** A sensor in a sealed range gets no note for an edit, since none can change it.

**Cost.** None.

**Test.** `ReplacedReadingsTest.anEditThatASealedRangeRefusesMakesNoNoteToHoldUpItsSplit`. The seed passes with this change alone.
