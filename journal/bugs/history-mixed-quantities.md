# A history file with several quantities for each sensor is learnt as one, if the column that tells them apart is called _field or key (open)

An independent check found it on real processes, and `lab/bugs/inputs/history-mixed-quantities.py` shows it. The cause comes from reading the code.

**Page:** docs/reference/import-formats.md: a column such as `parameter` that differs within a kind needs --where or --ignore-column. "What an import cannot detect" does not list this case.

**Steps:** A CSV as InfluxDB 2 exports it has a gauge's level, 0.4 m, and its battery, 3.6 V, which the gauge sends at other times. The column _field tells them apart. It is imported with --history and no other option.

**Expected:** The import asks for --where, or at least the gauge is not taken to be in flood.

**Got:** Exit code 0, "0 refused", and the gauge is a predicted-match for 2 m or more.

**Cause:** The words of QUANTITY in Qualifiers lack "field" and "key", and a column with any other name is only listed under "Other columns".

**What was tried.** No fix yet. The script is expected to fail.
