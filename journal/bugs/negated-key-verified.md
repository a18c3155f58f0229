# `"not_operational": true` was verified

**How it showed.** An independent check found it with the reference gateway, in an attempt to break [negated-status-verified](negated-status-verified.md). Twelve replies verified, such as that one, `"isDeviceActive": false`, `"active": "inactive"` and `"status": "no longer in service"`.

**Cause.** Keys and texts had different lists of the words for working, and only texts could be negated.

**Fix.** One list serves both. A key that is negated, or that denies such a word, raises doubt, and a text under such a key is read as a status.

**Test.** Those twelve are in `MoreRemarksTest`, and fail without the fix.

**Checked.** An independent check sent the script's 15 replies through the reference gateway, and none verified. Of 20 more, 11 did in both of two runs, such as `"unavailable": true`, `"not_available": true` and `"not_fresh": true`.

**Cost.** A pump that says `"running": false` of itself no longer verifies. `"fan_running": false` still does.
