# After an upgrade from 0.1.0 (47b4fe5), healthy servers give one sensor probabilities that are about 0.1 apart

An independent check found it on real processes, and `lab/bugs/record/upgrade_leaves_replicas_apart.py` shows it. The cause comes from reading the code.

**Promises:** P65 (an upgrade keeps all data, models included) and P31 (probabilities hold within 3 points). journal/upgrade-to-0.2.0.md admits "slightly different chances", and no user page does.

**Steps:** three servers of 47b4fe5 read 60 air monitors a few times. Writes follow until some replicas of that shard have taken a snapshot, and one, which was restarted, has not. All are stopped, upgraded and finalized. Each is then asked for the same forecast.

**Expected:** the same probabilities, within 0.03. Got: gaps of up to 0.11. Readings agree.

**Cause:** a replica with a snapshot keeps the models that the old learner made. One without replays the old entries through the new learner (ReleasedReadings). Comparison.take reconciles only readings, and never models.

**Fix.** A replica that learns from an entry of 0.2.0 or before stores that it has. Once the upgrade is finalized, it logs its models, 500 a second, and then the state that they share. Every replica takes them (`ModelComparison`).
A model counts only if its sensor has said nothing since it was copied; otherwise it is logged again.

Keeping each release's learner would be exact, but means carrying whole copies of the forecaster. Having every shard log its models would also charge the clusters that never ran those releases.

**Tests.** `ModelComparisonTest`, and the script.

**Cost.** One copy of the models in the log, and one rebuild of the shard. By that rate a shard of 50,000 sensors takes 100 s. Until the upgrade is finalized, replicas can still differ.
