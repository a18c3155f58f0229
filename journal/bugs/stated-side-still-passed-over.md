# A stated hemisphere was still passed over

**How it showed.** An independent check, on a real server, stored six files on the wrong side of the world, with exit 0. `33.861,S,70.611,W` under `lat,dir,lon,dir` or `lat,side1,lon,side2` went north and east. So did a longitude under `west positive, east negative`, its reverse, or `degrees west, e.g. 122.6`.
Under `lat,N/S,lon,district,East/West`, a part of Berlin became a hemisphere.

**Cause.** A column after a coordinate counted only under a listed name, and a side between the axes vouched for every column of the row. In a remark, "positive" was paired with a side across a comma, and any `e` or "east" was taken to explain the sign.

**Fix.** Where a side stands between the axes, the coordinates' neighbours count under any name but "district". One is trusted only straight after its coordinate, under a listed name or one like its twin's. Any other that disagrees with the sign refuses the file, as does a pair such as `lat,lon,dir1,dir2`.
A remark is read from left to right, and each sign goes with one side. The other side explains a remark only if it is stated or offered, as in "east or west"; "no minus sign" explains nothing.

**What failed first.** The first attempt refused `Tested positive in the South West` and `positive/negative for north/south`, and missed `positive north and west`. Made-up titles showed that before it was committed.

**Test.** New cases of `EveryRowCountsTest.aFileThatYieldsNothingSureFails` and `aHemisphereCountsWhereverItIsStated`, of which 15 fail without the fix. The check's script passes on a real server.

**Checked.** An independent check imported the 6 files that showed it, their 3 controls and 17 more into a real server. Each was refused or stored at its true place.

**Cost.** The Berlin file is ambiguous, and is refused until its column is renamed, though aa481e6 loaded it rightly.
