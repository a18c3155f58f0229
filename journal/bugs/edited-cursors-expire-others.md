# Edited cursors ended another app's listing

**How it showed.** 500 edited cursors with no key gave another app's next page a 410.

**Cause.** A cursor could carry any number of pins, which were then put in a store that forgot the oldest of all apps. Many first pages did the same.

**Fix.** A cursor with more than the eight pins of a real one is refused. The store forgets from the app that has most.

**Test.** `PinsOfOtherAppsTest`; both cases fail without the fix. The script passes.

**Attempts to break it.** An independent check sent 12,000 cursors with extreme values in random fields. Each got a page or a refusal, and the real cursors still worked.

**Cost.** Apps no longer share a copy of the same pins. Requests without a key are one app, and can still push out each other's.
