# A history file with several quantities for each sensor is learnt as one, if the column that tells them apart is called _field or key

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/history-mixed-quantities.py` shows it. The cause comes from reading the code.

**Page:** docs/reference/import-formats.md: a column such as `parameter` that differs within a kind needs --where or --ignore-column. "What an import cannot detect" does not list this case.

**Steps:** A CSV as InfluxDB 2 exports it has a gauge's level, 0.4 m, and its battery, 3.6 V, which the gauge sends at other times. The column _field tells them apart. It is imported with --history and no other option.

**Expected:** The import asks for --where, or at least the gauge is not taken to be in flood.

**Got:** Exit code 0, "0 refused", and the gauge is a predicted-match for 2 m or more.

**Cause:** The words of QUANTITY in Qualifiers lack "field" and "key", and a column with any other name is only listed under "Other columns".

**Fix.** `Labels` looks at what a column of words does. The file is refused if, under two of its words, a sensor's rows run side by side, each at a steady pace and with values of its own. For a few likely names, such as `_field` and `key`, less is asked.
Adding those to the list of names was rejected, since a `key` for each row or a farm's `field` would stop good files. Different values alone are no sign either: a band such as "moderate" has them.
Quantities with numbers for names, like values or no steady pace, under an unknown name, are still learnt as one.

**Test.** `HistoryMeaningTest.twoQuantitiesAreToldApartWhateverTheirColumnIsCalled`, and `otherWordsBesideOneQuantityStopNothing` for six innocent columns.
