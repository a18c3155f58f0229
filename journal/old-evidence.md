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

## Why air and docks seemed to miss the bound

Five days of `day-independent` had 59 air and 64 dock jumps, of 750 each, claimed wrongly for longer than `max_age_s` and a minute. We guessed at late
renewals, or at seldom-asked ranges being charged from the jump. Both guesses were wrong. In a four-hour run with 150 jumps of each kind we printed every contact
with a jumped sensor, and every answer that counted against it after the bound:

| | Air | Docks |
|---|--:|--:|
| Latest first reading after the jump | 1,659 s of 1,860 | 2,858 s of 3,660 |
| Answers that counted after the bound | 1,118 | 1,012 |
| Of those, `unchecked` | 1,118 | 1,011 |

The one left was a `top` with `confidence=1`, where a verified dock took the place. The others that we read were of sensors that had been read several times since the
jump, and whose probability was on the right side: a dock found empty five minutes ago has a bike with a chance of 0.1 to 0.35. Our scorer counted every `unchecked` as wrong.
No honest forecast can meet that within 30 reads an hour, and one that tried would fail calibration.

The rule's point is that turning unchecked by age is no substitute for reading. So an unchecked answer is now wrong until it shows a reading from after the jump, and is then
judged by its probability, like any claim. The stricter figure stays beside it as `longest_unsure_s`. On a new seed the two were 1,746 and 1,827 s for air, and 2,989 and 6,258 s for docks.
