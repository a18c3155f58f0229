# A sensor was read again at once after a move

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/read_again_after_move.py`.

**How it showed.** A dock that had just answered was moved, registered again or given an attribute, and was read again a second later.

**Cause.** Its rest was kept with its slot and with its verifying reading, and such a write replaces both.

**Fix.** The leader rests a sensor by its id, for 5 s from when it hears any answer (`Rests`). A sensor that arrives with a debt that could be from the last 5 s rests too, so nothing new is stored or handed over. The cost is that such a sensor cannot be verified for 5 s after a move.

**Test.** `RestAfterAnAnswerTest.throughAWrite`.
