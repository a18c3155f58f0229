# An import that runs out of heap exits as if it had only refused some rows

**How it showed.** An independent check saw it beside [a dry run that held too many rows](dry-run-holds-devices-in-memory.md). A script that takes 3 for "loaded, but for a few rows" went on after an import that had stopped halfway.

**Cause.** The launcher gives `-XX:+ExitOnOutOfMemoryError`, whose exit code is 3 and cannot be chosen.

**Fix.** For `import` and `push`, the launcher also has the JVM kill itself, which happens first. The code is then 137, as when the kernel ends a process for its memory.

A check of this fix found that a container's first process cannot kill itself, so there the launcher stays as the JVM's parent. `lab/bugs/inputs/full_heap_in_container_exits_3.py` shows that.

**Options.** Catching the error in `main` misses those that a future swallows, which is why the flag is there. `-XX:+CrashOnOutOfMemoryError` leaves a crash report and perhaps a core file in the user's folder. Another code for refused rows would break scripts.

**Cost.** None known.

**Test.** `LauncherTest.aFullHeapIsNotTakenForRefusedRows`, which got 3 without the fix.
