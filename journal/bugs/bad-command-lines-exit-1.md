# Some bad command lines exited with 1

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/recovery/bad_command_lines_exit_1.py`.

**How it showed.** Six commands that lacked an argument, or had two that exclude each other, exited with 1 in place of 2.

**Cause.** They checked their arguments with a `Refusal`, which `Main` takes for a server's.

**Fix.** Such checks throw `BadUsage`, in every command.

A second check found more: a value that could not be parsed, such as an address, a radius or a URL, was refused by a class that knows nothing of command lines.
Commands now read such values inside `BadUsage.unlessUnderstood`. What a server refuses still exits with 1, since that can depend on the cluster's state.

**Tests.** `ExitCodesTest` and `MainTest`.
