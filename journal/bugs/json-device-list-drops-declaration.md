# A JSON device list's `value_map` was ignored in silence

**Found by.** An independent check of the connectors.

**How it showed.** With the map as an object, or beside `url` in a wrapper, taken bays were verified as free.

**Cause.** JSON is flattened into columns such as `value_map.1`, and the list ignored every column that it did not know. Only required columns were looked for in wrappers.

**Fix.** Declarations are found in wrappers too. A row is refused if any other column names a declaration that the row then lacks.

**Test.** `DeviceListTest.whatIsDeclaredBesideAWrappedUrlCounts` and `aDeclarationThatWouldNotBeReadRefusesTheList`.

**Cost.** Such a list no longer loads. A misspelt column, such as `value_mapping`, is still ignored.
