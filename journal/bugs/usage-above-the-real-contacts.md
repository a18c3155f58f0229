# `usage` counted more contacts than the sensors had

**Closed: it is documented, and the check is stricter than the manual.** The record was not kept, so this is a cause that gives the symptom, and no proof.

**How it showed.** On overloaded cores, [the check of P152](../checking-crews-and-leases.md) once saw 9,686 contacts, where the field had at most 9,660. That was 0.2 s before a power cut.

**Cause.** A probe that expires at a stalled gateway is paid for and counted, since it may be the late copy of one that was sent. A starved machine stalls its gateways with no fault in the record.
The check allows for none of those. But it allows the contacts of the next 15 s, which usually hides them, and a power cut leaves no such contacts.

**A wrong guess.** Each leader counts the outcomes that it applies, so we suspected that two leaders count the same one. Through 300 requests to move a leader, and the splits beside them, `usage` had 321 contacts and so had the sensors.

**Tests.** `UsageTest` has both runs. In the first a gateway stalls for 3 s, and `usage` is one above the real contacts.
