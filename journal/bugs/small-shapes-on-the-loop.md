# Small bad polygons held up other apps

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/small_shapes_hold_up_others.py`.

**How it showed.** Strangers sent rings of 580 points in under 4 KiB. Another app's searches took a median of 2 s, and no stranger got a 429.

**Cause.** A small body was checked on the event loop, outside the fair queue. Its size was taken for its cost, but the check is quadratic.

**Fix.** A small body is parsed in a step of its app's line. It is checked there only if it has few points, and otherwise in the app's lane off the loop.

**Test.** `ShapeIntakeTest`.

**Cost.** One more turn of the queue for a small shape that is not in the cache.
