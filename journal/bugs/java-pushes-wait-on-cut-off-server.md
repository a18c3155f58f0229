# The Java client's pushes waited 30 s each on a cut-off server

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/java_pushes_wait_on_cut_off_server.py`). Two healthy servers were in the client's list.

**Cause.** The cut-off server [held each push for 30 s](push-held-by-stuck-group.md), and the client allows it that long.

**Fix.** That server now refuses within seconds, and the client moves on. The client is unchanged.

**Test.** The cut-off case of `PushWithoutMajorityTest`.
