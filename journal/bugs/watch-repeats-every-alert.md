# Our clients raised every alert again after a blind spell

**How it showed.** An independent check of the clients found it (`adb4a9b2:lab/bugs/clients/watch_repeats_every_alert.py`).

**Cause.** A client that starts again on a blind server keeps its own rows. The server compares with its incomplete snapshot, so when it sees again it sends every sensor of the missing area, and the clients passed that on whole.

**Fix.** On a stream whose snapshot was incomplete, a change is cut down to what differs from the client's rows. Other streams are not filtered, since there the server knows of moves that the asked fields do not show.

**Test.** `WatchFailoverTest.aServerThatSeesAgainRepeatsNoAlert`, and the same in `watch.test.js`.
