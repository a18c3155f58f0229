# `"unavailable": true` was verified

**How it showed.** An independent check found it with the reference gateway, in an attempt to break [negated-key-verified](negated-key-verified.md). Eleven replies verified, such as that one, `"not_fresh": true` and `"calibrated": false`.

**Cause.** Some words were still known only as a status, or only when negated.

**Fix.** Ten of them now raise doubt. `"is_available": false` still verifies, since a bay says that when it is taken. This is the third round of new words, and no list will be whole.

**Test.** Those ten are in `MoreRemarksTest`, and fail without the fix.

**Checked.** An independent check sent the eleven replies through the reference gateway again, and only `"is_available": false` verified. Of 14 others that speak of trouble, 8 verified in both of two runs, such as `"unresponsive": true` and `"device_available": false`. Of 11 sound ones, three did not: `"link": {"up": 12, "down": 48}`, `"not_fresh": false` and `"not_live": false`.

**Cost.** A device that says `"calibrated": false` no longer verifies.
