# Two quantities are learnt as one for bays, single rows and topics with a slash

An independent check of the connectors found it on real processes, and `lab/bugs/connectors/history_still_mixes_quantities.py` shows it.

**Cause.** `Labels` skipped kinds with two states, words that never repeat, and cells that start with no letter.

**Fix.** A `_field` that differs within a sensor is always refused, and a word may start with a slash.
For two states, another likely name counts if both series are steady and one has both states, so a timer's states still pass. Single rows under `key` pass too, since it may name the row.

**Test.** `HistoryMeaningTest.theLastRowsOfTwoFieldsAndTopicsWithASlashAreTwoQuantities`.
