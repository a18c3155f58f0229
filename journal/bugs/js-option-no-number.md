# The JavaScript client blamed the servers for an option that was no number

**How it showed.** An independent check's lead, which a test confirmed: a client with `timeoutMs: "3s"` could be made, and the check saw it fail with "no server answered in time".

**Cause.** The option became NaN, and so did each request's deadline.

**Fix.** The constructor throws a `TypeError` that names `timeoutMs` or `patienceMs`. Numbers as text still work.

**What failed first.** The first attempt passed.

**Test.** "an option that is no number is refused by name", in `client.test.js`, fails without the fix.

**Checked.** An independent check gave nine values to each of the two options, with real servers. `"3s"`, `NaN` and `{}` are a `TypeError`, and `"800"` works. A `timeoutMs` of `null`, `""` or -1 is still taken, and a search with no wait then fails with "no server answered in time", as on aa481e6.

**Cost.** None is known.

**Later.** `null`, `""` and -1 still passed, since `Number` makes numbers of them, and every search then failed at once. They are refused too. The test is "a time that is no length of time is refused at once".
