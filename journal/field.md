# The simulated field

## The city is a function, not a state

Up to 400 field processes, the load and the checker must agree on the value of any of 20 million sensors at any moment.
So nothing is simulated step by step. A value is computed from the seed, the sensor's number and the time, and each
random choice is a hash of its key. The radio works the same way, so a contact's fate does not depend on which other
contacts a policy made.

CPU time on one thread of a busy machine, one run, recorded traces unless it says otherwise:

| Step | Time |
|---|---|
| Generate traces for four kinds | 0.3 s |
| Read 3.6 million recorded rows | 1.2 s |
| Build 2 million sensors; 20 million | 0.4 s; 3.8 s |
| One true value | 34 ns |
| Seven days of history for 2 million sensors (a tenth was timed) | 42 s |

History walks a trace's changes and rounds each up to the next poll. That gives 615 rows a sensor on average, where
evaluating every poll would take 5,000 look-ups. A test checks that the two agree.

## One origin for time

The history's time of week must line up with the servers' real clock. We could have faked the servers' clocks, or turned
the history by the right number of hours. Both are needless: scenario time is Unix time minus one origin, and history is
stamped through the same origin. To the servers the city is in an odd time zone, which a product for other cities must
handle anyway. A restart keeps the origin. A real-time run learns its true origin only after loading, so its profiles are
off by however much loading outlasts the estimate. We did not measure what that costs.

## Saying nothing is the safe refusal

The first plan was to answer a late probe with `EXPIRED`. But a gateway forgets a probe at its deadline, so a late
duplicate of one that it did transmit would be reported as never sent, and a server that believed it could break the
budget. The same holds for a probe from an earlier boot. Such probes get no outcome, and the server closes them by
`settled_ms` or the new boot id. This was found by reasoning, before any test.

`settled_ms` is also held back while the radio has a probe. The field transmits at once and does not need that, but a real
radio has its own queue and can be paused with a probe in it. The price is that a charge can stay open for up to 10 s.

## Choices that the benchmark leaves open

- A dead sensor has no true value. Otherwise 0.5% of dead sensors would put a floor under every policy's errors.
- A short recording offers few starts. We take the first matching weekday with the whole history before it.
- A lost contact is noticed after twice the radio's p99. A late reply (0.2%, 4.5 to 8 s) still arrives as the probe's only
  outcome, so that it does test the freshness promise.
- The protocol carries no device counter, so a counter restart (0.05%) shows as a reading that the gateway cannot date.
- The recorded docks state no capacity, and none is registered. A trace's highest value would leak its future and identify
  its copies. Storms use it as the dock's size.
