# Our clients showed a pushed reading as verified

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/client_verifies_pushed_reading.py`). A strict search verified a dock at 7, and was overtaken by one that showed a push of 19. The first then said `verified-match`, with 19.

**Cause.** `Delivery` puts the later reading into an overtaken row, and kept the label if that was in range. The rule is from before pushes, when every reading came from a read.

**Fix.** The row stays verified only if the later reading was itself shown as verified. Both clients had the fault.

**Test.** `DeliveryTest.aLaterReadingThatMayBeAPushDoesNotVerify`, and the same in `delivery.test.js`.
