# Leads on backups, restores and the operator's tools

| Lead | What was run | Outcome |
|---|---|---|
| A sample from a former place matches after a restore. | Its script, and the simulation | [Fixed](bugs/former-place-matches-after-restore.md) |
| A backup lacks an arm's boot and the places of small moves. | The simulation, and a real file | [Fixed](bugs/backup-lacks-boot-and-small-moves.md) |
| A kind's model is restored in another unit. | Two real servers | [Fixed](bugs/restore-takes-kind-model-in-other-unit.md) |
| A kind's model is judged by its first shard. | The simulation | [Fixed](bugs/kind-model-from-first-shard.md) |
| A server is wiped during `create`. | The simulation | [Fixed](bugs/wiped-during-creation.md) |
| A new key's secret is lost if no reply confirms it. | A proxy that loses the reply and refuses the repeat | [Fixed](bugs/key-secret-lost-with-reply.md) |
| `replace-token` fails though it worked, if its reply never comes. | Only read | Unchanged. The outcome is unknown then. The token is in its file first, and the command has said to keep both. |
| `restore` counted 200,000 of 202,100. | A proxy that loses a batch's reply | Reproduced: the repeat finds the sensors there, and nothing is lost. The command now accounts for the rest (`InterruptedRestoreTest`). |
| `status` is `healthy` between a drain's rounds. | 600 looks at a simulated drain (`TrueStatusTest`) | It held. Every group had all its copies whenever it said so, and the manual waits for `drained`. |
| `status` is `impaired` for an instant in a planned move. | Only read | Unchanged. A group has no leader while the lead passes on, and that is what it says. |
| A server exits if its own name is not yet known. | A real server, with its own hosts file | It exits with 1 and says why. The next start on that folder works once the name is known, so the cost is a restart. |
| `prepare` fails with "Address already in use". | Only read | Each port has since been [held until its server starts](checking-herds-and-overload.md). |
