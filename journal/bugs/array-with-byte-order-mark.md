# A JSON array with a byte order mark was read as lines

**How it showed.** An independent check sent a bulk call an array as Windows tools save it. Nothing was registered, and line 1 was refused with "body must be a JSON object". JSON Lines with the same mark worked.

**Cause.** An array was recognised by its first byte after white space.

**Fix.** `JsonArrayRows` skips the mark.

**Test.** `JsonLinesTest.linesAndArraysReadAlikeWithAndWithoutAByteOrderMark`.
