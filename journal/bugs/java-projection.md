# The manual's line for names spoilt every row

**How it showed.** `Projection.USUAL.withFields(Field.NAME, Field.ATTRIBUTES)` gave each row latitude and longitude 0, in JSON the wrong label, and in the binary form no name.

**Cause.** `withFields` replaced the fields, and the readers made up values for those absent. The binary form had no place for texts.

**Fix.** `withFields` adds, and the new `only` replaces. An absent place reads as NaN, and the client always asks for the label. When texts are asked for, the binary form is version 2 and has them in each row. Putting them after the summary would have kept version 1, but up to 15 MB would then wait in the answer's tail.

**What failed first.** The first attempt passed.

**Test.** `ProjectedLabelsTest`, and new cases in `AnswerCodecTest` and `VirtualTimeTest`.

**Attempts to break it.** An independent check asked a real cluster for all 1,024 sets of fields in each of the three forms, and compared places, names, attributes and labels. All held. A program compiled against aa481e6 ran its searches and 16 other calls with either release's client. Only the cost below showed.

**Cost.** A reader of version 1 that asks for `format=binary` with `name` or `attributes`, and so never got them, now refuses the answer. A program that used `withFields` to shrink answers gets larger ones until it calls `only`.
