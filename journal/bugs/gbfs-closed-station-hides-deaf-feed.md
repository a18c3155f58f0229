# One closed station made a stalled feed look alive

**How it showed.** An independent check of the connectors stalled a feed's back end, with `last_updated` going on. With one closed station in it, 20 others stayed sure by their silence.

**Cause.** Each copy dates a closure anew, and `SourceHealth` took any push for a sign that the source hears its devices. Doubts that a source states by itself did the same.

**Fix.** Only a sensor that has a usable value counts as such a sign.

**Test.** `HeartbeatTest.shouldNotTakeAClosureOrADoubtForASignThatTheSourceHears`.
