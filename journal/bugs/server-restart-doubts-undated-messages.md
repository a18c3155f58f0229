# A server's restart left a bridge's sensors in doubt

**How it showed.** An independent check of [the bridge's one exit](../one-exit-for-a-message.md) restarted the server under MQTT 3.1.1 and `--date-by-arrival`. 1,480 of 1,500 gauges had their value saved, and were in doubt all the same. So that fix had caused it.

**Cause.** Twins were forgotten when the broker seemed to have nothing left, which goes by the largest window seen. All but 20 sensors were hit, so Mosquitto's full window of 20 must have passed for an empty queue. We infer that it had once sent more than its window. Each later copy then lacked its twin.

**Fix.** Twins are forgotten only after a ping at which no message at all was unacknowledged. The coverage still goes by the estimate, and we have not checked whether it can be stated too early in that way.

**Test.** `IntakeTest.aCopyThatTheBrokersWindowHeldBackStillFindsItsTwin`.
