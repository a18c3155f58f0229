# Checking recovery, rescue and identity

An independent check of the changes since 0.4.0 to [recoveries](no-recovery-from-a-minority.md), [rescues](rescue.md), [replacing a cluster](replacing-a-cluster.md), [ended secrets](ended-secrets.md),
[seeds](seeds-for-good.md) and [defaults](safe-defaults.md). It acted as an operator would, on real processes and in the simulation. It also read the tests that those changes had altered.

It found one cluster that no command could bring back, and one piece of advice that led to two clusters. It found no lost acknowledged write and no secret that returned. Each run below was made once.

## What it found

### A founder whose newcomers died could never go on (fixed)

A server that was alone enters a newcomer in the metadata, the newcomer dies for good before it is given a copy, and the founder restarts.
`servers recover` said to name the newcomer as lost. With `--lost` it said the same, and so did `rescue`, which runs that recovery on copies. Every sensor was on a sound disk, and out of reach.

Two rules met here. A lone voter takes the operator's word only when every server that it lists has answered, and that check never looked at `--lost`.
Naming a server leads to a forced recovery only if it has held the metadata, which this one had not. The growth test stopped at these very points, but always started the newcomers again.

| Option | Result |
|---|---|
| Let named servers pass, and go on | Not built. The folder may be an old copy, and the named servers the real cluster. That is a recovery from a minority under another name. |
| Let them pass, and ask for most of the servers, as a forced recovery does | Chosen. A founder with too few left is sent to `rescue`, as it already was a moment later in the growth. |

The cost is that a founder whose only newcomer dies in those seconds needs a rescue and new credentials. Three new cases of `GrowthStepTest` failed before the fix.
Afterwards, the founder's copy from each of five points was put back while the real cluster was stopped, alone and beside an empty replacement. All ten recoveries were refused, and no answer was complete.

### `status` advised forcing a cluster that had been rescued (advice mended, the rest open)

After one server of three is rescued, the other two advise `servers recover --lost`, and warned only of an earlier *recovery*. The command works, since two of three are most.
On real processes the old cluster then stated generation 3599126489 and the new one 3599126348, so clients would refuse the *new* cluster. See [the bug's page](bugs/forced-old-cluster-wins.md).

### Keys go off again after 0.4.0 has written them (open)

The metadata was forced during an upgrade, the keys were confirmed, and the servers went back to 0.4.0. One key was made there, and another's quota was changed. After the next upgrade both got a 503, until `keys confirm` was run again.
0.4.0 writes a key without its confirmation, and such a key looks like one from before the recovery. It errs on the safe side and `status` names the keys, so it was left. `KeysOffInUpgradeTest` is its expected failure.
A server of 0.4.0 also serves keys that are off.

### A failure of `RandomDisastersTest` that had vanished (the test's fault)

Seed 2 of `shouldBecomeWholeFromABackupThatHasEveryId` failed on 2dd5b580: no id was added, yet the backup's mark did not cover the loss. It passes since minorities are rescued, but only because that changed its story.
The first guess was that a refused write had taken the mark away. A rerun of that commit with a print at that place showed no such write in that seed.
The metadata had been forced, and `RecoveryFinalizer` then clears the mark on purpose, since the lost servers may have added sensors. The test assumes that the metadata survives, and its faults do not ensure that.
The assertion was left as it is. Another seed can fail the same way, if it forces the metadata in place and also loses a shard and part of the directory.

### Smaller things

- `RandomWritesTest` failed on all six seeds, since one of its sensors still had `reports`, which is now refused. That flag is now off, and nothing else in its workload changed.
- `restore` told the operator to run it again to resume gateways, which also brings back sensors that were removed meanwhile. The message and the manual now say so.
- Restoring a spare's backup into the live cluster revokes for good a key that was revoked only on the spare. That follows from the rule, and the command names the key. The manual now warns of it.
- With old and new servers in `HARBINGER_URL`, commands fail at random with `that is not the operator's token`. The manual now says so.
- This release's `servers recover`, sent to a server of 0.4.0, is refused with that release's words about `new_token`. Nothing changes, but the message does not say to upgrade that server.

## What held

On real processes:

| Tried | Result |
|---|---|
| A first cluster of three by the manual, with its `openssl` line and HTTPS | It worked as written. |
| The rescue's runbook with `--note-only` and a copied folder, into a new cluster of one, with a gateway of 0.4.0 | The rescue took 47 s on a busy machine, and had the three sensors. The gateway stayed paused until it had the new credentials. A key that was revoked after the regular backup stayed out. The two old servers took no write and called no answer complete. |
| Before finalizing, with both releases running: adding a server; `backup` and `restore` through either; retiring a new server and starting it on its folder, and then under 0.4.0 | All worked. |
| A rescue of one folder of each release, from four servers. All four were then started under 0.4.0. | The file had every sensor. The old cluster waited, because of the marks beside the credentials. |
| An upgrade without seeds | It was refused with the option to add, and 0.4.0 still opened the folder. |
| A recovery during the upgrade | It was refused until both survivors ran this release. The lost server then returned under 0.4.0 and set its files aside. Going back, forward and finalizing lost no sensor. |
| Backups from live to spare to live, with and without taking over | By the commands' reports, no ended secret came back. The live cluster refused the backup of a spare that had taken over until its token was replaced, and then ended its own push key. The generation rose at each take-over. |
| A take-over with 9,000 gateways, none of them running | It took 66 s, and named them all as silent. |

In the simulation:

| Tried | Result |
|---|---|
| Two servers, with one dead or emptied, and the other restarted or not | An emptied one heals unasked. A dead one needs a rescue, which had every sensor. |
| Three servers, with two dead or emptied | The recovery was refused, and the rescue had every sensor. |
| Seven servers that lose three of five voters | The same, and the three then served nothing. |
| A retired server that returns after a recovery, on its folder or on a copy from before its drain, or beside only the lost server | It joined empty, and never helped the lost server to go on. |
| A second recovery while some keys are off | All went off again. A second name for a secret that was off was off too, and a revoked secret was refused. |
| The old servers after a rescue, with the rescued folders kept or emptied, with and without marks, on two, three and five servers | No complete answer. The writes that were tried beside emptied folders were refused. |
| Overruling a rescue, and then a power cut and a recovery | The marks were mended, and neither needed an extra step. |
| A rescue at eight points of a growth, from up to five sets of folders | Every set with the founder had every sensor. The others were refused, or said that sensors were missing. |
| A rescue of random folders after a power cut in a recovery: 24 seeds, each cut once after the take-over and once mostly before it | All 48 had every sensor. Five were plain backups, since too few folders were present ones. |
| A take-over with 1,200 gateways, of which 900 run | It resumed those 900 in 4.4 s. |

Not tried: Helm, a real hour of contacts across a take-over, many real gateways that answer, and a rescue of a large folder. The check counted no contacts of its own, so the budget across a take-over rests on `ReturningClusterTest` and the burn.

## The changed tests

| Test | Verdict |
|---|---|
| `RandomWritesTest.anyKey` | **Looser, and now tightened.** It took the promised key from the put's own reply, so a dropped put that answered with the old key would have passed. A put of a new secret now promises the one that was sent. |
| `NameHolderTest` | As strict. A drained server now rejoins on purpose, and `RemovedServerTest` checks that. |
| `OriginsTest`, `ProxyTest`, `OperatorCommandsTest` | Stricter. |
| `ArrivalOrderTest`, `StalledMetadataFollowerTest`, `SilentMetadataLeaderTest`, `TicketsTest`, `PreemptedCommitTest`, `SecondClusterTest`, `NewCluster`, `SuccessiveClustersTest`, `BackupFilesTest`, `SpareClusterTest`, `RestoreMishapsTest`, `ReleasedClusterTest` | As strict in what these changes touched. The edits for arms were not judged. |
| The 29 classes that now call `forceRecoveryOfCopies` | As strict. A comparison that ignores that name shows no other change in 28, and `RecoveryStateTest` was read. They now test what a rescue runs, and no longer the operator's call. |
| `LeftBehindTest`, `ReturningLostServerTest`, `WipedSurvivorTest`, `RivalHistoriesTest`, `MissedFinalizingTest`, `StaleSurvivorTest`, `MetadataOnFullDiskTest` | The same checks, and most add the refusal. Their "earlier release" is today's recovery with a new token, so its folders are only like those of 0.4.0. |
| `RandomRecoveriesTest`, `WrittenOffFilesTest`, `GatekeeperTest`, `TokenReplacedInRecoveryTest`, `RecoverCommandTest`, `RecoveryTokenTest` | As strict for what still exists. |
| `GatewayWriteTest`, and five cases of `SuccessionTest` | Looser, with cause: a recovery pauses no gateway now. Nothing checks any more that a *paused* gateway learns of a recovery, or that one added after 0.4.0's recovery starts paused. |
| `RandomDisastersTest`, `Traffic` | Stricter in that one judge holds both clusters. Looser in three ways: no fault strikes the rescue or its restore, a new cluster may always need `--abandon` for unnamed sensors, and a needless refusal would pass as a rescue. The last is covered by `RecoveryInPlaceTest`. |
| The burn's operator | The same limits. A rescue's restore excuses less than a regular one, and a failed rescue fails the seed. After a plain backup the old servers never start, which is looser, and is the stated limit of such a backup. |
| The burn's `MixedReleases`, whose check now comes 100 ms earlier | As strict. The old moment fell among that episode's tries to finalize, when servers may rightly differ until their next frame. The conditions and the random draws are the same. |
| `lab/promises` | As strict, with one new check. Looser in two stages: `minority` writes nothing until its second restore, and `old-cluster` skips four servers. |
| `import_before_restore_resets_budgets`, `new_server_stops_recovered_cluster`, `empty_server_joins_void_history`, `woken_lost_servers_restart`, `old_cluster_loses_writes` | Stricter. |
| `replaced_token_takes_cluster`, `replaced_token_takes_upgraded_cluster` | Looser, with cause: a minority is refused whatever its token. `TokenReplacedInRecoveryTest` has the case with enough survivors. |
| `old_copy_ignores_readded_seeds`, `going_back_forgets_recovery` | Looser, with cause: their triggers are gone. `RivalHistoriesTest` still has the first one's. |
| `seq_falls_after_second_restore`, `former_place_matches_after_restore` | Slightly looser set-ups, with the same verdicts. `SuccessiveClustersTest` resumes gateways that have addresses. |
| The other scripts that now rescue or take new credentials, and the lab's scripts that allow plain HTTP | As strict. |
