# A refused resubscription left the bridge deaf

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_deaf_after_refused_resubscription.py`.

**How it showed.** The log said "Connected", and no message with no time was saved.

**Cause.** The library neither reported the refusal nor tried again.

**Fix.** A refusal is logged, and tried again every 5 s.

**Test.** `MqttBridgeTest.aRefusedResubscriptionIsTriedAgain`.
