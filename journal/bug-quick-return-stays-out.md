# A device that is back in service within seconds stays rejected until its next sample

**Open.**

**How it showed.** A tester, on real servers, had docks give stored samples dated t and t + 8 s, and between them an "out of service" dated t + 3 s. All 9 stayed rejected. With t + 15 s they matched.

**Cause.** A sample's date can be early by a radio's journey, which may take 10 s. So one that seems under 10 s later than the last reading [is taken for a repeat of it](bug-older-answer-undoes-out-of-service.md), and undoes no word.
A fresh reading, or any later sample, brings the device back.

**What was tried.** No fix was. Going by the dates alone would let a true repeat make a match of a device that is out of service. A sample with another value is no repeat, and could be let through, but the tester's had the same.

**Test.** `ServiceOrderTest.aSampleSecondsAfterTheWordAndTheReadingBeforeBringsItBack` is expected to fail.
