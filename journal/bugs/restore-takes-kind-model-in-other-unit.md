# A restore uploaded a kind's model that was learnt in another unit

**Found by** reading, in an independent check of restores.

**How it showed.** The sensors' models and readings were left out because the unit differed, but the kind's model was uploaded, and shaped every forecast.

**Cause.** `CatalogRestore` compared only the families.

**Fix.** It compares the units too. If a unit was only renamed, naming it as the backup does and restoring again brings the model.

**Test.** `LearntKindBackupTest.aKindsModelComesBackOnlyInItsOwnUnit`.
