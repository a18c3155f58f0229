# `status` advised repeating a restore that had finished

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/recovery/status_revives_finished_restore.py`.

**How it showed.** After a power cut just after a restore, `status` said "A restore has not finished".

**Cause.** A server saves its copy of the metadata half a second after a change, and `status` trusted that copy.

**Fix.** It speaks of a restore only while the metadata has a leader. No restore can be run before that anyway.

**Test.** `TrueStatusTest`.
