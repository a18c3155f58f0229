# What the fixes cost in all

[The results](earlier-timings.md#speed-beside-010) have every run. Each comparison was made once, against aa481e6, and nothing was done to win any of it back.

| Measured | On | Fixes that came later |
|---|---|---|
| Queries a second, writes and memory | 902762ad, with [a fix to the lab](bugs/trial-fails-json-queries.md) | All others of `git log 902762ad..`, among them those to counts of moving sensors and to readings |
| Faults | 4df9e609, which has [the patience with slow servers](bugs/slow-server-spoils-answers.md) | [Handovers beside a silent member](bugs/handover-beside-silent-member.md), readings and restores |
| [Contacts](../docs/results/contacts.md#contacts) | 00dce6fa. Replays repeat exactly, so each seed ran once on each version. | Restores |

Each version ran with its own lab, whose checker is stricter now. That runs on other cores than the servers, whose CPU alone is counted.

No figure includes the fixes after 0816ab54. Each of their files says what it should cost.

**Not traced:**

- Which fixes take the 18%. No profile was made.
- The one query of 720,924 that failed at 12,000 a second, with no fault. The plain client does not retry, and the run kept no cause.
- Why answers after a cut are incomplete for 4.6 to 5.1 s of its 6. 0.1.0 took 1.2 s in two runs of three.
  In the simulation, on three seeds, only the cut-off server answered incomplete after the first 0.9 s, as it must. It did so within 0.3 s in a first cut, and in two seeds took 3.6 s in a second, 20 s later. The scenario's cut comes 20 s after a pause.
  So the client probably learns 3.3 s later that it should go elsewhere. That breaks no promise, and nothing was changed; the trial was not run again.
