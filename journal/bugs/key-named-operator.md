# A key named `(operator)` got the operator's room

**Found by** an independent check of limits, by reading.

**How it showed.** Callers are told apart by name, and those without a key have names in brackets. A key could be given one of these names. It gained no rights, but it shared that caller's requests, memory and connections, and could use them up.

**Fix.** Such a key counts under another name, such as `key (operator)`. Refusing the name would have left stored keys as they were, and made a backup that has one fail.

**Test.** `GatekeeperTest.shouldNotTakeAKeyForTheCallerThatItIsNamedAfter`, for all four names. It fails without the fix.
