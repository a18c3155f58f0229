# The JavaScript client mistook a number given as text, and two ids

**How it showed.** An independent check's leads, which tests confirmed. `wait_ms: "100"` failed at once with "no server answered in time". `estimate(".")` and `estimate("..")` asked for other paths.

**Cause.** Text was joined to the deadline, and not added. `fetch` takes a dot or two for a step along the path, however they are encoded.

**Fix.** `wait_ms`, `patienceMs` and `timeoutMs` are made numbers, and a wait that is none gets the server's refusal. The two ids get a 400 that says why. The Java client, and so the command, sends a path as it is written.

**What failed first.** The first attempt passed.

**Test.** The last three tests of `client.test.js` fail without the fix.

**Checked.** An independent check sent 14 odd values of `wait_ms` to a real server, and each got an answer or the server's 400. The two ids got their 400, while `...`, `a/..` and `%2e` were estimated, and the command showed both `.` and `..`. A `timeoutMs` that is no number, `"3s"`, still fails with "no server answered in time".

**Cost.** JavaScript still cannot estimate a sensor with either id. Searches list it.
