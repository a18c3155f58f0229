# Each rebuild of a shard forgave apps' small debts

**Who found it.** An independent reading of the code of 0.3.0.

**How it showed.** In a test whose planner was rebuilt every minute, an app that asked about 500 bays for four hours was never rationed. It was not tried on real servers.

**Cause.** A rebuild took only the debts that are worth telling followers, which are those of at least one read a sensor.

**Fix.** A rebuild or a snapshot keeps them all. A change of leader still forgives the small ones.

**Test.** `RationingTest.aShardThatIsRebuiltEveryMinuteForgivesNoDebt`.
