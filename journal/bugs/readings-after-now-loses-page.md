# `readings --after now` lost its first page if that could not be handed on

**Found by** an independent check of the clients, on real processes. With `--each-page` and a failing command, the next run took a new "now", and stated no gap.

**Cause.** The command counted on the first page of `now` being empty. The server found "now" and then read a page after it, which on a busy feed had lines. The cursor is saved only after a page.

**Fix.** With no wait, `now` gives only its cursor. That mends both clients and plain HTTP too, whose first requests have no wait.

**Test.** `FeedCursorTest.nowWithNoWaitGivesOnlyItsCursorHoweverBusyTheFeedIs`. **Cost.** None.
