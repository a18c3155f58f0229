# Silence counted for a bay whose frame count showed a loss

**How it showed.** An independent audit lost a bay's frame 3, which said that it was taken, and delivered frame 4, a report of the battery. The bay was as sure as its neighbours.

**Cause.** A gap only raised one share of loss for the whole fleet.

**Fix.** The frame after a gap leaves a doubt for each sensor of which it gives no value, and a sensor in doubt has no silence that counts. We considered a new kind of line that ends only the silence. It would be a new option of the interface, and the sensor's last reading is mostly too old by then to give a label anyway.

**Test.** `UplinksTest.aFrameWithNoValueLeavesADoubtIfOneBeforeItWasLost`, for both network servers, and `HeartbeatTest`.

**Cost.** A sensor with no heartbeat also turns unchecked then. A device that sends two quantities in turn has one of them unchecked for a period after each loss.
