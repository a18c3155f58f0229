# A gateway transmitted several times its registered rate

**Who found it.** An independent check of 0.3.0, with `lab/bugs/record/gateway_over_registered_rate.py` and `adb4a9b2:lab/bugs/connectors/gateway_exceeds_registered_rate.py`.

**How it showed.** Registered at 2 a second and asked by 16 shards, it made 16 reads in a second and 28 in five. At 20 a second with four kinds, it made 40 to 50.

**Cause.** Each shard has its own bucket, and hears of the others' probes only afterwards. The gateway was never told the rate.

**Fix.** Each request with probes carries the rate, and the gateway keeps to the lower of that and its own. What does not fit is refused as busy, which costs the sensor nothing.
Dividing the rate among the shards would have needed no change of protocol, but a storm in one shard could then use only its part, and each split would need an agreed hand-over.

That alone left 33 requests in one second at devices that were allowed 20, on a very busy machine. We put that down to requests that were slow to leave, and met the next second's. So a real request now counts from its end, or from 500 ms after its start if that is sooner.
The cost is that a gateway whose devices answer in 100 ms reaches 91% of its rate, and one with only slow devices 67%. The shards plan for 65%. A gateway from 0.3.0 ignores the field.

**Test.** `RegisteredRateTest`, also with a radio that is slow to send.
