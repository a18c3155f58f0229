# A restore dropped sensors whose kind was replaced meanwhile

**Found by** reading the code, and then shown by an independent check of the operator's tools.

**How it showed.** `restore` counted 2,170 sensors and exited with 0, and answers were complete without 20 of them.

**Cause.** Their kind got another family after their batch had been checked. The shard refused their models, and `Handover` took a refused row for a placed one.

**Fix.** No refused row counts as placed. It is offered again without its model and reading.

**Test.** `KindPutAgainTest.aSensorIsRestoredThoughItsModelNoLongerFits`.
