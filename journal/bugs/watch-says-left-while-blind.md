# A blind watch says that sensors have left, though they only moved within its area (open)

An independent check found it on real processes, and `lab/bugs/clients/watch_says_left_while_blind.py` shows it. The cause comes from reading the code.

**Promise:** P101 (it "does not say that those sensors left").

**Steps:** Five servers, replicas=3, and 1,000 docks in small shards. Pause the watch's server, move 100 docks within the area, kill two other servers, and resume. --control moves none.

**Got:** 14 to 20 are in `left`. An incomplete listing also has a few at their old places (H3), which is printed and not judged.

**Cause:** KnownRows.replace keeps an absent or unconfirmed sensor only if its *old* place is in a missing box, even for a watch that covers the box that it may have gone to.

**What was tried.** No fix yet. The script is expected to fail.
