# After an upgrade from 0.1.0 (47b4fe5), healthy servers give one sensor probabilities that are about 0.1 apart (open)

An independent check found it on real processes, and `lab/bugs/record/upgrade_leaves_replicas_apart.py` shows it. The cause comes from reading the code.

**Promises:** P65 (an upgrade keeps all data, models included) and P31 (probabilities hold within 3 points). journal/upgrade-to-0.2.0.md admits "slightly different chances", and no user page does.

**Steps:** three servers of 47b4fe5 read 60 air monitors a few times. Writes follow until some replicas of that shard have taken a snapshot, and one, which was restarted, has not. All are stopped, upgraded and finalized. Each is then asked for the same forecast.

**Expected:** the same probabilities, within 0.03. Got: gaps of up to 0.11. Readings agree.

**Cause:** a replica with a snapshot keeps the models that the old learner made. One without replays the old entries through the new learner (ReleasedReadings). Comparison.take reconciles only readings, and never models.

**What was tried.** No fix yet. The script is expected to fail.
