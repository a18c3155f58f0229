# Ledgers earned nothing while their shard had no leader

**Found by** the burn. Six seeds had too few contacts, and two left a sensor unread for over 780 s of health. [The traces](../mending-the-burn.md#where-the-reads-went) show one cause.

**How it showed.** After an outage, spent sensors waited as long as they would have before it, though nobody had read them meanwhile.

**Cause.** A new leader went on from the last tick in the log, as if no time had passed since.

**Fix.** It adds the time since its own replica applied that tick, by its monotonic clock. The tick was read before that, so shard time still never runs ahead of true time. No entry or rule of the log changed.

**Still open.** A process that has restarted vouches only for its own life, even if another replica has seen more. After a power cut of all, only wall clocks know how long it took, and a wrong one would refill every ledger.
So that time earns nothing, which errs on the safe side. Seed 10700024 has three forced recoveries, and loses over 1,000 of its 4,200 s so. It had 6.4 contacts a sensor-hour with this fix, and 5.5 on a later commit, where the burn asks for about 7. It still fails.

**Two more seeds, traced.** On 3c08a826, seeds 10008824 and 15441005 had too few contacts too. The first has seven stops or suspends of all its servers and three forced recoveries, and the second has over ten stops and four recoveries.
Each recovery makes every budget count as spent, and the stops then keep it from earning. To test that, we let each new leader's shard time follow the wall clock, in a throwaway copy.

| Seed | Contacts a sensor-hour | With the time of the stops counted |
|---|--:|--:|
| 10008824 | 7.2, fails | 9.6, passes |
| 15441005 | 4.8, fails | 9.1, passes |

That is one run each, and any change also shifts a seed's later draws. It fits this cause, and shows no other. The change is no fix, since a wrong wall clock would then refill every ledger.

**Cost.** None known.

**Tests.** `IdleShardTimeTest.shouldCountTheTimeWithoutALeaderThatAReplicaHasSeenPass`. `shouldCountTheTimeOfAPowerCut` is expected to fail.
