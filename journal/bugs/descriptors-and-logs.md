# Clients took too many descriptors, and logs flooded

**How it showed.** With `ulimit -n 1024` and 3,000 clients, descriptors ran out and the audit lost 648 contacts. 6,000 unreachable gateways logged 1.2
MB a second. A client that hung up early logged a stack trace.

**Cause.** `Door` stopped counting a connection before its busy loop had closed it. Past 4,096 dialled addresses, `TlsEndpoint` forgot that it had
warned. A hang-up during the move to another loop shows as an unchecked exception.

**Fix.** A connection counts until it is closed, and meanwhile newcomers wait in the kernel's queue. An endpoint logs at most 20 warnings about
connections a minute, and counts the rest. That hang-up is not logged.

**Test.** `HttpFrontTest` holds the loop while clients come, and `LimitsTest` hangs up 6,000 times; both failed without the fix, the second by a race.
`WarningsTest` is a unit test; 6,000 gateways were not run again.

**Attempts to break it.** An independent check sent 3,000 damaged requests in both versions of HTTP, which logged nothing. With `ulimit -n 1024`, 900 clients left 280 descriptors free, but
[strangers at the cluster's port](strangers-fill-the-cluster-port.md) took those. That is fixed.

**Cost.** Past 20 a minute an address is not named in the log; `status` still names silent gateways.
