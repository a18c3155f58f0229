# Labels on old evidence

A monitor that had jumped to 400 µg/m³ stayed `rejected` at probability 0 for 42 minutes. Its forecast was well calibrated: nothing
in its history hinted at the jump. So no better model would have helped, and the label needed a second input, the evidence's age.

| Question | Chosen | Instead of |
|---|---|---|
| What an old sensor is called | `unchecked`, with its probability and an existing reason | A new label or reason, which released clients index by number |
| Which clock ages a reading | The wall clock, but never less than shard time says | The wall clock alone, which makes readings young when it is set back. Shard time alone stops between leaders and knows nothing of history. |
| A reading dated in the future | Too old, unless this leader timed it | Age 0 |
| A stuck sensor that has just answered | Unchecked | Verified, which keeps the promise's letter. It would also have needed a flag in every form, to stop clients demoting it to predicted. |
| `confidence=1`, for a sensor that could not be read | Unchecked, if the search could wait | Rejected on its forecast, which is the answer that the app said it did not want |
| A `top` answer with too few matches | Ends with the sensors in doubt | Leaving them out, which is a rejection by another name |
| The age in the binary form | After the summary, where the released reader does not look | A new version of the form |
| What `GET /v1/kinds` shows | The limit in force | Only one that was set. The price is that sending a kind back pins its default. |

The last age check came before Netty's compressor, so a pause there could send an expired entry. Pieces are now compressed apart and
their checksums combined, which lets the last be made again. Answers of under six rows were at first left to the old compressor,
where a `top` of five still passed its 1 KiB threshold. Every answer with a row now takes the one way.
