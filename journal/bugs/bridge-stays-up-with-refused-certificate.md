# A refused certificate did not end the start

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_stays_up_with_refused_certificate.py`.

**How it showed.** The bridge warned once and tried for ever.

**Cause.** Every TLS alert was taken to pass.

**Fix.** An alert about the certificate ends the start.

**Test.** `MqttLoginTest.aRefusedCertificateEndsTheStart`.
