# A bulk load counted a line as unchanged though it was not saved

**How it showed.** An independent check, on a real server, sent a line that cannot be saved several times in one body. Only the first copy was named as refused, and the rest were `unchanged`, in 4 of 4 tries.

**Cause.** A row that equalled an earlier one was only counted, whatever became of that.

**Fix.** A repeat is refused if its first copy is.

**What failed first.** The first attempt passed.

**Test.** `RegistryTest.shouldRefuseEachRepeatOfARowThatIsRefused` fails without the fix. In the check's script, every copy is named.

**Checked.** An independent check reran the script on a real server: every copy was refused, for 1, 2 and 5 copies of a sensor and of a model.

**Cost.** None.
