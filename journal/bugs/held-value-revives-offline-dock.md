# An older value that arrived behind `offline` made a match

**How it showed.** An independent audit published `offline` for a dock, and then a value that was measured 10 s earlier. The dock was a predicted match. The journal had admitted that for backlogs only.

**Cause.** The bridge marked every timed value behind a doubt as following it.

**Fix.** It marks only a value from the last 2 s of the doubt's span, which allows for whole seconds and a slightly slow clock. Marking none would leave a device unchecked for good if it sends `online` and then its value at each wake-up.

**Test.** `IntakeTest.aValueBehindAnOfflineFollowsItUnlessItMayHaveBeenHeldUp`. `MqttBridgeTest` asserted the opposite for a backlog, and now asserts the doubt.

**Cost.** In a backlog, a value that truly followed an `offline` looks just like a held one. That sensor now stays unchecked until its next message.
