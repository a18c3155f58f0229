# Malformed pushes locked out the operator

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/bad_pushes_lock_out_operator.py`.

**How it showed.** Twenty bodies of 500,000 bad lines hung `status`, `/metrics` and the revocation of their own key for over 28 s.

**Cause.** Handlers run on virtual threads, which are never preempted. Parsing lines that are all bad never waited for anything, so it kept every carrier thread, and did not notice that its client had left.

**Fix.** A bulk body is parsed 512 lines at a time in its caller's lane (`Request.inTurn`), on threads of which one caller gets half. Each turn first checks that the client is still there. A long report on a push is written in the caller's turns on the loop.
Threads of the operator's own would have left other apps hanging. `Thread.yield` promises no fairness between callers.

**Test.** `BulkTurnsTest`.

**Cost.** Two changes of thread for each 512 lines of a body with over 128.
