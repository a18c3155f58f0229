# The JavaScript client spun, and froze its app

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/js_client_freezes_app.py`). The event loop stood still for over 4 s.

**Cause.** A search waits for its replies, a timer, or the promise that says to leave its first server. With nothing under way and the budget for repeats spent, each turn awaited that promise again after it had resolved. The loop then ran on microtasks alone.

**Fix.** That promise may end one wait only. Every other turn of the loop takes a reply out of a finite set or waits for a timer. The Java client goes by ticks, and cannot do this.

**Test.** "searches that wait for the budget let time pass" in `hedging.test.js`, on a virtual clock that fails if it is read 20,000 times without moving.
