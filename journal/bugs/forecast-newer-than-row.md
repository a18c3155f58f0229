# A row showed one reading beside the forecast from the next

**How it showed.** An independent check of three real servers found a `predicted-match` of 0.9989 whose reading was outside the range and under a second old. That happened twice in 8.5 million rows, under constant pushes, on three crowded cores.

**Cause.** A search copies a batch of rows, and then forecasts again the sensors that were written since it began. A reading that came between those two steps was in the forecast, but not in the row.
The label was right for the sensor, but the row contradicted itself, and the check of labels forbids that.

**Fix.** After forecasting again, `Verdicts` copies the batch again, and repeats both until no write falls between them. Like a sequence lock, it waits for a writer that is descheduled in the middle of a write.

**Why tests missed it.** The jcstress test saw this outcome, 37 times in 850,000, and listed it as acceptable. It is now forbidden, and did not occur in 2.7 million.

**Test.** `WritesDuringSearchTest.aReadingThatArrivesJustAfterItsRowWasCopiedShowsBesideItsOwnForecast` fails without the fix.

**Cost.** One more copy of up to 256 rows, only for a batch that was written to during its search. It was not timed.
