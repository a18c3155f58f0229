# `"unavailable": true` was verified

**How it showed.** A tester found it with the reference gateway, in an attempt to break [negated-key-verified](bug-negated-key-verified.md). Eleven replies verified, such as that one, `"not_fresh": true` and `"calibrated": false`.

**Cause.** Some words were still known only as a status, or only when negated.

**Fix.** Ten of them now raise doubt. `"is_available": false` still verifies, since a bay says that when it is taken. This is the third round of new words, and no list will be whole.

**Test.** Those ten are in `MoreRemarksTest`, and fail without the fix.

**Checked.** Not yet.

**Cost.** A device that says `"calibrated": false` no longer verifies.
