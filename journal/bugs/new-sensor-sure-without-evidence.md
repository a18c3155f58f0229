# A new sensor was sure without evidence

**Found by** an independent check of labels, on real processes.

**How it showed.** Car parks change by about 20 spaces in ten minutes. After one push each, 194 of 200 new ones had a sure label at a stated risk of 0.003, and a tenth were wrong.

**Cause.** A sensor with no history had a fixed guess for its swing: 1 for a count, and 5% of its level otherwise. The network could have learnt to correct that, but a sensor's first pushes never train it. After a second push the swing was almost wholly that one change, however small it happened to be.

**Fix.** From cluster version 11 a shard learns its kind's mean swing (`KindSwing`). That is the guess, and a floor that fades over a sensor's first four steps. We did not use `Scale.usualSwing`, because it learns only from readings that train, and its samples include the guess itself.

**A mistake on the way.** The network learns to correct the new guess, and a backup holds the network but not the swing. So a restored cluster was too sure: it expected 4.3% wrong, where 7% were. `LearntKindTest` caught that. A shard now learns the swing from restored models too.

**Test.** `NewSensorTest`.

**Cost.** New sensors near a threshold are `unchecked`, or are read. A new continuous sensor that is far livelier than its kind, at the same level, can now start narrower than it did.
