# One entry of a list rejected a working device

**How it showed.** An independent check found it with the reference gateway, in an attempt to break [working-device-out-of-service](working-device-out-of-service.md). A dock with `"enabled": [true, true, false]` or `"disabled": [1, 4]` was rejected with probability 0.

**Cause.** Each entry of a list was taken for a plain answer about the whole device.

**Fix.** An entry only raises doubt. `"disabled": 1` may mean one bike, but cannot be told from a yes, and still rejects.

**Test.** Five cases of `MoreRemarksTest.aMemberThatIsNoPlainYesOrNoOnlyRaisesDoubt` fail without the fix.

**Checked.** An independent check sent the script's 8 replies and 4 more lists through the reference gateway. Only `"status": ["out of service"]` rejected a device, and rightly.

**Cost.** None.
