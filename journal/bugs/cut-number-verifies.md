# A number that its headers cut short verified

**Found by** an independent check of the connectors, as a lead.

**How it showed.** `71` with a length of 1 was read as 7. So was a 200 with `Content-Range: bytes 0-0/2`.

**Cause.** Neither the range nor the bytes after the body were looked at.

**Fix.** Both are refused. A line break after the body, a range of rows and a range that covers all are still taken. A device that sends a bare number and does not close is read 50 ms later, and digits that come later still are missed.

**Test.** `DeviceRadioTest.aNumberThatItsHeadersCutShortIsNoReading`.
