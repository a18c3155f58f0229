# An older command's backup left things out

**How it showed.** The first release's `backup`, run against a newer cluster, exited with 0 and saved no attributes, `out_of_service`, `reports` or fault codes. Both releases called themselves 0.1.0.

**Cause.** A command writes the fields that it knows, and a server could not tell which command was asking.

**Fix.** This release is 0.2.0, and the operator's client says so in `User-Agent`. A server refuses the listing that the older commands make: no `User-Agent`, `limit=10000` and a `models` parameter.
That stops the first release's `backup` and `export`, and aa481e6's `backup`, which does not check that the cluster is whole.

**Test.** `OlderCommandTest` sends their requests. It fails with only the refusal taken out. The real commands of both releases are refused.

**Checked.** An independent check ran both releases' real commands against an upgraded cluster. Their backups were refused, but their `restore` was not. That of aa481e6 exited with 0 and said nothing of the gateways that came in paused, and by the code it ends a known loss whatever the backup has. A request without a `User-Agent` now begins no restore. `OlderCommandTest.theirRestoresAreRefused` fails without that, and both real commands are refused.

**Cost.** Another program that makes exactly that request must now send a `User-Agent`. The refusal says so.
