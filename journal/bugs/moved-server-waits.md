# In a cluster of ten or more, a moved server did not take its name back

**How it showed.** In seed 11000068 of a burn with more disasters, the cluster had grown to a dozen servers. One started on its folder at a new address, and took no part for 160 s, in place of 3 s. Another took none for over six minutes.

**Cause.** It waits until no server has heard the old address for 3 s, and each server counts from when it was first asked. It kept asking the last eight that had answered, and one further server twice a second. That one
said "no silence yet", and pushed out another, whose count lapsed. So the wait began again and again.

**Fix.** The eight keep their places while they answer, and only their counts matter.

**Test.** `MovedServerTest.shouldTakeItsNameToANewAddressAmongMoreServersThanItKeepsAsking` fails without the fix. Its first form, with twelve seeds, passed without it, since seeds are asked all the time.

**Checked.** Nobody else has tried to break it yet.

**Cost.** A holder that only servers beyond the eight can hear loses its name, as it would if it were cut off from all.
