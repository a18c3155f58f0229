# Bugs

Each file here tells how one bug showed, what caused it, and how it was fixed or what was tried. A file describes the code at the time when it was written, and may use [old names](../README.md#old-names).
[The known issues](../../docs/known-issues.md) say what each open bug means for a user. They also list some that are told in [a decision's page](../README.md), and have no file here.

[Open](#open) · [Fixed](#fixed) · [Closed in another way](#closed-in-another-way)

## Open

Many of these are partly fixed, and the end of each file says what is left. They are in the order of the known issues, the worst first.

**Data can be lost**

- [Release 0.4.0 can recover one server of a finalized cluster alone (open)](old-release-recovers-alone.md)
- [A held write without a ticket undoes a later one (open)](held-write-without-ticket.md)
- [A founder's old disk starts a second cluster (narrowed)](founders-old-disk.md)
- [Two clusters from before there were ids can take each other's folders (open)](clusters-without-ids.md)
- [A file that kept filling the disk made a server delete nearly all of its feed](runaway-file-erases-feed.md)
- [A clock that was ahead erased the whole feed](wrong-clock-erases-feed.md)

**An answer can be wrong**

- [A cache that gave no sign verified an old value](hidden-cache-verifies.md)
- [With `--date-by-arrival`, a retained message that another broker sends again is dated as new](replayed-retained-message.md)
- [A restarted bridge forgets its devices' frame counts](restarted-bridge-forgets-frame-counts.md)
- [Scooters counted as bikes](gbfs-scooters-count-as-bikes.md)
- [A restored cluster never looked for a storm](restored-sensors-never-patrolled.md)
- [With `reject_below=0`, a stuck gauge makes its tile look safe](stuck-gauge-makes-tile-sure.md)
- [An error that all servers shared put pushes out of order, and made ages too young](errors-that-no-server-sees.md)
- [Ages were too young after a clock was wrong](ages-after-wrong-clocks.md)
- [Two clusters that restore one backup in turn rest `seq` and `version` on the clock (open)](numbers-rest-on-clock.md)
- [Probabilities are off in a storm's first minute](storm-first-minute.md)
- [A storm over bays ended wrongly](storm-over-bays-ends-wrongly.md)
- [Stated chances were off for cold stores and falling rivers](biased-chances.md)
- [While rivers rise, unsure chances are too low](rising-rivers-lag.md)
- [A restart or a split forgot the calibration](restart-forgets-calibration.md)
- [Healthy servers give one sensor different probabilities](servers-disagree-by-old-curves.md)
- [Some places were never patrolled](places-without-patrols.md)
- [A storm in a village beside a calm town is missed](storm-in-village-is-missed.md)
- [A gauge whose first reading is a flood is forecast to rise again](new-gauge-rises-twice.md)
- [A few sensors that push often make new ones too sure](frequent-pushers-make-new-sensors-sure.md)
- [A small town can miss its aim](small-town-misses-aim.md)

**A secret that has ended can still work**

- [A server that is cut off takes a revoked key](cut-off-server-takes-revoked-key.md)
- [Under Helm, a server key that has leaked cannot be replaced](helm-cannot-replace-server-key.md)

**A sensor can be contacted too often**

- [A backup lacked the read caps of removed sensors](backup-lacks-removed-caps.md)
- [A gateway on a new machine under its old id gives two budgets](replaced-gateway-gives-two-budgets.md)
- [A second `create` with the same credentials allowed 33 contacts (narrowed)](create-twice.md)
- [A new leader read a sensor again within five seconds](new-leader-reads-again.md)

**The cluster waits for the operator**

- [A power cut beside a dead or wiped server needs the operator (open for a dead one)](power-cut-needs-operator.md)
- [A power cut beside a drained server and a dead one needs the operator (open)](power-cut-beside-drained-server.md)
- [Three failures among five voters within seconds need the operator (open)](three-failures-of-five.md)
- [One server dead, and another restarted](dead-then-restart.md)
- [An empty server waits if none of its seeds has data (open)](empty-server-waits-for-seeds.md)
- [Two sound servers of three stopped after a long pause](long-pause-beside-dead-server.md)
- [A take-over stops after a large import behind another gateway](take-over-fails-after-large-import.md)
- [A recovery that is run again can lose the backup's mark](rerun-recovery-loses-backups-mark.md)
- [Whoever has met only a rival history goes with it (open)](after-a-rival.md)

**Requests fail, or are slow**

- [A flood of connections got others' new connections closed unread](flood-evicts-newcomers.md)
- [Silent connections kept servers apart](strangers-fill-the-cluster-port.md)
- [Pages and metrics crowded out apps with keys](pages-crowd-out-keys.md)
- [A long backlog that is sent again, or one sent after a removal, gets second lines](forgotten-repeats-get-late-lines.md)
- [A lone server with a full disk does not give the feed's last lines](full-disk-stops-feed.md)
- [After a restart on starved cores, keys were refused and writes waited 40 s](cold-start-on-starved-cores.md)
- [Removed ids filled the heap](removed-sensors-heap.md)
- [A healthy cluster gave incomplete answers while many sensors moved](count-incomplete-beside-moves.md)
- [A watch said that it was incomplete while shards merged](watch-incomplete-beside-merges.md)
- [With no fault, a client that reads a listing steadily has its connection reset, a fifth of a second into the reply](steady-reader-is-reset.md)
- [A client that read a large `top` steadily at 300 kB/s was reset every time](steady-reader-of-top-is-reset.md)

**Recovery is slower than it should be**

- [Queued splits kept shards short of a copy](queued-splits-keep-copies-short.md)

**Sensors are read late, or stay unchecked**

- [Ledgers earned nothing while their shard had no leader](ledgers-stand-still.md)
- [A device behind nginx that refuses our query with a 500 gives no reading](query-refused-without-4xx.md)
- [Adding a gateway again spends every sensor's budget (open)](readded-gateway-spends-all-budgets.md)
- [A corrected glitch stayed in its district's forecast](corrected-glitch-stays-in-district.md)
- [An edit or a restart forgot that a sleeper was in demand](sleeper-forgotten-after-edit-or-restart.md)
- [A restart forgets a sleeper whose reading was pushed](pushed-sleeper-forgotten-after-restart.md)

**The lab**

- [The burn can judge an age before it has seen a lone server's wrong clock](clock-check-looks-too-late.md)

## Fixed

[Replication, disks and placement](#replication-disks-and-placement) · [Forced recovery, and old copies of a cluster](#forced-recovery-and-old-copies-of-a-cluster) · [Backups and restores](#backups-and-restores) · [Writes](#writes) · [Upgrades](#upgrades) · [Pushes, and the order of readings](#pushes-and-the-order-of-readings) · [Clocks](#clocks) · [Searches and watches](#searches-and-watches) · [Budgets and reads](#budgets-and-reads) · [Forecasts](#forecasts) · [Keys, tokens and certificates](#keys-tokens-and-certificates) · [Overload and memory](#overload-and-memory) · [Devices' replies](#devices-replies) · [MQTT and bike-share feeds](#mqtt-and-bike-share-feeds) · [Import and export](#import-and-export) · [Clients, commands, proxies and the map page](#clients-commands-proxies-and-the-map-page) · [Tests and the lab](#tests-and-the-lab)

### Replication, disks and placement

- [A blank replica claimed that the map had lost its data](blank-learner-claims-loss.md)
- [A shard's change number wrapped](change-count-wraps.md)
- [One flipped bit in `.cluster` kept a server from starting](damaged-cluster-mark.md)
- [Damage to a log's last block passed for a torn write](damaged-last-block-loses-write.md)
- [A server deleted others' files in its folder](data-folder-files.md)
- [A drain gave one zone half of every group for a moment](drain-gives-one-zone-half.md)
- [A server whose disk failed kept its seats](failed-disk-never-dropped.md)
- [When all disks filled together, every server failed `/readyz`](filling-disks-fail-every-readyz.md)
- [With three copies, a full disk with the longest log blocks the election](full-disk-among-three.md)
- [One full disk left a shard without a leader after a power cut](full-disk-blocks-restart.md)
- [A new group that never got a leader stopped a split for good](half-founded-group.md)
- [A handover beside a silent member stalled reads](handover-beside-silent-member.md)
- [The cluster was healthy and ready while one zone could stop it](healthy-and-ready-overstate.md)
- [The cluster was healthy between the moves of a drain](healthy-between-moves-of-a-drain.md)
- [`status` said `healthy` just after a dead server returned](healthy-while-copies-are-missing.md)
- [Two bad disks and a silent newcomer lose a write](hidden-witnesses-lose-write.md)
- [A server whose disk hung answered no write, and stayed ready](hung-disk-swallows-writes.md)
- [A leader whose disk hung kept the lead](hung-disk.md)
- [An inherited state could differ from the log](inherited-state-outlives-snapshot.md)
- [A kept volume stopped a pod from joining again](kept-volume-stays-out.md)
- [A leader that could write no snapshot left its group at two copies](leader-without-snapshots.md)
- [One broken link to the map's leader stopped a repair](link-to-map-leader.md)
- [A lone server could restart and never elect itself](lone-server-never-elects.md)
- [A learner outlived its lone voter's entry](lone-voter-and-learner.md)
- [A server with a damaged list of peers could not reach most others](lost-addresses.md)
- [The map's leader could be overrun at 1,000 servers](map-leader-overrun.md)
- [A server that had moved never found its cluster again](moved-server-is-never-found.md)
- [In a cluster of ten or more, a moved server did not take its name back](moved-server-waits.md)
- [Two servers that moved while the map was down did not find each other](moved-servers-without-map.md)
- [Two processes had one name](namesake.md)
- [Copying an old group held up its loop](old-group-copy-stall.md)
- [A voter that is slower than its group's writes delays a change of members](outrun-voter.md)
- [A promotion behind a backlog stranded a group](promotion-backlog-strands-group.md)
- [Edits that waited for a split held up that split](refused-edits-hold-up-a-split.md)
- [A removed server passed `/readyz`](removed-server-ready.md)
- [Two absent servers that held nothing kept the map down](restart-waits-for-empty-servers.md)
- [A silent name server for the gateways stopped the cluster for minutes](silent-name-server.md)
- [When a server died while another's disk was slow, groups went without a leader for half a minute or more](slow-disk-beside-dead-server.md)
- [A slow disk kept another server's drain from ending](slow-disk-blocks-drain.md)
- [A slow disk kept a busy shard from replacing a dead copy](slow-disk-blocks-repairs.md)
- [One split took every leader away on a slow link](slow-link-split.md)
- [A small server that joined was filled far past its limit](small-server-overfilled.md)
- [A split put saved sensors on one server](split-onto-one-server.md)
- [A split that could never finish](split-too-large.md)
- [A wave of small splits overshot the limit on a server's replicas](splits-outrun-crowding.md)
- [A stale seed lost a server, and a replacement could not join](stale-seed.md)
- [`status` blamed the disk of a server that was short of CPU](status-blames-disk-for-cpu.md)
- [`status` counted a merge's sensors twice](status-counts-a-merge-twice.md)
- [A move to a full disk was never planned again](stuck-move.md)
- [One stuck shard kept the sensors of sound shards frozen](stuck-shard-freezes-others.md)
- [A second bad disk makes a survey's earlier answers untrue](survey-out-of-date.md)
- [Two drains at once were both accepted, and neither ended](two-drains-never-end.md)
- [A split's child saved another header until it was built](unbuilt-child-snapshot.md)
- [A split's child that could not be placed kept its parent sealed](unplaced-child-keeps-parent-sealed.md)
- [One lost disk stopped a new shard](unsaved-founder-strands-shard.md)
- [A start deleted a snapshot on the word of an unsynced checkpoint](unsynced-checkpoint-deletes-snapshot.md)
- [Two seeds that never joined kept the cluster down after every restart](unused-seeds-strand-the-map.md)
- [A voter that could not store the snapshot it needed kept its seat](voter-without-snapshots.md)
- [Two wiped servers had only each other as seeds](wiped-pair-of-seeds.md)
- [A move left a group at the mercy of one zone](zones-during-moves.md)

### Forced recovery, and old copies of a cluster

- [A recovery on the old servers wiped the real cluster](advised-recovery-wipes-real-cluster.md)
- [`--create` founded a second cluster](create-left-on.md)
- [A cursor outlived a recovery](cursor-after-recovery.md)
- [A recovery could not finish on a server that was being drained](draining-survivor.md)
- [A folder of an earlier cluster was let in](earlier-cluster-folder.md)
- [An empty server followed a void recovery](empty-server-joins-void-history.md)
- [An empty replica counted as a survivor](empty-survivor.md)
- [After a recovery, registrations were acknowledged and dropped](fenced-after-recovery.md)
- [Going back to 0.3.0 made a cluster forget its recovery](going-back-forgets-recovery.md)
- [Listings and look-ups hid that sensors were missing](listing-hides-missing-sensors.md)
- [A lost shard held up pushes everywhere](loss-blocks-pushes.md)
- [`sensors silent` and `sensors stuck` failed while sensors were missing](loss-refuses-lists.md)
- [A replaced shard never got its kind's model](lost-kind-model.md)
- [Lost servers came back on their folders](lost-server-returns.md)
- [Lost servers stopped a cluster that had been recovered with credentials](lost-servers-stop-advised-recovery.md)
- [A new server stopped a cluster that had been recovered with credentials](new-server-stops-recovered-cluster.md)
- [The old cluster answered, and lost writes](old-cluster-loses-writes.md)
- [A survivor's old copy ignored seeds that were added again](old-copy-ignores-readded-seeds.md)
- [An old copy that was unpacked over its folder halted the server](old-copy-over-folder-halts.md)
- [A lone server on an old copy of its folder gave the feed's readers no gap](old-folder-gives-no-gap.md)
- [A founder's old copy trusted an empty seed](old-founder-trusts-empty-seed.md)
- [A founder's old copy without the cached metadata won](old-founder-without-map-cache.md)
- [An old "out of service" won after a recovery](old-out-of-service-wins-after-recovery.md)
- [An old tombstone was trusted after a recovery](old-tombstone.md)
- [Lost servers that were only paused went on as the old cluster](paused-lost-servers-go-on.md)
- [Recent copies of the map's folders passed the restart gate](recent-copies-pass-the-gate.md)
- [A half that was split off during a recovery was skipped](reconcile-during-split.md)
- [`servers recover` hid what it had done](recover-hides-its-work.md)
- [A recovery that lost a move lost the whole sensor](recovered-move.md)
- [A recovery's survivor kept a seat beyond its log](recovered-seat.md)
- [A recovery from a server that had missed finalizing left two histories](recovery-after-missed-finalize.md)
- [A recovery deleted the other sound copy](recovery-deletes-sound-copy.md)
- [A recovery dropped the push that ended an outage](recovery-drops-push-after-out-of-service.md)
- [A survivor that had missed part of a split corrupted the map](recovery-during-splits.md)
- [A recovery left everything on one disk, beside an idle server](recovery-keeps-one-copy.md)
- [A forced recovery from a replica that missed a merge lost the donor's sensors](recovery-misses-a-merge.md)
- [After a recovery, `resume` gave a kind's old lines again](recovery-rewinds-feed-reader.md)
- [A recovery waited for a split that would never begin](recovery-waits-for-planned-split.md)
- [A recovery named removed sensors as missing](removed-sensor-stays-missing.md)
- [While sensors were missing, the retry of a saved removal got a 409](repeated-removal-refused-during-loss.md)
- [A request on a server that was being written off saw an empty map](request-during-write-off.md)
- [A recovered map gave out a group's id again](reused-group-id.md)
- [A second recovery forgot which sensors were missing](second-recovery-forgets-loss.md)
- [A second `servers recover` after a power cut forced a recovery](second-word-forces-recovery.md)
- [A founder's old copy gained a server, and never gave way](stale-founder-gains-server.md)
- [A recovery from a stale server took over a cluster that had moved to new servers](stale-survivor-takes-moved-cluster.md)
- [A clock that was behind made a long stop look short](stop-looks-short.md)
- [A recovery could not reach the survivor that it had chosen](survivor-not-found.md)
- [A group that was recovered from a server that the map did not name could not be found](survivor-outside-the-map.md)
- [A listing during a forced recovery had sensors twice](twice-during-recovery.md)
- [Two clusters spent one sensor's budget](two-clusters-exceed-budget.md)
- [A server that was wiped during `create` blocked every later try](wiped-during-creation.md)
- [A wiped founder joined an earlier cluster](wiped-founder-joins-earlier-cluster.md)
- [A wiped server joined an earlier cluster](wiped-joins-earlier-cluster.md)
- [Lost servers return beside a survivor with a new disk](wiped-survivor.md)
- [Lost servers went on if they were restarted soon after waking](woken-lost-servers-restart.md)
- [A write during a recovery took a lost sensor for an unknown one](write-during-recovery-passes-missing.md)
- [A late write hid that a shard had been lost whole](write-into-replaced-shard.md)
- [Groups served before a recovery had reconciled them](writes-during-recovery.md)
- [What a lost server set aside could not be read unless it had held the map](written-off-files-unreadable.md)

### Backups and restores

- [A restore that is killed and abandoned can leave an empty built-in kind deleted](abandoned-restore-loses-empty-kind.md)
- [A backup or a rescue ended at the first refusal for overload](backup-ends-at-overload.md)
- [Faults in how backups and exports were written](backup-file-faults.md)
- [A backup does not hold where a sensor was before](backup-forgets-former-places.md)
- [A backup lost a push that was waiting](backup-loses-waiting-push.md)
- [`keys restore --all` turned on a key that was off](backup-turns-key-on.md)
- [A restore makes a closed dock match, in a cluster that is not finalized yet](closed-dock-matches-after-restore-before-finalize.md)
- [An earlier push won after a restore](earlier-push-wins-after-restore.md)
- [A gateway that had only pushed ran beside the old cluster once it got an address](first-address-not-paused.md)
- [Forced metadata vouched for a backup that lacked a sensor](forced-metadata-vouches-for-backup.md)
- [An old cluster that is forced outranks its replacement](forced-old-cluster-wins.md)
- [After a restore, a sample from a former place matched, if the id was registered in the new cluster first](former-place-matches-after-restore.md)
- [Once most disks were full, no backup could be taken](full-disks-block-backup.md)
- [An import into a new cluster before its restore took the place of the backup's fields](import-before-restore-wins.md)
- [An import before the restore erased the budgets, devices and marks of missing sensors](import-erases-missing-sensors.md)
- [An interrupted restore left a gateway paused](interrupted-restore-leaves-gateway-paused.md)
- [Backups and restores judged a kind's learning by its first shard alone](kind-model-from-first-shard.md)
- [An import beside a restore kept the backup's fields out](later-import-keeps-out-restore.md)
- [A listing that began during a restore ended complete](listing-across-restore.md)
- [A lost reply let a spare cluster read another's sensors](lost-reply-resumes-gateway.md)
- [A sensor that moved as a restore spent the budgets kept its own](mover-escapes-restore.md)
- [A fault inside a backup stopped its restore half-way](null-in-backup.md)
- [After the restore of an older backup, a closed station dropped a later push](old-backup-drops-push.md)
- [After a restore of an old backup and a removal, an older push counted](old-backup-reading-passes-for-history.md)
- [Old pushes won if sensors were imported before the restore](old-pushes-win-after-import-and-restore.md)
- [An older command's backup left things out](older-command-backup.md)
- [One restore ended another](overlapping-restores.md)
- [A restore resumed a gateway that the operator had paused](own-backup-resumes-paused.md)
- [A cluster's own backup paused a sensor that had been registered again](own-restore-pauses-sensor-registered-again.md)
- [Backup and export succeeded while sensors were known to be missing](partial-backup.md)
- [A restore ended as whole after a recovery had lost its sensors](recovery-during-restore.md)
- [A restore dropped sensors whose kind was replaced meanwhile](refused-row-counts-as-placed.md)
- [Another backup's restore ended one that a sensor had stopped](refused-row-ends-restore.md)
- [If the disks filled while sensors were being registered, no backup could be taken](refused-write-blocks-backup-of-full-disks.md)
- [One wrong bit in a cache made a rescue save nothing](rescue-needs-cache.md)
- [A restore onto imported sensors trusted their models too far](restore-after-import-trusts-model.md)
- [A restore failed beside one cut link](restore-beside-cut-link.md)
- [A restore gave a sensor its low limit back, without the debt](restore-breaks-low-limits.md)
- [A restore changed the unit of a kind that was in use](restore-changes-live-unit.md)
- [A restore dropped the push that ended an outage](restore-drops-push-after-out-of-service.md)
- [A restore dropped the readings of a built-in kind whose range had been widened](restore-drops-readings-of-widened-kind.md)
- [A restore renumbered a sealed range](restore-during-split.md)
- [A restore forgot the shares that a device had spent](restore-forgets-held-shares.md)
- [A restore forgot the span of an imported sensor's last push](restore-forgets-span.md)
- [A cluster restored in a storm rejected true matches](restore-forgets-the-storm.md)
- [Restoring a cluster's own backup erased readings, for a move that it knew of](restore-invents-a-move.md)
- [A restore put readings of one unit into a kind with another](restore-keeps-other-unit.md)
- [During a restore, a count stated a chance of 0, and a tile lacked sensors afterwards](restore-marked-too-late.md)
- [The restore after a recovery replaced what surviving sensors had learnt](restore-replaces-learnt-models.md)
- [A restore into a new cluster set every version back to 1](restore-resets-versions.md)
- [A second restore resumed a gateway that the operator had paused](restore-resumes-paused-gateway.md)
- [`restore` did not say that it left out a kind's model](restore-silent-on-kind-model.md)
- [A kind with another family stopped a restore](restore-stops-at-changed-kind.md)
- [A restore uploaded a kind's model that was learnt in another unit](restore-takes-kind-model-in-other-unit.md)
- [A restore took five reads an hour from every HTTP device](restore-takes-reads-of-http-device.md)
- [Restoring a removed sensor undid its last push](restore-undoes-last-word.md)
- [A restore failed beside a dead server, and left every answer incomplete](restore-waits-for-dead-server.md)
- [A restore gave no model to some sensors that had learnt nothing](restore-withholds-models.md)
- [Numbers fell when a backup was restored twice](restored-numbers.md)
- [A restored id took a push from its later life](restored-sensor-takes-other-kinds-push.md)
- [Resuming a gateway stopped the feed's readers at a gap](resumed-gateway-gives-feed-gap.md)
- [A backup that was tried on a spare server disturbed the real cluster](second-cluster.md)
- [`seq` fell after a second restore, with true clocks](seq-falls-after-second-restore.md)
- [A spare could not be created anew](spare-cannot-be-created-anew.md)
- [A spare with sensors of its own read the live cluster's](spare-reads-after-second-restore.md)
- [A spare took over with the sensors of an earlier backup](spare-takes-over-with-stale-sensors.md)
- [A gateway that was paused before a restore let a spare read too soon](standby-gateway-paused-beforehand.md)
- [A spare that took over read before its budgets counted as spent](standby-reads-too-soon.md)
- [A spare read too soon when its sensors were given to another gateway](standby-sensors-given-to-new-gateway.md)
- [`status` advised repeating a restore that had finished](status-revives-finished-restore.md)
- [A restore gave up at an overload, and did not say what it left](stopped-restore-says-too-little.md)
- [`restore --old-cluster-stopped` failed at every run in a large cluster](takeover-never-ends-in-large-cluster.md)
- [Versions fell when a spare that had tested a backup took over](tested-spare-lowers-versions.md)
- [A sensor that changed its gateway beside a replaced cluster had two budgets](two-budgets-after-change-of-gateway.md)
- [A second run that could not read its file ended an interrupted restore](unreadable-file-ends-restore.md)
- [A restored sensor's "out of service" was undone by an older sample](word-loses-date-in-transit.md)
- [A write during a recovery kept a full backup from making the cluster whole](write-during-recovery-voids-backup.md)
- [A write to a missing sensor dropped its newer fields](write-to-missing-sensor-drops-fields.md)

### Writes

- [A write whose client had hung up undid a later one](abandoned-write.md)
- [A deleted kind's replicas were rebuilt without end](deleted-kind-keeps-replicas.md)
- [A deleted kind left half a split behind](deleted-kind-leaves-split.md)
- [A dead gateway with no sensors kept the cluster degraded](emptied-gateway-stays-silent.md)
- [A deleted kind's empty half was not retired](empty-half-is-not-retired.md)
- [A gateway was removed as its first sensor was registered](gateway-removal-race.md)
- [A change to a kind stopped a split, and failed itself](kind-change-stalls-split.md)
- [Deleting a kind could halt a server](kind-deleted-halts.md)
- [Two uploads of a kind's model left its shards with different ones](kind-model-versions.md)
- [A paused server missed that a kind had been deleted and added again](kind-put-again.md)
- [A late write landed in the next kind of its name](late-place-in-next-kind.md)
- [A write that a proxy had left on a paused server undid later ones](late-write-behind-proxy.md)
- [A pipelined write undid a later one](pipelined-write-undoes-later.md)
- [One client's pipelined writes refused each other](pipelined-writes-refuse-each-other.md)
- [A refused model left its ticket](refused-upload-overtakes-write.md)
- [A refused write changed its sensor's ETag](refused-write-changes-etag.md)
- [A repeated write lost to the same write again](repeat-loses-to-the-same-write.md)
- [A bulk load counted a line as unchanged though it was not saved](repeated-line-called-unchanged.md)
- [A run of simultaneous writes undid a much later one](simultaneous-writes-chain.md)
- [After a stall, a write that changed nothing was undone](unstamped-no-change-write.md)

### Upgrades

- [A server with a bad disk is cut off once an upgrade is finalized](bad-disk-misses-version.md)
- [One damaged bit turned a lone server's cluster version to 0](damaged-server-file-lowers-version.md)
- [A finalization that had failed took effect at the next restart](failed-finalize-takes-effect.md)
- [After an upgrade, a renamed sensor dropped its pushes and history](finalize-drops-readings.md)
- [A reading that the first release had taken gave way to an older one](impossible-reading-differs.md)
- [A sample from before a move under 0.1.0 still counted](move-under-old-release-keeps-samples.md)
- [Servers that were removed before the upgrade came back, and sensors were lost](removed-under-0.1.0-returns.md)
- [After an upgrade from 0.1.0 (47b4fe5), healthy servers give one sensor probabilities that are about 0.1 apart](upgrade-leaves-replicas-apart.md)

### Pushes, and the order of readings

- [A server was `drained`, and a cluster `healthy`, before the feed's files had been copied](drain-outruns-the-feed.md)
- [A push replaced a reading that was measured after it](earlier-push-replaces-read.md)
- [A fault that may have been the last word was passed over](fault-in-whole-seconds-dropped.md)
- [A server that was cut off denied a new kind, or gave its lines late](feed-trusts-stale-kinds.md)
- [A flawed line lost its span](flawed-push-loses-its-span.md)
- [A later history did not reopen a station](history-cannot-reopen-station.md)
- [A history from before a move was evidence at the new place](history-follows-move.md)
- [Two ids with one hash code shared their unapplied values](ids-with-one-hash-code.md)
- [A new fault code lost the push that ended an outage](kind-change-loses-next-push.md)
- [A push that was held up replaced a newer one](late-push-replaces-newer.md)
- [A long request of pushes overtook itself when its sensor moved](long-request-overtakes-itself.md)
- [A lowered capacity made replicas differ](lowered-capacity.md)
- [An "out of service" with no date, or whose date an edit had wiped, was undone by an older sample](marking-undates-out-of-service.md)
- [A merge of small shards dropped a fifth of a feed that was within its limits](merge-drops-kept-feed.md)
- [A neighbours' fault code let an old push win](old-push-wins-after-fault-code.md)
- [A stored answer overruled a newer one on whether a device is in service](older-answer-undoes-out-of-service.md)
- [An "out of service" on its way undid a later push](older-out-of-service-undoes-push.md)
- [An older push came back after a removal](older-push-returns-after-reregistering.md)
- [An older stored sample replaced an uploaded history's last reading](older-sample-replaces-upload.md)
- [An "out of service" from before an uploaded history still rejected its sensor](older-word-rejects-history.md)
- [One sensor's readings could not pass a proxy's size limit](one-sensors-readings-too-large.md)
- [A restart lost the date of an "out of service"](out-of-service-date-lost.md)
- [A stored "out of service" followed a move](out-of-service-follows-move.md)
- ["Out of service" never aged](out-of-service-never-expires.md)
- [A sensor that fell silent while out of service stayed rejected](out-of-service-then-silent.md)
- [An acknowledged push that came behind a later one had no line](overtaken-push-has-no-line.md)
- [A push failed on a thin link](push-fails-on-thin-link.md)
- [A push to a group without a majority was held for 30 s](push-held-by-stuck-group.md)
- [A push for a sensor that is moving to a stuck shard waits 30 s](push-held-by-stuck-move.md)
- [A push undid a later "out of service"](push-undoes-later-out-of-service.md)
- [A pushed NaN left the old value sure](pushed-nan-leaves-value-sure.md)
- [A device that was back in service within seconds stayed rejected until its next sample](quick-return-stays-out.md)
- [A removed history made its correction count for nothing](removed-history-blocks-correction.md)
- [Repeating a push in whole seconds left its sensor unchecked](repeat-in-same-second-blinds-sensor.md)
- [A repeated push undid its correction](repeat-undoes-correction.md)
- [A repeated push had a second line that passed for a new reading](repeated-push-gets-second-line.md)
- [Two kinds of repeat, and a refused value, had lines that passed for news](repeats-and-refusals-pass-for-news.md)
- [A push that was tried again could lack a refusal](retried-push-lacks-a-refusal.md)
- [A stored sample disputed the push of which it was a rounded copy](rounded-copy-blinds-sensor.md)
- [Evidence followed a sensor for 18 m](sample-survives-steps-out-and-back.md)
- [A second value for one time was called a repeat](second-value-not-refused.md)
- [A backlog of pushes on an ordinary disk lost over 100,000 lines of the feed](slow-disk-loses-feed-files.md)
- [A small disk hid kept readings from a new reader, and later stopped every new reader](small-disk-misleads-new-readers.md)
- [With `limit=2`, a waiting reader got a flood 21 s late](small-limit-delays-news.md)
- [Two small values that differed passed for one sample](small-values-pass-for-copies.md)
- [An impossible reading took a waiting push with it](smaller-dock-loses-waiting-push.md)
- [A source counted as unheard up to 5 s early](source-unheard-too-soon.md)
- [A push with `taken_until` could end a doubt too soon](span-ends-doubt-too-soon.md)
- [A server that stopped with the last copies of the feed was called `drained`](stopped-holder-called-drained.md)
- [An old "out of service" was dated as new](stored-out-of-service.md)
- [A sensor with a stored sample counted as silent](stored-sample-called-silent.md)
- [A stored sample followed its sensor to a new place](stored-sample-follows-move.md)
- [One stored sample gave a line at each read](stored-sample-repeats-in-feed.md)
- [Two slow listings were both refused](two-slow-listings-both-refused.md)
- [A dock was verified after it had pushed that it is empty](verified-against-later-push.md)
- [A waiting push could be dropped with no line](waiting-push-ruled-out.md)
- [A push in whole seconds was dropped behind a finer one from that second](whole-second-push-dropped.md)

### Clocks

- [A step of the clock put pushes out of order](clock-step-disorders-pushes.md)
- [A leader that was 1.5 s ahead dropped a later push](fast-leader-drops-push.md)
- [A server with a true clock dated a move by its peer's fast one](fast-peer-drops-push-after-move.md)
- [`forecast_for` can come from a wrong clock](forecast-for-from-a-wrong-clock.md)
- [A model from the future passed for new when its date came](future-model-comes-due.md)
- [A model from the future overruled a reading](future-model.md)
- [A server that lost track of time vouched for it again after 5 s](late-waker-takes-lost-witness.md)
- [Just after its wall clock leapt, a server could be sure against a fresh reading](leap-defies-fresh-reading.md)
- [After fast clocks were put right, a push that followed a read was dropped](mended-clocks-drop-push-after-read.md)
- [After small errors were mended, a read won over a later push](mended-small-errors.md)
- [A minority of wrong clocks won](minority-of-clocks-wins.md)
- [A move just after a step of the clock was dated 5 s ahead](move-dated-while-in-doubt.md)
- [A count could be minutes old after a clock was set back](old-count-after-clock-step.md)
- [One fast clock cost whole shards their evidence](one-fast-clock-undates-shards.md)
- [A server briefly took one other server's wrong time](one-wrong-clock-believed.md)
- [Two servers gave an age that was too old, just after a clock was put right](pair-keeps-wrong-time.md)
- [Just after a clock step, a predicted match had no age](predicted-without-age.md)
- [After slow clocks are put right, a delayed push replaces a later read](push-after-step-forward.md)
- [Pushed readings were too young once fast clocks were put right](pushes-too-young-after-step-back.md)
- [A lone server that restarted after a step back of 4 s dropped the dates of all pushes](restart-after-small-step-blinds-sensors.md)
- [A restart passed a wrong time to another server](restart-revives-wrong-time.md)
- [A server that restarted took the time of an outvoted clock](restart-takes-outvoted-clock.md)
- [Three slow clocks of seven won while two other servers were down](slow-clocks-win-beside-dead-servers.md)
- [A slow server dated a move ahead of every clock after the others had paused](slow-server-dates-move-ahead-after-pause.md)
- [A push just after a move was lost if one server's clock was a little off](slow-server-drops-push-after-move.md)
- [A step back of 3 s in a lone server's clock throws away the acknowledged pushes of sensors that cannot be read, and repeating those pushes does not bring them back](small-step-blinds-pushed-sensors.md)
- [A step back of 25 ms made a server take a wrong time](small-step-drops-agreed-time.md)
- [After a small step back, a dock matched against its later push](small-step-keeps-outdated-push.md)
- [A new leader took a small step back for a great one](small-step-taken-for-great.md)
- [A step back was missed while a shard had no leader](step-back-missed-between-leaders.md)
- [After a small step back during a stop, a later push was dropped](step-while-down-keeps-outdated-push.md)
- [A suspend hid a move from a search](suspend-drops-mover.md)
- [A held reply outlived its reading after a suspend](suspend-held-tail.md)
- [A server whose wall clock was wrong did not count a suspend](suspend-under-wrong-clock.md)
- [A step back left its dates to a sensor that was moving or being split off](undating-skips-leavers.md)
- [Stamps ran ahead of the clock, and then stopped nothing](write-stamps-run-ahead.md)
- [A clock that was wrong from the start was believed](wrong-clock-at-start.md)
- [A wrong clock still reached estimates, uploads and a server's first answers](wrong-clock-leftovers.md)
- [Servers whose clocks were wrong talked another out of its suspend](wrong-peer-denies-suspend.md)

### Searches and watches

- [`at_least` dropped the smallest chances, by an amount that had no bound](at-least-drops-small-chances.md)
- [While a server is down, a change to a gateway or a kind makes waiting searches incomplete](change-spoils-waiting-search.md)
- [A cursor was accepted with another filter](cursor-other-where.md)
- [A tile was empty, with a 200, just as a shard got its majority back](empty-tile-as-majority-returns.md)
- [For up to a second, an estimate has no `doubt` about evidence that is older than its kind's `max_age_s`](estimate-goes-by-old-max-age.md)
- [After a change of a kind's max_age_s has its 200, /estimate goes by the old limit for up to a second](estimate-keeps-old-max-age.md)
- [A declared fault code stayed a predicted match](fault-code-predicted.md)
- [The first lost packets after a calm make answers incomplete](first-lost-packet.md)
- [A row showed one reading beside the forecast from the next](forecast-newer-than-row.md)
- [Another cluster's cursor was taken, or refused for ever](foreign-cursor.md)
- [Three answers that contradicted themselves](forms-that-contradict-themselves.md)
- [A `next` link that is seconds old gets a 410, once its listing's first page is five minutes old](fresh-cursor-expires.md)
- [Watches stayed blind after their scopes grew](grown-watches-stay-blind.md)
- [A search by id went on with a map that its server had set aside](id-search-by-forgotten-map.md)
- [With no recovery, an incomplete count has moved sensors twice, and is higher than the number of sensors](incomplete-count-has-sensors-twice.md)
- [An incomplete count had moving sensors twice](incomplete-count-too-high.md)
- [Rows of an incomplete answer had no estimates](incomplete-rows-lack-estimates.md)
- [A late loop's delays added up between a watch's statuses](late-ticks-delay-status.md)
- [If a sensor's attribute changes between two pages, the later page forgets all that is known of it](later-page-forgets-changed-sensor.md)
- [A later page labelled a sensor from a retired slot](later-page-stale-label.md)
- [A lease's grant showed an entry too early](lease-grant-stale-read.md)
- [A listing that began on a cut-off server could not go on elsewhere](listing-from-cut-off-server.md)
- [Paged listings were refused while a bulk load moved sensors](listing-refused-during-bulk-move.md)
- [A young cursor got a final 400 once its shards had merged](merges-end-long-cursor.md)
- [During an upgrade, a search for groups lacked some](mixed-cluster-loses-groups.md)
- [Other apps' watches blinded the first app's](other-apps-blind-watches.md)
- [One bay's push left its whole car park unchecked](push-blinds-whole-car-park.md)
- [A reading lent its freshness to an older forecast](reading-during-search.md)
- [Silence counted for a value whose change had been refused](refused-change-leaves-silence-counting.md)
- [With `max_age_s` under 5, a resting sensor lost its place in `top`](resting-sensor-gives-way.md)
- [A route that was cut at the antimeridian was refused](route-cut-at-antimeridian.md)
- [A route of over 128 points gets incomplete answers from a healthy server, while sensors move out of it](route-incomplete-beside-moves.md)
- [On a route that turns back, sensors were measured to the way back](route-second-pass-counts.md)
- [A search by id called a saved sensor unknown, and gave up beside small moves](search-by-id-beside-moves.md)
- [A search waited for silent shards at each look](search-waits-at-each-look.md)
- [A search waited 4 s for a dead server, though the others had caught up](search-waits-for-dead-holder.md)
- [A sensor's second move hid its first from a search](second-move-hides-the-first.md)
- [One empty feature made a whole layer unusable as an area](shape-with-empty-feature.md)
- [One empty part made a whole shape unusable](shape-with-empty-part.md)
- [A shard verified fault codes, and read a paused gateway, after the change was acknowledged](shard-goes-by-old-map.md)
- [Two searches along one new route could miss shards](shared-shape-bounds.md)
- [`max_age_s` under 5 was not kept](short-max-age.md)
- [A slow server made other servers' answers incomplete](slow-server-spoils-answers.md)
- [A search's waits for slow shards added up](slow-shards-add-up.md)
- [An incomplete answer had a sensor at a place that it had left](stale-copy-hides-current.md)
- [A server with an old map said that a new kind did not exist](stale-server-denies-new-kind.md)
- [Counts, groups, rankings and tiles went by forecasts that a listing distrusts](sums-trust-broken-sensors.md)
- [`top` skipped a match during a move or a write](top-comes-back-short.md)
- [`top` in a box was out of order while readings arrived](top-in-box-out-of-order.md)
- [`top` dropped near matches for farther, unverified ones](top-prefers-farther-unchecked.md)
- [`top` left out matches with a strict `reject_below`](top-reject-below.md)
- [A `top` that did not wait could skip a sensor that had just become a match](top-skips-a-new-match.md)
- [`top` skipped a verified match after a split](top-skips-after-split.md)
- [With `confidence=1`, `top` could skip a verified match behind a late one](top-skips-behind-late-match.md)
- [With `confidence=1`, `top` could skip a nearer verified match](top-skips-nearer-match.md)
- [`top` and its check disagreed about a threshold with more than four places](top-unrounded-threshold.md)
- [`top` skipped its nearest matches once an allowance was spent](top-with-spent-allowance.md)
- [`top` without a circle dropped sensors with no evidence](top-without-circle.md)
- [A verified row was dated over five seconds back](verified-taken-at.md)
- [A total called an old reading verified](waiting-count-verified.md)
- [A watch lacked a saved reading for up to ten seconds, and said that it was complete](watch-keeps-doubted-row.md)
- [A watch kept a sensor that had moved into a missing area](watch-keeps-moved-sensor.md)
- [A watch missed changes beside a write, a stall or a split, and said that it was complete](watch-misses-last-words.md)
- [A watch missed a move made while it changed servers](watch-misses-move-in-failover.md)
- [A blind watch says that sensors have left, though they only moved within its area](watch-says-left-while-blind.md)
- [A watch said that it skipped a change, though it skipped none](watch-says-skipped-needlessly.md)

### Budgets and reads

- [A NaN in the planner halted every leader](first-answer-out-of-service.md)
- [A gateway transmitted several times its registered rate](gateway-over-registered-rate.md)
- [A deleted gateway that is put again as paused can still be read through](gateway-put-again-paused.md)
- [A change of leader threw away a resting shard's wait](idle-shard-time.md)
- [A device forgot the past hour of a sensor that joined it](joining-a-device.md)
- [Three lost packets left a sensor unread for an hour](late-jumps-retry.md)
- [A daily limit that was lifted still stopped reads](lifted-daily-limit-stays.md)
- [A list of contacts said `complete` after some were lost](lost-contacts-complete.md)
- [A power cut counted as silence](outage-counts-as-silence.md)
- [A rebuilt shard gave apps a new allowance](ration-resets.md)
- [A sensor was read again at once after a move](read-again-after-move.md)
- [A spent sensor showed reads left, just after it was registered again](reads-left-too-high.md)
- [Each rebuild of a shard forgave apps' small debts](rebuild-forgives-debts.md)
- [A silent sensor was never tried again while others moved](silent-sensor-never-retried.md)
- [A slow gateway kept a strict search from reading behind an idle one](slow-gateway-starves-others.md)
- [A sensor with a small budget went unread](small-budget-starved.md)
- [A sensor with a spent budget was called `shard-unavailable`](spent-sensor-called-unavailable.md)
- [A stored sample was read again at once](stored-sample-read-twice.md)
- [A stuck recount let two sensors spend one share](stuck-recount-doubles-share.md)
- [Sensors that nobody could read drained the others](unreadable-sensors-drain-others.md)

### Forecasts

- [One sensor's late readings erased its district's flood](backlog-erases-flood.md)
- [A flood that was pushed in batches was forgotten](batched-pushes-erase-flood.md)
- [A range could be less likely than a part of it](cached-ranges-disagree.md)
- [A gauge that reported a flood early was forecast to rise by it again](early-reporter-rises-twice.md)
- [A rise that had ended went on for ever](ended-rise-goes-on.md)
- [A stuck gauge is freed by a reading that only has more decimals than its history](exact-reading-frees-stuck-gauge.md)
- [A flood 44 km away gave sure labels against gauges' own readings](far-flood-lifts-steady-town.md)
- [One flapping bay inverted its neighbours' forecasts](flapping-bay-inverts-neighbours.md)
- [A flood across the 180th meridian reached every town at its latitude](flood-across-the-date-line.md)
- [A flood in London was forecast in Rome](flood-spreads-to-far-city.md)
- [A flood in one town was sure in the next](flood-spreads-to-next-town.md)
- [A herd in a thinly asked town was answered worse than by a poller](herd-answered-worse.md)
- [The 90% interval can leave out most of the forecast, by the server's own account](interval-misses-value.md)
- [Lost pushes made bays' forecasts too sure](lossy-pushes-make-bays-too-sure.md)
- [A new sensor was sure without evidence](new-sensor-sure-without-evidence.md)
- [One wild reading moved every neighbour's `expected`](one-spike-moves-all.md)
- [Gauges at 2 m were expected at 330 m](partial-flood-expects-wild-levels.md)
- [Filling docks were forecast far past their readings](rising-docks-overshoot.md)
- [A rounded history freed a stuck gauge](rounded-history-frees-stuck-gauge.md)
- [After a shared flood, a new one in one town was sure in the other](second-flood-sure-in-other-town.md)
- [A stuck gauge was trusted again after an import of its last few days](second-import-frees-stuck-gauge.md)
- [After a flood, one wild reading still moved all its neighbours](spike-after-flood-moves-all.md)
- [A split, a compaction or a restart turned doubt into certainty](split-turns-doubt-into-certainty.md)
- [A stuck gauge was trusted after a pause](stuck-gauge-trusted-after-gap.md)
- [A stuck gauge was trusted once its neighbours flooded](stuck-gauge-trusted-in-flood.md)
- [A history that showed a gauge stuck was ignored](stuck-history-ignored.md)
- [After a storm had come and gone, the next one moved sensors by any amount](undone-storm-garbles-the-next.md)
- [A flood over a whole country left sparse gauges rejected](wide-flood-rejects-sparse-gauges.md)
- [A shard could forget a storm](young-shard-forgets-storm.md)

### Keys, tokens and certificates

- [A bulk write got a 401 after it had saved rows](bulk-401-after-saving.md)
- [A cut-off `ca.pem` undid every revocation](cut-off-trust-file.md)
- [An ended key got a 503 where a 401 was due](ended-key-gets-503.md)
- [A gateway's certificate was sent the log](gateway-receives-the-log.md)
- [One gateway spoke for another](gateway-speaks-for-another.md)
- [The check of an HTTPS key leaked a few buffers](https-check-leaks.md)
- [A key named `(operator)` got the operator's room](key-named-operator.md)
- [A new key's secret was lost with the reply](key-secret-lost-with-reply.md)
- [A running server took up a certificate with another's key](mismatched-key-taken-up.md)
- [A restore into a new cluster revived a revoked key](new-cluster-revives-key.md)
- [A page on another site could search without a key](origin-rule.md)
- [A page on another site could search by having a link fetched ahead](prefetch-needs-no-key.md)
- [A queued push is saved after its key is revoked](queued-push-outlives-key.md)
- [`keys restore` brought back a secret that was renewed under another name](renewed-secret-returns.md)
- [A recovery went on after its token was replaced](replaced-token-forces-recovery.md)
- [A recovery resumed gateways after its token was replaced](replaced-token-resumes-gateways.md)
- [Writes under a replaced token were saved late](replaced-token-saves-late.md)
- [Models that were sent under a replaced token are saved after the replacement got its 200, if their server was paused](replaced-token-saves-models.md)
- [A replaced token still wrote, and a starting server took a revoked key](replaced-token-still-writes.md)
- [A replaced token took over the cluster](replaced-token-takes-cluster.md)
- [A replaced token took a cluster that had just been upgraded](replaced-token-takes-upgraded-cluster.md)
- [A restore brought back a key that was revoked while it began](restore-revives-key-revoked-meanwhile.md)
- [A restore guessed whether a cluster was new](restore-revives-key.md)
- [`credentials retire` cut off machines on shared certificates](retire-cuts-off-shared-certificates.md)
- [A connection outlived its retired authority](retired-authority-stays-connected.md)
- [A crash revived a revoked key](revocation-forgotten.md)
- [`keys restore --all` added a key that had just been revoked in the new cluster](revoked-before-restore.md)
- [A revoked key searched with a late body](revoked-key-late-body.md)
- [A revoked key could still search with a GET that ended late](revoked-key-late-get.md)
- [A revoked key was served for seconds while the map's leader hung](revoked-key-outlives-paused-leader.md)
- [A change of quota revived a revoked key](revoked-key-returns.md)
- [A server on `init`'s certificate took up another server's files](shared-certificate-takes-anothers-name.md)
- [A server with a stalled loop goes by old keys](stalled-follower-keeps-keys.md)
- [Users' text could drive a terminal](terminal-escapes.md)
- [Pushes under the operator's token crowded out `status`](token-pushes-lock-out-operator.md)
- [`replace-token` failed though it had worked](token-replaced-but-called-wrong.md)
- [`keys put` says that a secret has ended when it changed nothing](unchanged-key-said-to-have-ended.md)

### Overload and memory

- [Malformed pushes locked out the operator](bad-pushes-lock-out-operator.md)
- [Bulk loads within the limits filled the heap](bulk-loads-fill-heap.md)
- [One burst of like counts ended a server](burst-of-wide-counts.md)
- [A count shared another app's overload](count-shares-overload.md)
- [Clients took too many descriptors, and logs flooded](descriptors-and-logs.md)
- [Edited cursors ended another app's listing](edited-cursors-expire-others.md)
- [Cached forecasts filled the heap](forecast-caches-fill-heap.md)
- [One list of gateways stopped all writes](gateway-list-wedges-cluster.md)
- [Many simultaneous listings of gateways by the operator end a server with an OutOfMemoryError](gateway-listings-end-server.md)
- [Lists of gateways that are sent to different servers at once pass the cluster's limit of 20,000 together](gateway-lists-pass-limit-together.md)
- [The heap's guard came too late](heap-guard.md)
- [A huge radius held the Raft loops](huge-radius.md)
- [An idle server refused a wide listing](idle-429.md)
- [A search of many small polygons with a buffer fails on an idle, healthy server, however often it is repeated](many-polygons-never-answered.md)
- [The ordinary pushes of 400 sources took all the memory for requests, and got a quiet app and `/metrics` refused with 429](many-sources-take-all-memory.md)
- [The ordinary pushes of 100 sources get apps' look-ups, a quiet source and `/metrics` refused with 429](many-sources-take-all-slots.md)
- [Moves filled the heap](moves-never-freed.md)
- [One report ended each leader in turn](one-gateway-stops-the-cluster.md)
- [One source took every slot](one-source-takes-all-slots.md)
- [A flood left a server answering almost nothing](overload-collapse.md)
- [Padded cursors ended a server](padded-cursors.md)
- [Large pages were made without a charge](pages-made-uncharged.md)
- [One polygon ended a server](polygon-with-many-holes.md)
- [One app's `top` for a rare match held up other apps](rare-top-holds-the-loop.md)
- [Searches for groups ended a server by the buffers of their replies](reply-buffers-outgrow-their-charge.md)
- [A shape was copied for each shard, and nobody was charged](shape-copies-uncharged.md)
- [Counts beside moving sensors filled the heap](shared-counts-fill-heap.md)
- [Small bad polygons held up other apps](small-shapes-on-the-loop.md)
- [A stalled round kept every query that had given up on it](stalled-round-keeps-queries.md)
- [A stranger had apps' answers reset](stranger-resets-answers.md)
- [Unfinished requests filled the heap](unfinished-requests-fill-heap.md)
- [Replies that waited for their readers filled the heap](waiting-replies-heap.md)
- [Searches that waited for reads were charged for none of them](waiting-searches-heap.md)
- [In an overload of wide searches, all that were let in ended half a minute late](wide-searches-end-late.md)

### Devices' replies

- [An age that came after the body was ignored](age-trailer-verified.md)
- [A slow reply made an old sample fresh](aged-reply-verified.md)
- [A dock that called its count invalid was rejected for it](bikes-invalid-learnt.md)
- [A dock that said that its count had failed was rejected for the 0](bikes-status-error-learnt.md)
- [A stored sample was verified if its device's clock was as far ahead as it was old](clock-offset-verifies-stored-sample.md)
- [A CoAP 2.31 reply verified](coap-continue-verifies.md)
- [A device could be sent one message id twice](coap-id-comes-round.md)
- [A Contiki-NG device refused every read](contiki-refuses-request-tag.md)
- [A number that its headers cut short verified](cut-number-verifies.md)
- [A device list that could not be opened was never tried again](device-list-not-read-after-chmod.md)
- [Replies that said faulty or old were verified](fault-remarks-ignored.md)
- [A slow name made the gateway send late, and all at once](gateway-bursts-after-slow-lookup.md)
- [A gateway whose clock was set back took stored samples for younger](gateway-clock-set-back.md)
- [A cached reply was dated as new](gateway-dates-cached-reply-as-new.md)
- [A probe that threw was never reported](gateway-loses-probe.md)
- [The gateway took some names for dates, and missed some signs of an old value](gateway-misreads-keys.md)
- [A chunked number that ended twice was refused](gateway-refuses-whole-chunked-number.md)
- [A proxy that said it does not cache was taken for a hit](gateway-takes-uncached-reply-for-hit.md)
- [A cache hit verified a match](gateway-verifies-cache-hit.md)
- [A cached reply verifies if its report is spelt another way](gateway-verifies-more-hits.md)
- [A cached reply verified if its hit was named after a miss](hit-after-miss-verifies.md)
- [A binary HTTP reply was read as digits](http-binary-reply.md)
- [A JSON device list's `value_map` was ignored in silence](json-device-list-drops-declaration.md)
- [One entry of a list rejected a working device](list-puts-device-out-of-service.md)
- [An LwM2M device with an alternate path was never read](lwm2m-alternate-path.md)
- [SenML's base value was ignored](lwm2m-base-value-dropped.md)
- [The manual's 20,000 LwM2M devices filled the gateway's heap](lwm2m-fleet-ends-gateway.md)
- [A TLV reply was read by another version's model](lwm2m-model-of-other-version.md)
- [An LwM2M reply that said that it was old was verified](lwm2m-old-sample-verifies.md)
- [A valid LwM2M device was refused, and `status` blamed its key](lwm2m-refusal-blames-key.md)
- [Two replies with an absurd time stopped all reads of a gateway](lwm2m-reply-stops-all-reads.md)
- [A sleeper was sent a read after its window](lwm2m-sleeper-read-after-window.md)
- [A slow link made an LwM2M sample younger](lwm2m-slow-reply-makes-sample-younger.md)
- [An LwM2M device was asked in one failing way for good, or never again](lwm2m-stuck-in-one-way.md)
- [An unsigned 200 in one byte of TLV gave no reading](lwm2m-unsigned-tlv-is-lost.md)
- [A mistyped address silenced another gateway](misaddressed-gateway.md)
- [`"not_operational": true` was verified](negated-key-verified.md)
- ["Not operational" was verified](negated-status-verified.md)
- [A broken dock or a weak battery silenced a working device](part-fault-silences-device.md)
- [A read that was never sent was charged, again and again](read-never-sent.md)
- [A row with another's URL was called unlisted](shared-url-called-unlisted.md)
- [Bays on one device learnt nothing from each other](sibling-bays-learn-nothing.md)
- [Siblings were dated by the gateway's clock](sibling-dated-by-gateway-clock.md)
- [A proxy's clock dated siblings' values](sibling-dated-by-proxy-clock.md)
- [Siblings were dated by one server's wrong clock](sibling-dated-by-wrong-server-clock.md)
- [A stored fault undid a sibling's push of 1.5 s later](sibling-fault-dated-late.md)
- [A sibling's fault in whole seconds lost to a value of that second](sibling-fault-in-whole-seconds.md)
- [Rows with one URL and their own headers got each other's values](sibling-gets-reply-to-other-header.md)
- [A fault beside a sample's age did not reach the device's other sensors](sibling-ignores-fault-with-age.md)
- [A shared device's fault missed its other sensors](sibling-ignores-fault.md)
- [A stored fault undid a sibling's later push](sibling-old-fault-undoes-push.md)
- [`false` became a reading of 0 for a sibling](sibling-takes-false-for-zero.md)
- [Sensors of one device that were read together turned unchecked](siblings-dispute-each-other.md)
- [A time used as a key, or a cache's warning, still verified](time-as-key-verified.md)
- [`"unavailable": true` was verified](unavailable-key-verified.md)
- [`"unavailable": "probe unplugged"` verified again](unavailable-with-reason-verified.md)
- [`"unresponsive": true` was verified, and a link's `"down": 48` was not](unresponsive-key-verified.md)
- [A reply that could not be understood left the old value sure](unusable-reply-leaves-old-value-sure.md)
- [A working device was rejected as out of service](working-device-out-of-service.md)

### MQTT and bike-share feeds

- [A correction from a clock that was far ahead was acknowledged and dropped](as-of-far-ahead.md)
- [A radio gateway's backlog leaves its sensor unchecked, if its last uplink is fresh](backlog-with-fresh-end-left-unchecked.md)
- [The bridge acknowledged a message before its reading was saved](bridge-acknowledges-unsaved-message.md)
- [New messages were backdated after a pause](bridge-backdates-after-pause.md)
- [A backlog was lost between create and restore](bridge-backlog-lost-before-restore.md)
- [One large message blocked the bridge](bridge-blocked-by-large-message.md)
- [A flawed property blocked the bridge](bridge-blocked-by-one-message.md)
- [One unknown id stopped the bridge in a cluster with no gateways](bridge-blocked-without-gateways.md)
- [A backlog filled the heap](bridge-crash-loop-on-backlog.md)
- [The bridge crawled when answers were slow](bridge-crawls-on-slow-answers.md)
- [A late message was dated as fresh](bridge-dates-late-message-as-fresh.md)
- [A message with no time was dated after it was published](bridge-dates-message-before-read.md)
- [The bridge missed a topic after its broker crashed](bridge-deaf-after-broker-crash.md)
- [A refused resubscription left the bridge deaf](bridge-deaf-after-refused-resubscription.md)
- [The bridge dropped most of a burst](bridge-drops-burst.md)
- [A device that came back within a second stayed out of service](bridge-drops-dated-after-will.md)
- [A message with no time was dropped just after a dated one](bridge-drops-undated-after-dated.md)
- [The bridge flapped while the cluster was down](bridge-flaps-while-cluster-is-down.md)
- [The bridge hung behind a backlog](bridge-hangs-behind-backlog.md)
- [A held ChirpStack uplink undid a later one](bridge-held-uplink-undoes-later.md)
- [A message was lost when the bridge's second connection died in silence](bridge-loses-message-on-one-connection.md)
- [Before finalizing, the bridge gave a held uplink a new date](bridge-redates-held-uplink.md)
- [An unset clock with no offset lost an uplink](bridge-refuses-unset-clock-without-offset.md)
- [No WebSocket opened to a host with an underscore](bridge-refuses-websocket-host-with-underscore.md)
- [A ChirpStack uplink through a radio gateway with a slow clock is dropped in silence, so a flood is missed](bridge-slow-radio-gateway.md)
- [A refused certificate did not end the start](bridge-stays-up-with-refused-certificate.md)
- [The bridge stuck on a thin uplink](bridge-stuck-on-thin-uplink.md)
- [An age was taken off a time](bridge-subtracts-age-from-time.md)
- [A closure that arrived after its reopening rejected the sensor](closure-overtaken-by-reopening.md)
- [A correction was lost after the restore of a backup of 0.3.0](correction-lost-after-old-backup.md)
- [A fault that closely followed a late uplink was dropped](fault-after-backlog-dropped.md)
- [A feed stayed silent after a restore](feed-stays-silent-after-restore.md)
- [A feed took back a sensor's own push from the second of its report](feed-takes-back-push-of-same-second.md)
- [Two extreme frame counts ended the bridge](frame-counter-ends-bridge.md)
- [One closed station made a stalled feed look alive](gbfs-closed-station-hides-deaf-feed.md)
- [A corrected count is learnt as a jump in no time](gbfs-correction-counts-as-jump.md)
- [After an upgrade is finalized, a feed cannot correct its earlier pushes](gbfs-correction-lost-after-finalize.md)
- [A flaw in a registered station's description stops its counts, so an empty station goes on matching](gbfs-flawed-entry-stops-counts.md)
- [A station that one copy of station_information lacks gets no readings until that copy's ttl runs out, which may take a day](gbfs-gap-in-information.md)
- [An imported station that left a feed stayed sure](gbfs-imported-station-that-left.md)
- [After a copy of station_status lacks a station, it keeps a count or a closure that the feed no longer states](gbfs-incomplete-copy-keeps-wrong-count.md)
- [A station_status within the limit of 64 MiB ends the feed's gateway, on the heap that the manual gives it](gbfs-large-feed-ends-gateway.md)
- [An older count replaced a newer one](gbfs-older-count-replaces-newer.md)
- [A station that reopens is still rejected with probability 0, if its last report is over five minutes older than the closure](gbfs-reopened-station.md)
- [A wrong zone made a silent station fresh](gbfs-reports-in-wrong-zone.md)
- [The feed gateway ignores a Retry-After that is a date](gbfs-retry-after-date.md)
- [One slow file of a feed delayed every count by a minute](gbfs-slow-types.md)
- [If last_updated stands still while the stations go on reporting, every station is unchecked and the log is silent](gbfs-stuck-last-updated.md)
- [Two feeds that start together get past the guard on clashing ids, and stations then show another system's counts](gbfs-two-feeds-share-ids.md)
- [Two wrong clocks stopped a quiet feed](gbfs-two-wrong-clocks-stop-feed.md)
- [An unknown word for a type made six e-bikes a sure zero](gbfs-unknown-type-word.md)
- [The feed gateway refuses the count of a busy valet station, which the import would allow](gbfs-valet-station.md)
- [A backlog with a fault in it undid a later "out of service"](held-fault-lets-old-value-win.md)
- [A held-up uplink ended a later fault](held-uplink-ends-fault.md)
- [An older value that arrived behind `offline` made a match](held-value-revives-offline-dock.md)
- [On a slow uplink, `import` hung up on healthy servers and saved nothing](import-on-a-slow-uplink.md)
- [Silence counted for a bay whose frame count showed a loss](lost-frame-leaves-silence-counting.md)
- [An unreadable time counted as now](mqtt-offset-without-colon.md)
- [A path from the top of a LoRaWAN message works only if it leads into the payload](mqtt-path-from-top.md)
- [An unset clock lost an uplink](mqtt-unset-clock.md)
- [One `nan` cost a whole message](nan-costs-whole-message.md)
- [An overtaken LoRaWAN frame replaced the newer value](overtaken-uplink-undoes-flood.md)
- [A broker that paused for 8 s dropped the bridge and its messages](paused-broker-drops-bridge.md)
- [A station that reopened with a refused count stayed out of service](reopened-with-refused-count.md)
- [A station that reopened with no count stayed rejected](reopened-without-count.md)
- [A reopening revived an old count after a restore](reopening-revives-old-count-after-restore.md)
- [A feed's reopening took back the dock's own fault](reopening-takes-back-own-fault.md)
- [A reopening replaces a later count that arrived after the closure](reopening-takes-back-plain-push.md)
- [The repeat of an MQTT message undid a later one with no time](repeat-undoes-undated-message.md)
- [A server's restart left a bridge's sensors in doubt](server-restart-doubts-undated-messages.md)
- [Silence counted for a bay whose message the bridge had thrown away](silence-counts-while-bridge-refuses.md)
- [An uplink that was held for two hours was dated as new](tts-held-uplink-dated-as-new.md)

### Import and export

- [A JSON array with a byte order mark was read as lines](array-with-byte-order-mark.md)
- [A log of stays of similar length inverted its kind's forecasts](change-log-inverts-forecast.md)
- [A commented row was registered if its id was guarded, quoted or not ASCII](commented-quoted-id.md)
- [A row that was commented out was registered](commented-rows.md)
- [An invisible mark at the edge of an id made a second sensor](csv-invisible-mark-in-id.md)
- [A dead sensor became a fresh, sure match](dead-sensor-in-log.md)
- [A part of town was taken for a hemisphere](district-as-hemisphere.md)
- [A dry run ran out of memory on a file of shared devices](dry-run-holds-devices-in-memory.md)
- [A dry run missed refusals of shares](dry-run-misses-refusals.md)
- [Two first pages with the same total loaded as whole](equal-totals-add-up.md)
- [One id, "//" and a no-break space, made a whole export fail to import](export-with-marked-id-does-not-import.md)
- [Two first pages made up one total](first-pages-fill-one-total.md)
- [A footer of words refused the whole file](footer-refuses-file.md)
- [JSON numbers were rewritten](fractional-unix-json.md)
- [An import that runs out of heap exits as if it had only refused some rows](full-heap-exits-as-refused-rows.md)
- [A sound gzip file was called damaged](gzip-extra-field-refused.md)
- [A log of changes with a heartbeat inverted its kind's forecasts](heartbeat-log-inverts-forecast.md)
- [West was read as east](hemisphere-in-header.md)
- [A history that ended in fault codes made its gauge sure](history-ending-in-faults.md)
- [A history file with several quantities for each sensor is learnt as one, if the column that tells them apart is called _field or key](history-mixed-quantities.md)
- [A history that names its quantities by numbers is learnt as one](history-mixes-numbered-quantities.md)
- [Two quantities under `key` or `topic` were learnt as one](history-mixes-under-known-names.md)
- [Two quantities are learnt as one for bays, single rows and topics with a slash](history-still-mixes-quantities.md)
- [The dry run of a large import missed devices that had no room](import-dry-run-misses-refusals.md)
- [With one server hung, an import failed](import-fails-beside-hung-server.md)
- [Import learnt three units unconverted, stored a wrong place, and refused four good files](import-misreads-remarks-and-rows.md)
- [A second import took the gateway from every sensor that only pushes](import-takes-gateway-away.md)
- ["Values in °C" was refused as inches](in-taken-for-inches.md)
- [Joined gzip files loaded in part](joined-gzip-loads-in-part.md)
- [An import published a device's login](json-login-becomes-attribute.md)
- [JSON Lines with a list loaded nothing](jsonl-with-lists.md)
- [Kelvin and ppbv in a comment were passed over](kelvin-and-ppbv-missed.md)
- [A known unit in a comment was passed over](known-unit-in-remark-missed.md)
- [A log whose changes were repeated much later passed for samples](late-repeats-pass-for-samples.md)
- [A feature with no id took its row number](missing-feature-id.md)
- [Joined pages loaded though some were missing](missing-pages-add-up.md)
- [A history of occupancy made taken bays free](occupied-taken-for-free.md)
- [The `export` of 0.2.0 left out devices](old-export-drops-device.md)
- [The CSV export of 0.1.0 did not load whole](old-export-refused.md)
- [A tariff zone shifted a history's times](other-zone-column.md)
- [Two feeds of one town were taken for one](overlapping-feeds.md)
- [One page of many loaded without a word](partial-download.md)
- [Plain files that 0.1.0 loads were refused](plain-files-refused.md)
- [A short or cut-off row moved a sensor](ragged-rows.md)
- [A log that was sent again after 45 s inverted its forecasts](resent-log-inverts-forecast.md)
- [Rows above a better header vanished](rows-above-header.md)
- [A GeoJSON file with swapped points loaded in Antarctica](second-place-contradicts-first.md)
- [A last page that linked to itself hid a missing page](self-link-hides-missing-page.md)
- [Polls that slowed down at night passed for a log of changes](slower-night-polls-pass-for-log.md)
- [A stated hemisphere was still passed over](stated-side-still-passed-over.md)
- [A threshold of `1,80` was imported with no word](threshold-with-decimal-comma.md)
- [Import, export and backup failed over a slow link](transfer-fails-on-slow-link.md)
- [Stated units and conversions were passed over](unheeded-units.md)
- [Whole files lost their last row](whole-last-row-refused.md)
- [Joined pages with every record were refused](whole-pages-called-two-listings.md)

### Clients, commands, proxies and the map page

- [Arguments were garbled without a UTF-8 locale](ascii-locale.md)
- [Some bad command lines exited with 1](bad-command-lines-exit-1.md)
- [The best row of a rejected group let `seq` fall, or stood at 0, 0](best-row-of-a-rejected-group.md)
- [Cancelling a finished request closed the next one's connection](cancel-closes-next-request.md)
- [Behind a proxy the Java client failed every search past 800 at once](client-ignores-stream-limit.md)
- [Our clients showed a pushed reading as verified](client-verifies-pushed-reading.md)
- [The clients dropped options of a search without a word](clients-drop-options.md)
- [A step of the wall clock ended the JavaScript client's failover](clock-step-ends-failover.md)
- [`harbinger search` printed matches as verified after they had run out](command-prints-expired-match.md)
- [A cut-off server's 401 made clients give up for good](cut-off-server-ends-clients.md)
- [A standard EventSource never comes back after a restart of the servers behind either proxy recipe](event-source-stays-closed.md)
- [The feed's reader failed on a thin link, beside a cut-off server and behind nginx](feed-reader-on-bad-paths.md)
- [HAProxy kept searches and watches on a frozen server for ten minutes](haproxy-keeps-watch-on-frozen-server.md)
- [The install steps did not give a working server](install-steps.md)
- [A proxy's 1xx gave one request another's answer](interim-reply.md)
- [The Java client repeated an old write, and undid a later one](java-client-repeats-old-write.md)
- [The manual's line for names spoilt every row](java-projection.md)
- [The Java client's pushes waited 30 s each on a cut-off server](java-pushes-wait-on-cut-off-server.md)
- [A Java `Sensor` with no device stayed on its old one](java-sensor-keeps-device.md)
- [The JavaScript client spun, and froze its app](js-client-freezes-app.md)
- [The JavaScript client never got past the first servers in its list](js-client-stays-in-minority.md)
- [The JavaScript client waited on a paused server](js-client-stays-on-paused-server.md)
- [The JavaScript client blamed the servers for an option that was no number](js-option-no-number.md)
- [The JavaScript client answered for another place](js-search-reads-query-late.md)
- [A look-up in the JavaScript client took `seq` back](js-sensor-reading-goes-back.md)
- [The JavaScript client mistook a number given as text, and two ids](js-text-and-dots.md)
- [JavaScript searches that waited for a reading stayed on a paused server](js-waiting-searches-stay-on-paused.md)
- [The clients kept matches that were only counted verified for too long](kept-count-stays-verified.md)
- [Commands exited with 0 though their output was lost](lost-output-exits-0.md)
- [The map did not ask for a key on a cut-off server](map-asks-for-no-key-when-cut-off.md)
- [A bad link became another search](map-edited-link.md)
- [The map passed old shading for current, and allowed reads by itself](map-passes-old-shading.md)
- [The map claimed a saving while gateways were silent](map-silent-gateways.md)
- [The map shows stale figures and wrong captions](map-stale-and-wrong-captions.md)
- [Old figures on the map looked live](map-stale-as-live.md)
- [The map would not open on the last server](map-without-majority.md)
- [The map gave false reasons](map-wrong-reasons.md)
- [Behind our nginx recipe, a saved write was reported as refused](nginx-repeat-hides-saved-write.md)
- [Behind our nginx recipe, removing `/7` removed `7`](nginx-writes-to-another-sensor.md)
- [`keys put --no-feed` failed, and the key kept the feed](no-feed-leaves-the-right.md)
- [Unusual HTTP requests were mishandled](odd-requests.md)
- [The manual's ogr2ogr command saves the numeric columns as text, if no sensor on the first page has a value](ogc-numbers-become-text.md)
- [A layer that is filtered by time lacks the sensors that are being read](ogc-time-filter-drops-read-sensors.md)
- [In GDAL, a filter for sensors last read before some time gives an empty layer, with no error](ogc-time-filter-empties-layer.md)
- [A layer that was filtered by time read its sensors](ogc-time-filter-reads-sensors.md)
- [The Java client tried only a name's first address](only-first-address-tried.md)
- [`push` took the first line of a file in UTF-16](push-takes-first-line-of-utf-16.md)
- [`readings --after now` lost its first page if that could not be handed on](readings-after-now-loses-page.md)
- [`harbinger readings` spoilt its output in three ways](readings-spoils-its-output.md)
- [Commands did not say that they had changed something](repeat-hides-what-changed.md)
- [A slow name held every request of the Java client](slow-lookup.md)
- [A health check through `grep -q` failed on a healthy cluster](status-into-grep-fails.md)
- [The clients trusted damaged and endless replies](unchecked-replies.md)
- [Our clients raised every alert again after a blind spell](watch-repeats-every-alert.md)
- [A client raised an alert twice when a search overtook its watch](watch-repeats-overtaken-reading.md)

### Tests and the lab

- [Two planted bugs were caught only by luck](cut-off-drill-passed-by-luck.md)
- [`FailoverTest` failed on a crowded core](flaky-failover-test.md)
- [Three tests of the planner had been loosened](loosened-planner-tests.md)
- [A test of the map page failed on slow machines](page-test-trips-policy.md)
- [Replays failed nine queries in ten](replays-failed-their-queries.md)
- [A trial in JSON failed every query that it did not judge](trial-fails-json-queries.md)
- [The burn's check of watches raised a false alarm](watch-check-false-alarm.md)

## Closed in another way

### Now a stated limit

These were narrowed as far as we could, and the manual or the results state what is left.

- [Some wrong files cannot be told from good ones](lookalike-files.md)
- [A row commented out of an export was registered](commented-out-of-export.md)
- [Nothing named a bridge or a feed that had stopped](stopped-source-not-named.md)
- [Lost servers return, and there is nobody to wait for](survivor-from-the-past.md)
- [Queries that failed while servers joined](growth-refusals.md)
- [`usage` counted more contacts than the sensors had](usage-above-the-real-contacts.md)

### Gone with arms

Up to 0.4.0, Harbinger could *arm* a sensor, which asked it to report by itself. Most of these bugs were fixed, and the rest ended when [arms were retired](../retiring-arms.md).

- [A silent sensor loses five reads for an arm that was never sent](abandons-arm-of-silent-sensor.md)
- [An HTTP URL refused an arm that it could not reach](arm-behind-http-url.md)
- [A device that rejected arms was never read](arm-error-never-read.md)
- [A restore forgot where an arm had come from](arm-lost-in-a-restore.md)
- [An arm was forgotten if its gateway died while sending it](arm-lost-with-its-gateway.md)
- [An armed sensor's chances disagreed](armed-chances-disagree.md)
- [An estimate ignored the arm](armed-estimate.md)
- [Reads of armed sensors hid a flood](armed-reads-hide-flood.md)
- [Probabilities are off in a storm among armed sensors](armed-storm-calibration.md)
- [An armed storm could swamp a gateway](armed-storm-swamps-gateway.md)
- [A backup lacked the places of small moves, and the boot that sent an arm](backup-lacks-boot-and-small-moves.md)
- [A busy former gateway kept a sensor unread](busy-former-gateway.md)
- [A cancel could overtake its arm](cancel-overtakes-arm.md)
- [A sensor is read through a gateway that it has left](cancel-through-former-gateway.md)
- [An observation's token could be guessed](coap-token-guessable.md)
- [A list of contacts was called complete beside an abandoned arm](complete-list-lacks-report.md)
- [One query kept a sensor armed for ever](demand-never-fades.md)
- [A shared device kept back too little for an unseen arm](device-keeps-back-too-little.md)
- [A restore took a device's share for an arm that had ended](ended-arm-takes-share.md)
- [An arm was forgotten along with `reports`](forgotten-arm.md)
- [An arm outlived its gateway's address, port or key](gateway-endpoint-change.md)
- [A device's last report lost its value](last-report-loses-value.md)
- [A late report was dated too young](late-report-too-young.md)
- [An armed sensor kept its label for four times `max_age_s`](lost-arm.md)
- [An arm from a lost history took a sensor past its budget](lost-history-hides-arm.md)
- [An arm outlived a lowered budget](lowered-budget.md)
- [An old arm's report was paid by nobody once its sensor was in another shard](moved-arm-report-unpaid.md)
- [An arm outlived its sensor's change of gateway](old-gateway-arm-budget.md)
- [A cluster's own backup revived an arm that had ended](own-restore-revives-ended-arm.md)
- [A paused sensor reported on once its former kind was removed](paused-sensor-reports-on.md)
- [A push replaced a report that was made after it](push-replaces-passed-report.md)
- [A device kept its first edges](rearm-keeps-old-edges.md)
- [A lost server made armed sensors be read](recovery-reads-armed.md)
- [A sensor that was registered before its restore trusted the backup's arm](registered-sensor-trusts-backups-arm.md)
- [A repeated answer passed for the refusal of an arm](repeated-answer-hides-arm.md)
- [A replaced gateway kept its arms alive](replaced-gateway-keeps-arm.md)
- [An old arm's report cost nothing after a restore](report-below-restored-reading.md)
- [A restore takes 5 reads an hour for good from a sensor with `reports` that was never armed, even from a new backup](restore-abandons-arm-never-sent.md)
- [A restore before finalizing kept nothing back for an unseen arm](restore-before-finalize-forgets-arm.md)
- [A restore forgot an arm that another gateway had sent since the backup](restore-forgets-arm-of-later-gateway.md)
- [A restore forgot what arms had left a sensor with](restore-forgets-arms-past.md)
- [`seq` went back after a dead gateway was replaced by one that cannot arm](seq-falls-after-abandoned-arm.md)
- [An armed sensor could join a device, and leave its arm there](shared-device-keeps-arm.md)
- [A gateway's sleep counted as listening](sleeping-gateway-counts-as-heard.md)
- [A spare cluster took the live cluster's reports](spare-takes-live-reports.md)
- [A stock device's silence was trusted too soon](stock-gap-too-short.md)
- [A stock CoAP device's repeats broke the budget](stock-repeats-over-budget.md)
- [A report that waited through a leader's suspend was dated too young](suspended-leader-dates-report.md)
- [A device that reported too often went unnoticed](too-frequent-reports.md)
