# An unknown word for a type made six e-bikes a sure zero

**How it showed.** An independent check of inputs described a type as `"form_factor": "ebike"`. Its station was rejected with a count of 0.

**Cause.** Any word but two meant "no e-bike".

**Fix.** Both members are matched against the standard's lists, and any other word leaves the counts that depend on it unchecked.

**Test.** `CounterTest.aWordThatTheStandardLacksIsNeverAZero`.
