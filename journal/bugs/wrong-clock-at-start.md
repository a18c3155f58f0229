# A clock that was wrong from the start was believed

**How it showed.** A server that started four hours behind gave a reading of four hours the age 30 s. After a clock that was ahead, stored samples were ignored until that date.

**Cause.** Other servers were asked only after a leap. And a stored sample had to be newer than the last reading, however that was dated.

**Fix.** `Agreement` asks up to four others at the start and after each step, and goes by the middle time ([now the latest](wrong-peer-denies-suspend.md)) until most agree; of two it takes the later. The server
logs a warning. Servers tell only their own time, so a wrong one cannot keep itself alive. An answer replaces a reading that is dated after its charge.

A lone server, or a majority with one wrong time, cannot tell. The first answer from another server can take 0.2 s.

**Test.** `WrongClockAtStartTest` fails without the fix.

**Checked.** An independent check made 20,000 searches of 20 docks on three simulated servers, amid pauses, restarts and clocks that were wrong at the start, and held each row to the contacts. It found [three leftovers](wrong-clock-leftovers.md).

**Cost.** A few calls at each start, and four every 2 s while clocks differ.
