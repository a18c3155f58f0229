# `push` took the first line of a file in UTF-16

**Found by.** An independent check of the manual.

**How it showed.** Of a file in UTF-16, as some Windows tools write, the first line was saved. The others were refused with a message that did not name the encoding.

**Cause.** The command cuts its input at the byte for a line's end, and the server's parser guesses each line's encoding. Only the first line still began at a whole character.

**Fix.** The command looks at the first four bytes, and refuses such input by name before it sends anything.

**Cost.** None.

**Test.** `PushBatchesTest.aFileInUtf16IsRefusedByNameBeforeAnythingIsSent`.
