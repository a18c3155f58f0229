# A cursor was accepted with another filter

**How it showed.** A later page without the first one's `where` had 17 rows of 10 in scope.

**Cause.** The cursor's fingerprint left `where` out.

**Fix.** It is included, so the page gets a 400.

**Test.** `CursorWithAnotherFilterTest` fails without the fix.

**Attempts to break it.** An independent check added filters to later pages of a circle and of a whole kind, and each got a 400. A cursor was still accepted by [another cluster](foreign-cursor.md), which is fixed.

**Cost.** A filtered listing that spans the upgrade must start again.
