# A server that had moved never found its cluster again

**Found by** the burn, in seed 10005055.

**How it showed.** One server of two went down and was given another address. The other then moved too, and a recovery wrote the first off. When that returned, it never joined.

**Cause.** Its seeds and its map had only the other's old address, and the cluster's map had only its own old one. No server could have found the other. We had blamed a founder without seeds, but it had two.
The manual says to give such servers new seeds, and the simulated operator did that only for empty ones.

**Fix.** The simulated operator also does so for a server that knows no other's present address, and whose own no other knows. The product and the checks are as they were.

**Cost.** None.

**Test.** The seed.
