# A second `create` with the same credentials allowed 33 contacts (narrowed)

**Found by** the tests of [replacing a cluster](../replacing-a-cluster.md), which left it open.

**How it showed.** Two clusters have one set of credentials, and the second has restored nothing. A gateway passes from one to the other when it restarts. The second then spends a full bucket of 3, just after the first has spent 30.

| Option | Verdict |
|---|---|
| Count a gateway as shared once it has refused this cluster | A gateway refuses in silence, so that looks like any outage. It also misses a cluster that is created just after the first has died. |
| Spend a gateway's ledgers at each of its restarts | It is sound, and needs no file. But every restart of any gateway would stop its reads for 260 s, and for a day under a daily limit, to guard against one mistake. |
| Refuse `create` beside any file `generation-NAME` | A cluster of one writes none, and every trial would need new credentials. |
| Note beside the credentials that their cluster has a gateway, and refuse to create another | Chosen. |

**Fix.** Each server writes `created-ID` beside its credentials, once its cluster has a gateway with an address. `create` is refused at a server that has such a file, and `--create` only joins. A cluster of an earlier release gets the file when it is upgraded.

**Test.** `CreationTest.shouldCreateNoSecondClusterWithCredentialsWhoseFirstHadAGateway`.

**Cost.** To start a trial with gateways again, one must run `init` again, or delete that file.

**Left.** Nothing shows the first cluster to a server whose credentials are read-only, as under Helm, or were newly issued from the same `init`. Only the second option above would close that.
`ReturningClusterTest.shouldKeepTheBudgetIfAGatewayPassesToAClusterThatRestoredNothing` stays as the expected failure.
