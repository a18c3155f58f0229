# No secret in the clear, and no search under a stranger's name

## The problem

The Helm chart, the Docker and systemd commands, both proxy recipes and the manual's first cluster all took the operator's token over plain HTTP. HTTPS was a later step in the manual.
And a page under a rebound DNS name could search without a key, by [posing as a program](bugs/origin-rule.md).

## Plain HTTP

| Option | Verdict |
|---|---|
| Warn at the start | A warning is no fix. |
| Serve plain HTTP, but refuse keys and the token there | The secret has crossed the network by the time that it is refused. |
| Serve HTTPS with the cluster's own `server.pem` | It needs no new file, but it names a role and a server, and no host. Browsers, curl and Prometheus would have to skip the check of the name. |
| **Refuse to start beyond loopback without a certificate or `--plain-http`** | Built. It is judged by the address that is bound, before the data folder is opened. |

The choice can also be made with `HARBINGER_PLAIN_HTTP`. 0.4.0 refuses an unknown option, so with the option alone, putting 0.4.0 back would need a second edit of every command line, at the worst time.
The chart and the lab's scripts use the variable for that reason.

The chart has no default, and fails with a message unless `tlsSecret` or `plainHttp` is set. A default name for the secret would have let `helm upgrade` stop a pod that then waits for a secret which does not exist.
We did not let Helm generate a certificate, since `helm template` and the tools built on it would draw a new one at each run.

The proxy recipes now use TLS on both sides. Ending it at the proxy would have left the token in the clear on the way to the servers.

## Known names

A page cannot change `Host`, and can forge nearly everything else, so the rule uses only that. The question was which names to know without being told.

| Name | Verdict |
|---|---|
| IP addresses, and names without a dot | Known. No public site has one, and they cover short service names in Docker and Kubernetes. `ads.` has a dot, and is not known. |
| Every server's `--url` and `--address`, and allowed sites | Known, on any port |
| Any name, if this server speaks TLS | Our first idea. It is wrong behind a proxy that takes plain HTTP and speaks TLS to the server. **The names in the certificate** are known instead, which covers every direct caller. |
| Any name, with `X-Forwarded-Proto: https` | A page can send that to a server that it reaches directly. It counts only beside `Sec-Fetch-Site: same-origin`, which a page cannot send, so the map behind HTTPS works as before. |
| Names that end in `.svc`, `.local` or `.internal` | That is a list of words. The chart names its own service instead. |

Health checks, metrics and the static pages spend no reads, so they are served under any name.

## Cost

- Every server beyond loopback needs a changed command line or environment before it is upgraded.
- A first cluster takes one `openssl` command more.
- A program that calls without a key through a balancer's or an alias's name gets a 401 that names `--allow-host`, until the operator adds it.
- A proxy that replaces `Host` with an address hides the name, so the rule cannot protect what comes through it.
- `OriginsTest.aProgramMayUseAnyName` stated the old rule, and was replaced. The cost of TLS in speed was not measured.
