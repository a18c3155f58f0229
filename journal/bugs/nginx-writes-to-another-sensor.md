# Behind our nginx recipe, removing `/7` removed `7`

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/nginx_writes_to_another_sensor.py`). It needs no fault.

**Cause.** `proxy_pass http://harbinger/` strips the prefix from the decoded and tidied path. So `%2F` became a slash, `//` was merged and `..` was resolved.

**Fix.** The recipe cuts the prefix off `$request_uri`, which is the path as it was sent. nginx still chooses a location by the tidied path, so an id with `../` could reach another part of the site with the operator's token. A rewrite by the raw path now comes first.

What is left: nginx refuses a path that climbs above its root while it parses the request line, before any directive runs. That takes four `../` in a row, and changes nothing.

**Test.** `ProxyTest.everyIdReachesItsOwnSensor` removes 21 look-alike ids one by one, through each recipe.
