# A restore took five reads an hour from every HTTP device

**Found by** an independent check of the operator's tools, with `lab/bugs/budget/restore_takes_reads_of_http_device.py`.

**How it showed.** After a restore into a new cluster, an HTTP dock had 22 or 23 reads an hour, where it had had 27 or 28.

**Cause.** The reserve for [unseen arms](../unseen-arms.md) took any endpoint for that of a device that can be armed. Our gateway names the endpoint 2 for HTTP, to show that it is not an earlier CoAP one. The tests' radio named none.

**Fix.** That endpoint starts no reserve. Nor does a sensor with `reports` lose an arm if both its record and its next probe have that endpoint. With no record, it may have been armed over CoAP before, and still counts so.

**Cost.** None known.

**Test.** `UnseenArmTest.norDoesOneThatOurGatewayReadsOverHttp`.
