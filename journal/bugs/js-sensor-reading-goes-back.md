# A look-up in the JavaScript client took `seq` back

**How it showed.** An independent check of the clients found it (`adb4a9b2:lab/bugs/clients/js_sensor_reading_goes_back.py`). A delayed `sensor(id)` showed reading 1 after a search had shown 2, and the other way round.

**Cause.** `sensor` was written as a look-up of the registration, and its type did not name `reading`. The server sends one all the same, and it bypassed `Delivery`.

**Fix.** The reply goes through `Delivery` as one row. Dropping the member would have been shorter, but apps may use it. In Java a look-up belongs to `Operator`, which has no session, so the promise does not reach it.

**Test.** "a call of sensor that one of search has overtaken", and its two siblings, in `client.test.js`.
