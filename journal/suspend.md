# Noticing a suspend

After every server was suspended together, an eight-hour-old reading was verified: a suspend stops `nanoTime`. The only portable sign
is that the wall clock has gained on it, and a wall clock that was set ahead looks the same. So the sign may end things and must never
refill a budget. Linux's boot clock would be certain, but only on Linux, and not for a virtual machine that its host froze.

| Option | Verdict |
|---|---|
| Add the gain to the monotonic clock | Every timer would see a pause, which they all survive. But ledgers need a clock that never runs fast, so each new user of the clock would be one slip from a broken budget. Not built. |
| Count suspends, and have each request carry the count | Sound, but it touches every step of a query. Only the client does it, since a row there may last 9 s from the send. |
| **One moment, `max(now, woke + 5 s)`, through which verifications are over** | No verification held at waking ends later. A leader vouches for nothing before it, and the last age check uses it. Two call sites. |

A gateway does add the gain to its clock, since running fast there only makes probes expire.

## Civil time

`SteadyClock` ignores a jump for 15 minutes, so after a suspend it would have called old evidence young for that long. Following every
gain at once would date readings in the future whenever one clock is wrong, and those outlast the fault. One machine cannot tell the two
apart, but a cluster can: `ServerClock` asks up to four others. Until they answer it uses the later time, and its leaders read nothing.

## What went wrong

- **A step back hid a suspend** in 2 of 640 burn seeds, when both fell between two looks at the clocks. Any step now counts, either way. One that
  cancels a suspend to within 20 ms is outside what we assume. The JavaScript client had the same hole for longer: it kept only the largest gain.
- **The first planted bug was not caught.** It blinded the leader alone, and the last age check covered for it.
- A test moved every clock an hour ahead and expected the next token to go to its own query. That is now a suspend, the reading is past
  `max_age_s`, and the planner rightly takes the token. The test now also checks the gap between contacts.
- After servers wake beside a gateway that did not sleep, their first probes carry deadlines that have passed. That wastes charges and breaks nothing, so we left it.

## What a server does with its wall clock

| A server's wall clock | What happens |
|---|---|
| Gains 2 s or more, as after a suspend | The server asks up to four others. It adds the gain to its own time, unless more of them keep the time without it than with it. Until one has answered it reads no sensor, and gives ages only by the leader's tick. |
| Steps back | It asks in the same way, and keeps its own time. If nobody can vouch for that, [its shards' evidence loses its dates](bugs/ages-after-wrong-clocks.md). |
| Stays over 2 s from its own time | It takes the wall clock's time once more of the others show that than keep to its own, or after 15 minutes. Going back needs one that kept that time itself. |
| Is wrong when the server starts | That is its own time. It goes by the time that most keep, or with no such time by the latest. |

Every server asks every 2 s. A time that most have confirmed stands while those who are silent could still give it a majority, so one wrong clock and one crash move nobody.
