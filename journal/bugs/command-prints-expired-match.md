# `harbinger search` printed matches as verified after they had run out

**How it showed.** An independent check found it, with a real server and the reference gateway. With 400,000 docks in scope, the first row said `verified-match` 6.3 to 7.5 s after its reading. And the last line could count 6 verified under a table of 4.

**Cause.** Rows were judged before they were sorted and formatted, which takes seconds, and the totals were those of the first page as it arrived.

**Fix.** A verified row is judged as its line is written, and a listing's totals are those of its rows as shown. What a pipe's reader does afterwards is beyond the command.

**Test.** `AnswerPrinterTest` fails if the rows are judged when the table is built.

**Checked.** An independent check reran the script that showed it, with 400,000 docks. In its five searches the totals agreed with the table. The first row was verified when printed 3.7 s after its reading, and unchecked in the four where that took 5.0 to 7.7 s.

**Cost.** One more write for each verified row.
