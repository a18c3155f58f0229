# Only a declared device verifies

## The problem

Behind a stock nginx with `proxy_cache`, 12 bikes verified 17 s after the dock had emptied. nginx adds no `Age`, and writes a new `Date`, so its reply has the same bytes as the device's.
The gateway took any bare number with no sign of age for a measurement on request. Four earlier fixes had each taught it more words for a hit, and an independent check found more each time, such as `MISS REVALIDATED`.
CoAP's 2.01 to 2.04 verified too.

## Options

| Option | Verdict |
|---|---|
| More words for a hit | It cannot see nginx, whatever the list. |
| Add a random query to each request | Not built. It changes what devices are sent, and a cache may leave the query out of its key. |
| Count an undeclared device's reply as no reply | Not built. Every fleet of bare numbers would lose its forecasts in the upgrade. |
| **An undeclared device's reply is a stored sample of age 0** | Chosen. Devices with a declared path were already treated so. |

## The rules

- Nothing verifies without `measures_on_request`.
- A header with `cach` in its name bars a reply, unless its whole value is a known miss. The lists of words for a hit are gone.
- CoAP must answer 2.05.

The rule on headers, as first proposed, would have barred `Cache-Control`, which most sound devices send. Names that end in it are left out, since they instruct caches and report nothing.
A number or a flag is a miss only under a name that we know: `X-Cache-Hits: 0` is one, and `X-Cache-Miss: 0` is not. Two words for a miss could once be joined freely, which let `no-miss` through.

## Naming the devices

The log names the undeclared devices once for each list. Each of their replies also carries a `problem`, which is how `status` learns of them, even on servers of 0.4.0.
A shard keeps 100 such notes, and forgot the oldest. A fleet that shares one note would have pushed out every other, so it now forgets one of the commonest cause.

## What it costs

- Every operator whose devices verified as bare numbers must add one option.
- A cache that hides itself in front of a declared device still verifies an old value. In front of an undeclared one, it still makes an old value look new to the forecast.
- A device behind a proxy that sends a harmless header such as `X-Cache-Key`, or a miss in its own words such as `cp3030 miss`, gives no reading until that header is left out. `status` names it.
- A device that rightly answers with stored samples stays named in `status`.
