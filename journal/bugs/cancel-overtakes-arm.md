# A cancel could overtake its arm

**Who found it.** An independent reading of the code of 0.3.0.

**How it showed.** It was never seen with a device. An arm that the network delays can arrive after its cancel was confirmed, and live on unpaid.

**Cause.** The gateway took an unanswered arm to have arrived or been lost.

**Fix.** For 100 s after an arm that was not acknowledged, which is the longest that CoAP allows a datagram, no answer ends that arm. The cancel is sent again later.

**Test.** `ObserveTest.aCancelThatMayHaveOvertakenItsArmConfirmsNothing`.
