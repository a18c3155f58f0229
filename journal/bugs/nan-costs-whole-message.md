# One `nan` cost a whole message

**Found by** an independent check of the connectors, as a lead.

**How it showed.** A good level beside `"heat": nan` was refused.

**Cause.** That is no JSON, though firmware often prints it. The library's lenient mode takes only `NaN`.

**Fix.** Such words are read as texts, which are no values.

**Test.** `MessageReaderTest.aFailedMeasurementCostsNoOtherValue`.
