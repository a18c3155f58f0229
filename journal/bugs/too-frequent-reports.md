# A device that reported too often went unnoticed

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/too_frequent_reports_unnoticed.py`.

**How it showed.** A dock that was told to wait 1,300 s reported every 300 s, and had 34 contacts in 42 minutes.

**Cause.** The gateway judged by the arm's gap of 303 s, and not by the longer one that pays for the tries that nobody hears.

**Fix.** A sensor that saves a single report is also held to that gap. One report may be early, since the one before may have been late. The dock is now stopped and named at its third, after 14 contacts.

**Test.** `ArmReserveTest.aDeviceThatReportsTooOftenIsStoppedAndNamed`.
