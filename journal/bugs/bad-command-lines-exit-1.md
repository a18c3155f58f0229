# Some bad command lines exited with 1

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/bad_command_lines_exit_1.py`.

**How it showed.** Six commands that lacked an argument, or had two that exclude each other, exited with 1 in place of 2.

**Cause.** They checked their arguments with a `Refusal`, which `Main` takes for a server's.

**Fix.** Such checks throw `BadUsage`, in every command.

**Test.** `ExitCodesTest`.
