# A cached reply was dated as new

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/gateway_dates_cached_reply_as_new.py`.

**How it showed.** A dead device behind nginx went on matching, with `age_s` 0.

**Cause.** A hit of unknown age got the age 0.

**Fix.** With no `Age` or `Last-Modified`, it counts as no reply.

**Test.** `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`.
