# A model from the future overruled a reading

**How it showed.** A model dated an hour ahead gave 0.98 beside a fresh reading of 0, and an hour later passed for 30 s old.

**Cause.** An upload replaces any older reading, and its date was never checked.

**Fix.** The server that takes an upload refuses one that ends over 5 s ahead. Replicas have no common clock, so applying is unchanged. One that is stored already counts as no evidence, so it is read.

**Test.** `FutureModelTest` fails without the fix, and `ModelDateTest` holds the refusal.

**Checked.** An independent check uploaded one through a server whose clock was ahead, [which took it](wrong-clock-leftovers.md).

**Cost.** A history whose last row is 5 to 60 s ahead passes `import`, and is now refused by the server.
