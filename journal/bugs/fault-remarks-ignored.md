# Replies that said faulty or old were verified

**How it showed.** `{"value": 0}` verified beside `"errors": [...]`, `"meta": {"valid": false}` or `"age": {"seconds": 600}`, and under a `Date` or `Last-Modified` of yesterday. One URL under two ids had two budgets.

**Cause.** Only a few whole keys of the top level were read, a container's key was forgotten, and of the headers only `Age` counted.

**Fix.** `Health` matches words wherever they stand in a key or a status, at any depth. A container under a time's key that holds no time is an unreadable time. `HeaderAge` takes the oldest of the three headers.
A URL, however it is spelt, belongs to the id that sorts first.

Matching every word at every depth would have made `"alarm": {"active": false}` out of service, which is a sure rejection. So a word that may be about a part only keeps the value from verifying.
Refusing a list with a repeated URL would have stopped a whole region for one row, so the gateway warns and goes on.

**Test.** `IgnoredRemarksTest` (12 cases) and the repeated URL in `DeviceRadioTest` fail without the fix. `PayloadsTest` and `DeviceRadioTest` have further words and the headers.

**Checked.** The script for the headers passes. An independent check broke the first fix in 34 of 41 cases, now `MoreRemarksTest`. `"door_status": "closed"` was a sure rejection, `"air_quality": "bad"` silenced a working
monitor, and `errcode` or `"source": "cache"` still verified. Now only keys that name the whole device reject it, or silence it by a status, and a doubtful word in any text but a name keeps the value from verifying.
It also noted that a trailing slash or a reordered query hid a repeated URL, which is mended.

**Cost.** An HTTP device whose `Date` is over a second slow no longer verifies, and one that is over an hour slow gives no reply. The words are English, and a vendor's own code such as `"q": 4` still means nothing.
