# A recovery deleted the other sound copy

**How it showed.** Within 2 s of `recover`, the survivor that was not chosen had deleted itself. Losing the chosen server then lost everything, although a third disk was never harmed.

**Cause.** A replica deleted itself on any message of a later generation, while that generation still had one copy.

**Fix.** It marks itself superseded, on disk, takes part in nothing, and deletes itself once the later generation has had a second voter. In a cluster of three it is also where the second copy goes, so its log stays beside the new replica until that has been copied as
far as the takeover. A second recovery ranks a log that stops short of its takeover with the generation before, so an empty newcomer does not beat a whole old copy.

We did not reuse the old log in the new seat, as a dropped replica does. A lost server's log can hold other entries in the very term that the recovery began.

**Tests.** `RecoveryKeepsCopiesTest` failed before. Its second case loses the chosen server at every moment of the rebuilding, and fails with only the keeping beside the new replica taken out. `RestartGateTest` expected the old replicas to vanish at once, which was the bug; it now
checks that they never serve, and that they vanish once the group is rebuilt.

**Checked.** An independent check lost one of two survivors at a random moment of their recovery or up to 16 s after its start, and recovered again, on 40 seeds. All 120 sensors were left each time.

**Cost.** Four new stored fields. A superseded replica is loaded once more, and holds its heap and disk for some seconds longer.
