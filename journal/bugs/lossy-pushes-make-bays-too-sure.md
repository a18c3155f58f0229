# Lost pushes made bays' forecasts too sure

**Found by** an independent check of labels: `lab/bugs/labels/lossy_pushes_make_bays_too_sure.py`. [The fix for a flapping bay](flapping-bay-inverts-neighbours.md) had made it much worse.

**How it showed.** Busy bays pushed on a schedule, and 30% of the pushes were lost. Sure labels stated 5% wrong, and 21% were. On 0.3.0, 8% were.

**Cause.** A push's own value was added to its sensor's trust before the trust decided whether that push is a fair sample. Losses keep the trust near its threshold, so a repeat trained the model where a flip in its place did not.
Counts and levels had the same mistake, since a repeat earns them trust too.

**Fix.** From cluster version 9 on, only a push's time and the pushes before it decide whether it is a sample. Its value counts toward the next one.

**Test.** `UplinkSchedulesTest.samplesRepeatAsOftenAsPushesDo`.
