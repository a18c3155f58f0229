# A flawed line lost its span

**Found by.** An independent check of the devices.

**How it showed.** A dock pushed 12 at second 3.2, and then `"error"` for some time between seconds 2.3 and 6.2. It stayed sure by the 12.

**Cause.** `PushLines.readAsUnknown` kept `taken_at` and `as_of`, but not `taken_until`. `PushWriter` did the same to a line whose `as_of` is in the future.

**Fix.** Both keep the span.

**Cost.** None.

**Test.** `PushLinesTest.aFlawedLineKeepsItsSpan`.
