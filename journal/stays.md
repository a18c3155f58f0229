# Where the time of a move is kept

A sample or a history from before a move must not count at the new place. That time stood in the last reading's column, and was lost on five paths: a lower capacity, a narrower kind, a forced recovery, a removal and a backup. The second was only read from the code.

| Option | For | Against |
|---|---|---|
| Keep that column on each path | No more memory | Each path needs a field of its own, so that older entries apply as they did. A reading still replaces the time. |
| Take the present time where it is unknown | Nothing to carry | After a restore or a recovery, no imported history would be evidence for a sensor that has not been read. |
| **State of its own** | Only new entries write it, so one field guards older logs. No forgetting touches it. | 130 bytes are counted for each sensor that has moved, and a tombstone and a backup must carry it. |

Small moves are measured from a starting place, and not added up along their path. A feed whose places jitter by 3 m would otherwise lose its readings at every fourth import.

For [the date of an "out of service"](bugs/word-loses-date-in-transit.md) the safe value won, since it costs only one sample of a few devices.
