# A first use, from the manual alone

The release archive was unpacked outside the checkout, and both users' work was done from the manual before any source
was read. The machine's load average was about 40.

## What worked

The demo, with a server killed; every mode, paging (781 sensors in pages of 7, each once), GeoJSON, gzip, CORS and the
errors; both pages in Chromium; both clients' examples; the tutorial against libcoap; growing to three servers; three real
feeds; an export that imported back with every row unchanged; keys; HTTPS; backup and restore.

A rolling restart of three servers, at up to 200 searches a second through the Java client, gave 5,176 whole answers, 27
incomplete ones and no failure. A stopping server does not hand over its leaderships, which is the likely cause of the 27.

## What tripped, and what was done

| Tripped on | Now |
|---|---|
| `sensors put` and `gateways put` silently undid a pause, and `sensors put` a lowered budget and the name | A write keeps what it leaves out |
| An import could overwrite a pause; a gateway's PATCH could undo a PUT | Both merge inside the conditional write |
| Anyone could read gateways' addresses | They need the token |
| The anonymous quota was a million a second | 1,000; the lab raises it on its own clusters |
| A lost token locked the operator out | `replace-token --credentials` |
| Long examples in `--help` were wrapped, and broke when pasted | They are not wrapped |
| An untrusted certificate was retried until the deadline, and then gave a Java exception's text | It fails at once, and names `--trust` |
| The demo's first server is the one in the curl line, so killing it broke that line | The demo prints a `kill` for the last |
| The archive lacked the JavaScript client, and the Java examples their imports | Added |
| The manual did not show how to grow on one machine, or pause a sensor | In the tutorial |
| The gateway printed twelve lines of its CoAP library before `ready` | Only warnings |

## Two choices

**Merging.** The import's race could have been closed by sending each row's version and retrying on a conflict. That
would have left `PUT` undoing pauses, and kept a look-up before every batch. The directory already writes on condition
that a row is unchanged, so filling in missing fields there fixed both and removed the look-up. The price is that `PUT` is
no longer a pure replacement: to clear a field, send it.

**A lost token.** A server flag that resets the token was the smallest change. But left in a service file, it would bring
an old token back at every restart. A fixed secret derived from the server key could never be replaced once overheard. The
stand-in is bound to the current token instead, so it needs no restart and no clock, and dies when the token is replaced.

## What the missing tests found

Several kinds of fault were tested only in a parser or a ledger, so `SensorFaultsTest` now runs them through a whole
simulated cluster. One failed. A gateway restarted while idle, and 140 s later the first probe still named its old boot.
The gateway rightly ignored it: one read of the budget was wasted, and the sensor went unverified for 11 s. A leader now asks
a gateway for its status after 10 s without a report. Refusing to probe on an old status would close the gap entirely, but
would fail the first verification after every quiet spell.

## A wrong guess

The first test of a late reply had the radio hold one read for 200 s while a newer one overtook it. It failed, because no
newer one was sent: an open charge blocks further reads until the gateway settles it. The test now asserts that, and
`ShardStateTest` covers a reply that the network delays.
