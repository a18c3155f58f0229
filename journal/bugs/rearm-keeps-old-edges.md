# A device kept its first edges

**How it showed.** A libcoap device was armed again under the same token with new edges, answered with success, and kept the old ones. A dock with 7 bikes was rejected for `gte=5`.

**Cause.** We took RFC 7641, 4.1 to mean that a registration replaces the conditions. It says only that the entry is replaced or updated.

**Fix.** The gateway registers again only with identical conditions. Otherwise the probe is a cancel, says so, and the next probe arms. After a restart the gateway does not know what a device holds, so an arm now says
whether it `replaces` one. Older gateways ignore that field. The lab's stock device does the same.

A new token for each arm would take one read, but each old observation would then make one more report, up to 15 an hour that no budget holds.

We read RFC 7252, 4.1 to 4.5, in its own text. Of RFC 7641 we could get only 4.1, and 3.6 as a draft quotes it: a cancel must repeat the registration's options. We could not get 3.3.1.

**Test.** Two cases of `ObserveTest`, one against libcoap. Both fail without the fix.

**Checked.** The script that showed it passes on real processes, also when an independent check ran it again. That check could not get the whole of RFC 7641 either, and tried no other firmware.

**Cost.** Each change of terms leaves the device unarmed until its next read ([figures](stock-gap-too-short.md)).
