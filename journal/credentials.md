# Replacing credentials

## The problem

All gateways shared one key and all servers another. The authority's key was thrown away by `init`, so that it could not
leak. That also meant that nothing could ever be issued again: after one stolen gateway, the only remedy was a new cluster.

## Options

| | Where trust lives | For | Against |
|---|---|---|---|
| A | The cluster's map, changed through the API | One command reaches every server | A server that was down through a rotation cannot connect to learn of it. Gateways do not have the map, so they need a second mechanism. |
| B | `ca.pem`, reread while running | One mechanism for servers, our gateway and vendors' gateways, in formats that OpenSSL reads. It works with no majority. | The operator copies a file to each machine. |
| C | Certificates that last days | No revocation list | A wrong wall clock would partition the cluster, and the authority must be online. |

We built B. Nothing here is a matter of speed, so A and C were not built. The deciding case was A's lock-out: credentials are
replaced when something has gone wrong, which is when a majority is least to be relied on.

## What shaped it

- **The release's clusters have no authority's key.** So a second authority can be added without the first one's consent:
  whoever can write `ca.pem` on a machine already owns it. Authorities share their common name, which is the cluster's id, so data
  folders still match.
- **The name is an alternative name, not the subject.** Released gateways compare the subject with `CN=harbinger-server`.
- **Open connections must end too.** They last for days. Each checks its peer's serial number and issuer on its half-second tick.
- **A file is taken up only when two reads a second apart agree.** A copy that has stopped between the certificate and the
  revocation list is valid PEM, and would let a revoked key back in.
- **A gateway's reports are checked against its name.** Without that, separate keys would not stop one gateway from speaking for another.

## Pages of other sites

Our first thought was to leave out `Access-Control-Allow-Origin`. That hides the answer but still runs the search, and it is the
search that spends batteries. An `<img>` sends no `Origin` at all. So the request itself is refused, by `Origin` and Fetch Metadata.
Not covered: browsers send no Fetch Metadata to plain HTTP beyond loopback, so an image can reach such a server, and a page whose own
name resolves to the server counts as the same origin. Setting the anonymous quota to 0 closes both.
