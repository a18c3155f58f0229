# `"unresponsive": true` was verified, and a link's `"down": 48` was not

**How it showed.** An independent check found it with the reference gateway, in an attempt to break [unavailable-key-verified](unavailable-key-verified.md). Eight more replies verified, and that fix had stopped a sound one from doing so.

**Cause.** More words were missing, and `down` counted at any depth and with any number. `"not_fresh": false` was taken for "not fresh".

**Fix.** Six of the eight raise doubt. `"available": false` and `"availability": "unavailable"` still verify, since a bay says that when it is taken. `down` and its like count only as a plain yes of the device itself.

**Test.** Eight cases of `MoreRemarksTest` fail without the fix.

**Checked.** An independent check read the same 25 replies through the reference gateway: the six no longer verified, and all 11 sound ones did, as did 7 more. In both of two runs, 13 other replies verified that should not. Nine of those have a word that now counts only as a plain yes of the device itself, such as `"unavailable": "probe unplugged"` and `"diagnostics": {"unavailable": true}`.

**Cost.** None. Each of four rounds of testing has found more words, and a fifth would too.
