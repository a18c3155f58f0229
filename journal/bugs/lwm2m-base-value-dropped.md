# SenML's base value was ignored

**Found by.** An independent check of the LwM2M gateway, and then reading, for the plain links.

**How it showed.** A monitor that read 101.5, as a base of 100 and a value of 1.5, was verified under 12. Units, and labels that end in an underscore, were ignored too. A CoAP or HTTP device with the `value_path` `/0/v` had the same fault, and its SenML time was not looked at either.

**Cause.** Leshan dropped the labels that it did not know. `Payload` took a declared member by itself.

**Fix.** `Senml` resolves a pack, and refuses what it does not know. LwM2M uses it in [our own decoders](../lwm2m-from-the-bytes.md). The other links and the MQTT bridge use it through `DeclaredRecord`, which knows a record by its labels, since devices send SenML under any content type.

**Test.** `SamplesTest`, which has an encoder of its own and 60,000 seeded mutations, and `DeclaredRecordTest`.

**Cost.** An LwM2M device that states a unit needs that unit in its model. A plain device's unit is still not checked, as the operator has seen it. A vendor's list with the members `n`, `v` and a `t` that is no time is taken for SenML, and refused.
