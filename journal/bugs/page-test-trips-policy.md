# A test of the map page failed on slow machines

**How it showed.** `bin/test` in a fresh clone, on two cores. All 51 JavaScript tests passed, and the page's suite then failed on an error of the Content Security Policy.

**Cause.** The test gave Playwright a string to wait for. That is evaluated again at each poll, and the page's policy forbids it. On a quick machine the first try succeeds, and there is no poll. The page was not at fault.

**Fix.** The test waits for a function that asks the same. No other wait uses a string.

**What failed first.** Nothing.

**Test.** It is a test. On a page with the same policy that reloads after 700 ms, the wait for the string failed, and the wait for the function did not.

**Checked.** An independent check read the change, and found it as strict.

**Cost.** None.
