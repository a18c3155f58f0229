# A working device was rejected as out of service

**How it showed.** An independent check found it, with a real server and the reference gateway. A dock that answered 7 beside `"maintenance": "not required"`, `"disabled": 2` or `"closed": "Sundays"` was rejected for `gte=5` with probability 0.

**Cause.** Any member that was not a known no counted as a yes. That is the safe side for verifying, but the same judgement made the sure rejection.

**Fix.** Only a plain yes or no puts a device out of service. Anything else under such a key keeps its value from verifying.

**Test.** `MoreRemarksTest.aMemberThatIsNoPlainYesOrNoOnlyRaisesDoubt`; its seven cases fail without the fix.

**Checked.** An independent check reran the ten replies of the report with a real server and the gateway of 2d5ba659, and none was rejected; six that plainly say so were out of service. A working dock is still rejected for one entry of a list, as in `"enabled": [true, true, false]` or `"disabled": [1, 4]`, in five of five such replies.

**Cost.** A device that says `"out_of_service": "vandalised"` is no longer rejected: its value is learnt, and verifies nothing.
