# A broker that paused for 8 s dropped the bridge and its messages

**How it showed.** `bridge_behind_paused_broker.py` gave up in its set-up, since no message was ever saved. The broker's log said that the bridge had exceeded its timeout.

**Cause.** The bridge asked for a keep-alive of 5 s, a leftover from before its pings dated messages. Mosquitto counts its own pause against that, and hangs up before it reads the waiting pings.

**Fix.** The keep-alive is 60 s. The bridge still hangs up itself after 10 s of silence.

**Cost.** A broker notices a vanished bridge after 90 s, and not 7.5 s.

**Test.** The script, and `ConnectionPartsTest.aPausedBrokerKeepsTheConnectionForAsLongAsWeDo`.
