# A second import took the gateway from every sensor that only pushes

**How it showed.** An independent check of the connectors imported a corrected file without `--gateway`. The source's key was then refused for those sensors, and a flood was lost.

**Cause.** For a row with no budget, a missing gateway was sent as an empty one, which the server takes to mean none.

**Fix.** If neither the file nor an option speaks of gateways, each registered sensor keeps its own.

**Test.** `SensorImportTest.onlyAFileThatHasGatewaysTakesOneAway`.

**Cost.** Such an import makes one look-up for each batch.
