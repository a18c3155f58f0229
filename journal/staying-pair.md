# Moving a replica within its zone

With three zones, every move of a replica is within a zone: a0 is replaced by a3, beside b and c. One server changes at a time, so there is a membership in between.

| In between | Stranded by the loss of | |
|---|---|---|
| a0, a3, b and c; any three decide | Zone a | As it was: 2 of 20 seeds that fail a zone while servers are added |
| b and c; remove first | Zone b or zone c, or either server | Worse, and why we [left it](restart-gate.md#a-move-through-four-voters) |
| The four; any three decide, or b and c | No one zone | Built |

The third is Raft's joint consensus for this one case: a majority of both {a0, b, c} and {a3, b, c}. MicroRaft was already shown a fifth voter beside four. It now votes, and counts as having stored, whenever b and c both have.

What else rested on "three of four":

- **Removing b or c** would leave a majority, a0 and a3, that misses the pair. So the group first commits the same four without a pair.
- **Reads** need the leader and one other who together meet every quorum. a0 and a3 do not, so they confirm nothing for each other.
- **A removal's proof** needs all who stay. When both of the zone are silent, the pair alone removes the newcomer, which gives back the three that the group had.
- **The gate** asks all four, as before. Lost data on both of the pair counts as a lost majority.

Moves between zones, and clusters without zones, have no pair. Neither have the memberships that earlier releases logged.

The pair and the voter that never answers have since been replaced by joint consensus for every change: see [five voters](five-voters.md).
