# A gateway's sleep counted as listening

**How it showed.** A gateway was suspended for 40 minutes while the servers were down. Its armed dock then matched at 0.9998, where a restarted gateway's had 0.97.

**Cause.** It kept its boot, and no leader had seen it fall silent. [outage-counts-as-silence](outage-counts-as-silence.md) had doubted this case.

**Fix.** A report says how long its gateway has slept, and the log keeps that. When it has grown by 30 s, the gateway's arms count as lost, as they may be: a device gives up after five unheard tries.

**Test.** `GatewayFaultsTest.shouldDoubtSilenceAfterAGatewaySleptWhileTheServersWereDown`, which fails without the fix.

**Checked.** No independent check has tried to break it yet.

**Cost.** A gateway whose wall clock is set ahead by 30 s looks the same. Its sensors have the plain forecast until their next read.
