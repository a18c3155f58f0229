# A power cut counted as silence

**How it showed.** Servers and a gateway stopped for 40 minutes while a river flooded. Afterwards its armed gauge was rejected at 0.004, while `status` named the gateway as silent.

**Cause.** A leader that had never heard the gateway's boot guessed that it had been heard 20 s ago.

**Fix.** Without having heard that boot, the leader dates the silence from the log's last news of it. What it has heard it keeps by the wall clock, so its own suspend is not taken for listening either.

**Test.** `ArmOutageTest`, and in `GatewayFaultsTest` an outage shorter than `max_age_s`. Both fail without the fix.

**Checked.** An independent check ran an outage with the gateway alive, restarted and suspended. The last [counted as heard](sleeping-gateway-counts-as-heard.md).

**Cost.** If a gateway dies or restarts during a failover, its sensors' silence since their last word counts for nothing. A new leader still takes 3 to 4 s to find a gateway silent, and until then replicas go by the log, within `max_age_s`.
