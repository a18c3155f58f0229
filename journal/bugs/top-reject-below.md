# `top` left out matches with a strict `reject_below`

**How it showed.** With `reject_below=0.8`, 68 of 234 random circles lacked matches that a listing had.

**Cause.** The walk outwards counted every forecast over one half as a match, and stopped. The labeller then dropped those under `reject_below`.

**Fix.** The walk counts only what `top` will list. So it also passes over a sensor whose fresh reading is outside the range. `isLikely` compares with
`confidence` as a float, as labels do.

**Test.** `TopWithStrictRejectionTest` fails without the fix. `BruteForceTest` draws every parameter of all three modes from a seed. Its scan reads
the replica that answers: a first version read another, and differed from it by one sensor near a threshold.

**Attempts to break it.** An independent check tried extreme areas with `reject_below=0.9`, and other seeds. It held.

**Cost.** None.
