# Lost servers return beside a survivor with a new disk

**How it showed.** In burn seed 10000593 a server that a recovery had written off started on its folder. The survivor's disk had been wiped, and the server that had taken the lost one's place
was down. For four seconds the two served as the old cluster: complete answers lacked sensors, and writes that they acknowledged were gone once the third was back.

**Cause.** Only a folder that went on knows of a recovery. The survivor's was gone, and the lost server did not know that there was another to ask.

**Fix.** To these servers it is a power cut that cost one disk, so they [wait in both](../waiting-after-a-power-cut.md): after a long stop, each server that has held the map must answer from the folder that it had.
`servers recover` without `--lost` ends the wait, and forces nothing. A survivor that has lost its log and its map, but not its `server` file, gives the recovery away by its epoch.

**What failed first.** A first fix left only a forced recovery as the way on, and was dropped for that cost. For a while the burn counted a written-off folder as its one bad disk, and so did the guarantees.
An independent check found the burn **weaker** for it, so it draws both again. The words in the guarantees are deleted.

**Test.** `WipedSurvivorTest`. Its first case fails with only the look at the folder taken out, and its second with only the look at the epoch. `PowerCutTest` has the way on.

**Checked.** On real servers, an independent check started a written-off server beside a wiped survivor, with the third away. After a stop of 40 s it waited (1 run), but after 19 s it [served, and lost a write](stop-looks-short.md) (2 of 2). A plain `servers recover` ended 7 of 7 waits beside dead or wiped servers with no write lost; in five of them, deleting `map.held` stood for the long stop.

**Cost.** A power cut that costs the disk of a server that has held the map needs one command. In a cluster of three that is any disk.
