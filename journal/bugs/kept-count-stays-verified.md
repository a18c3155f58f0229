# The clients kept matches that were only counted verified for too long

**How it showed.** An independent check's lead, which a test confirmed: `demoteExpired` left `verified_match` of a count as it was, however old. So did a late reply or a suspend. The same held for the matches in a first page's totals that the page does not list. Servers kept [their promise](waiting-count-verified.md).

**Cause.** Only rows came with `verified_for_ms`, and the clients went by nothing else.

**Fix.** An answer with such matches has `counted_for_ms`, in all four formats. It counts from the request's arrival, and both clients time it from their send, as they do a row's. JSON whose `fields` leave out `label` gives the time of its first verified row to run out.
The map's timer goes by it too. If an older server gives none, the clients take a second from their send.

**What failed first.** The first fix added no field, and gave those matches a second from the reply, or from the end of `wait_ms`. A reply that was delayed but came within its wait then stayed verified for up to `wait_ms` and a second too long.

**Test.** Five cases of `CountedDeadlineTest` fail if the encoder leaves the field out. `DelayedCountTest`, a case of `VirtualTimeTest.matchesThatAreOnlyCountedRunOutToo` and four tests of `client.test.js` fail with the clients' old rule.
The older tests of that rule had replies without the field, and now have it.

**Checked.** An independent check made 3,411 searches on three real servers, with devices that took up to 3 s; the 1,346 that had matches only counted all had `counted_for_ms`, and none outlasted the devices' own log of readings. With replies held for 2 s, a count of 40 came out as 0 in the JavaScript client and in the Java client's three formats, and as 40 with no delay. The clients of aa481e6 read counts and pages that had the field, in JSON, `packed` and `binary`.

**Cost.** The two binary forms have four more bytes before the check if they have the field. The Java client of aa481e6 skips them; a decoder that expects the check right after the ages must take it from the end.
The time that a request spends on its way to the server is taken from the second that a count has.
