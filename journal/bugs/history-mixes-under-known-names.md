# Two quantities under `key` or `topic` were learnt as one

**How it showed.** An independent check of the connectors found it, with `lab/bugs/connectors/history_mixes_under_known_names.py`. 0.3.0 has it too.

**Cause.** The check needed a steady pace for two states, a repeated word for levels, and a word that starts with a letter.

**Fix.** Under such a name, any cell with a letter is a word. Series of two states need only run side by side, and single rows count if no word has a digit, as a row's own name would.

**Cost.** A few more files need `--ignore-column`, which the message names.

**Test.** The script, and `HistoryMeaningTest.keysTellQuantitiesApartInSingleRowsAndAfterADigit`.
