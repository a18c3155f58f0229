# Which of two writes comes last

This was the design of 0.2.0. [Tickets](write-tickets.md) have replaced it.

A write that reached a server must not undo one that came later, even if nobody hung up: a proxy may keep the connection open.

| Option | Stops a write that is held up... | Cost | |
|---|---|---|---|
| Raise the version on every write | only after its read | Versions rise with no change; a shard entry each | Not enough |
| Refuse any write that loses a race | only after its read | Two writers at once get errors | Not enough |
| Stamp with the wall clock | anywhere, if clocks agree | A clock that is ahead lets old writes win | No promise may rest on that |
| Let each replica time what it applies | anywhere | A replica that is catching up takes every entry for new, and refuses sound writes | |
| **Stamp with the server and its own clock, and ask that server for the stamp's age** | anywhere in a server | 8 bytes an id; one commit for a write that changes nothing; one call for a write slower than 40 ms | Chosen |

The stamp is also the condition of the commit, so one mechanism covers a delay before the read and one after it. Sensors keep it in
their directory row, and the map has an entry for each gateway, kind, key and so on. A model upload stamps its sensor's row first.

Writes that arrive within 40 ms of one another are both saved, in either order. With no such margin, two callers at once would refuse each
other, and a reply's delay would make a client's own last write look later than its next.

## What remains

- **A request that has not reached a server.** A proxy that holds `DELETE` for a minute and then forwards it sends the same bytes, at the same moment,
  as it would for a client that has just decided to delete. The first history needs a refusal and the second a 200, and the server sees no difference.
  So no server can decide it, and only something that the client adds could: a deadline, or a condition on the version. The API has neither.
- A stall under 0.4 s is not noticed, so time spent in a socket during one counts as time on the way. So does a backlog that takes
  over a second to read after a pause.
- A caller that is still waiting may be refused needlessly, if the last writer's server cannot be asked and its clock was ahead.
- If the later write's server cannot be asked, or has restarted, the age of its stamp rests on the wall clocks at the two starts.
