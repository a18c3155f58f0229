# A later page labelled a sensor from a retired slot

**How it showed.** After a change of attributes, a later page predicted a match at 0.998 for a dock that had since been read as empty.

**Cause.** The listing holds the old slot, whose forecast no reading reaches.

**Fix.** A retired slot is unchecked, with no probability or age. A frozen one, whose new owner may have read it, is unchecked too.

**Test.** `LaterPageLabelsTest` fails without the fix. `ShardSearchTest` expected a frozen sensor to be predicted, and no longer does.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing.

**Cost.** A sensor that moves or changes its attributes is unchecked in the rest of that listing.
