# Other apps' watches blinded the first app's

**Found by** an independent check of 0.3.0 on real servers: `adb4a9b2:lab/bugs/limits/other_apps_blind_watches.py`.

**How it showed.** Two more apps opened watches, and all 50 of the first app's went blind for good.

**Cause.** A share is of what the others leave, so the newcomers shrank the first app's to less than it held. Nothing gave memory back.

**Fix.** The same as for [grown watches](grown-watches-stay-blind.md): some of the app's watches end with a 429, and the rest see. Refusing the newcomers instead would let the first app keep the room of all later ones.

**Test.** `WatchTest.whenOtherAppsWatchesLeaveTooLittleMemorySomeWatchesEndAndTheRestSee`.
