# The burn can judge an age before it has seen a lone server's wrong clock

**How it showed.** Seed 17000011 failed on one commit with 136 ages of 13 hours for fresh pushes, 185 ms after a clock had jumped. It passes on others, where its story differs.

**Cause.** We replayed it on that build, with a trace of every judgement of the clock. The seed has one server. It gave no age while its leap was in doubt, and then took the leap for a suspend, as a server with nobody to ask must.
The burn does not judge ages in that case, but `ClockCheck` looks only every 50 ms. One answer came between the server's decision and the next look. So it is a false alarm.

**What is left.** The check is not mended, and no test shows it. Excusing the time of doubt too would be simple, but would let a server give ages in it. The check should look just before each answer is judged.
