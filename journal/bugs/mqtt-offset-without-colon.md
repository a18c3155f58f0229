# An unreadable time counted as now

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/inputs/mqtt-offset-without-colon.py`.

**How it showed.** A stored reading whose time ended in +0100 replaced a new one.

**Cause.** With a `value_path`, a time that could not be read was no time.

**Fix.** More offsets are read. Any other time refuses the message, unless the operator declares `measures_on_request`.

**Test.** `MessageReaderTest.aTimeThatCannotBeReadIsNotNow`, `readsEachSpellingOfAnOffset`.
