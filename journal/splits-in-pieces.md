# Sending a split's half

| Option | Verdict |
|---|---|
| Cut by bytes, so that the half fits a command | Cannot part a crowded cell, finish a split that is already sealed, or help a slow link. |
| Undo the seal | A second path through the one protocol that keeps a sensor to one ledger, and the shard still cannot split. |
| Have the child's replicas fetch it as a snapshot | Replicas of the parent make different bytes, so a majority would have to agree on a source outside the log. |
| **Pieces through the child's log** | Nothing new to trust: each is an ordinary command that is safe to repeat. |

The parent's leader makes the image once, names it with a random number, and gives a piece in reply to each `Seal`. The child takes a piece only
if it is the next of its image or the first of another, and says which it wants. So a new controller resumes, a new leader of the parent starts
again, and a late copy does nothing. Pieces are in the child's snapshots, since one replica may load what another replays.

A fixed size suits nobody. At 32 kB a half of 22 MB takes 700 rounds of two commits, and 512 kB holds a link of 4 Mbit/s for a second. So
the size starts at the first, doubles up to the second while a round takes under 200 ms, and falls to a quarter when one takes over 400 ms.
