# Nothing named a bridge or a feed that had stopped

**Found by** a review of release 0.3.0, which listed it as a known issue.

**How it showed.** Sensors turned unchecked, with no line in `status` and no alert.

**Cause.** Only gateways that take probes were watched.

**Fix.** Each shard's leader reports, by gateway, the age of the latest push of the sensors that cannot be read. A source is named once that is over its kind's `max_age_s` in every shard. A feed's `as_of` counts, so a quiet night is not taken for a stop.

| Rejected | Why |
|---|---|
| A heartbeat from the bridge | It would be sooner, but a frozen feed or a silent broker would pass, and users' own programs send none. |
| Three missed periods | A logger that samples each minute and uploads each quarter of an hour would be named all day. |
| Calling the cluster degraded | Scripts wait for `healthy` between restarts, and one trial push would block them an hour later. |

So a source is named only when its sensors are already unchecked.

**Test.** `PushedReadingsTest.aSensorThatOnlyPushesIsNeverContactedAndTurnsUncheckedWhenItFallsSilent` and `aSourceHasNotStoppedWhileItRestatesOneSensorOrIsPaused`. `alerts.test.yaml` has the alert.
