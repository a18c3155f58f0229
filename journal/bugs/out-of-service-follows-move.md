# A stored "out of service" followed a move

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/out_of_service_follows_move.py`.
A dock was rejected at its new place, on what it had stored ten minutes before it was moved 55 km.

**Cause.** Values and pushes were compared with the date of the move, each in its own code. This answer was not.

**Fix.** Every observation goes through [the one rule of order](../reading-order.md), which makes that check once.

**Test.** `ReadingOrderTest.anOutOfServiceFromBeforeAMoveIsNoEvidence`.
