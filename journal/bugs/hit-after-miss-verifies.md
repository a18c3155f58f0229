# A cached reply verified if its hit was named after a miss

**How it showed.** An independent check of the connectors found it, with `lab/bugs/connectors/gateway_verifies_hit_after_miss.py`. 0.3.0 has it too.

**Cause.** Any text could follow a miss, and headers such as `X-Cache-Hit` were not read.

**Fix.** The word for a hit counts anywhere in the header, and those headers are read.

**Cost.** None known.

**Test.** `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`.
