# A bulk write got a 401 after it had saved rows

**How it showed.** An independent check, on a real server, replaced the operator's token during a `POST /v1/sensors` of 30,000 rows. Three of three got a plain 401, and left 2,100 to 2,630 sensors registered. A 4xx is to mean that nothing changed.

**Cause.** The token is judged before each commit, and a batch's refusal became the whole request's.

**Fix.** A bulk write whose token is replaced once it has begun gets a 503, which says that some rows may have been saved. It stops as soon as it did.

**What failed first.** The first attempt passed.

**Test.** `RevocationTest.shouldNotAnswer401ToABulkWriteThatHasSavedRows` fails without the fix.

**Checked.** An independent check replaced the token through another of three real servers during 7 bulk loads of sensors and 5 of models. Nine got the 503, five of them with rows saved, and three got a 200 with every row saved. None got a 401. In the script that showed the bug, 3 of 3 loads got the 503.

**Cost.** None is known. The Java client repeats after a 503, and so reports the 401 of its repeat: as after any repeat, an earlier try may have saved rows.
