# A threshold of `1,80` was imported with no word

**How it showed.** An independent check of the manual imported a gauge whose latitude `50,93877` was understood, and whose `warning_m` was `1,80`. A search by that level never matched it.

**Cause.** Attributes are text, and the import does not know which will serve as bounds.

**Fix.** The import names each attribute that has such numbers. It does not rewrite them, since `1,200` or `3,4` may be thousands or a list.

**Test.** `SensorImportTest.aThresholdWithADecimalCommaIsNamed`.
