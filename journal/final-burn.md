# The burn before 0.3.0

**The question.** Do 2,000 fresh seeds pass on the code of the release, and what causes each failure?

The records of an earlier run were lost, so none of its seeds is counted here. It found [a push that replaced a newer one](bugs/late-push-replaces-newer.md).

This run takes 200 seeds from each of ten millions: 10, 15, 16, 18, 19, 20, 25, 26, 28 and 29. In each they begin at 880,001, as in 10880001.
**It is not finished.** So far 579 seeds have run on b229bcd2, and 575 passed.

| Seed | Failure | Cause |
|---|---|---|
| 15880013 | Five predicted matches had no evidence within `max_age_s`. | The search came 1 ms after a server's clock stepped back. Not traced further yet. |
| 20880012 | Servers used two cluster versions. | One had a hung disk, and could not save the new version. |
| 18880046, 19880053 | Too few contacts on average | Not traced yet |

Of 311 seeds on five or more servers, 25 needed the operator outside a disaster.
