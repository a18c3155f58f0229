# The clients dropped options of a search without a word

**Fixed.** It broke promise 1: a gauge at 0.6 m was a verified match against its warning level of 2 m.

**Found by** an independent check of the clients, for Java. We found the JavaScript cases by looking for the same mistake there.

**How it showed.** `Query.byId(...).withOwnBounds(...)` and `withLater(...)` answered another question: any value, and now.

**Cause.** Over HTTP, a search by id takes the URL's range and time as defaults for its sensors. A Java `Query` has those members too, but `SearchUrl.of` left them out and `SensorsBody.of` wrote only each sensor's own.
In JavaScript, `JSON.stringify` turns `NaN` and an invalid date into null, which the server reads as "left out", and a `Map` into `{}`. So `where: new Map(...)` searched with no filter. `tile` dropped a shape in silence.

**Fix.** `Query.sensorsAsAsked` applies the rule of the HTTP API, and both the body and the server's own search go by it. Folding the defaults in as the query is built was our first plan. It fails because a second `withLater` would then change nothing.
The JavaScript client refuses each value that JSON would lose, by its name. An infinite end of a range is sent as the farthest number, since programs may already use it for "no end".

**Tests.** `EveryOptionTest` takes the options from `Query`'s record, and sends every pair of them in every mode. A new option fails it until it is added. `client.test.js` has the JavaScript cases.

**Cost.** A JavaScript program that passed such a value now gets an error.
