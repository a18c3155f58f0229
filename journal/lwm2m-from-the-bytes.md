# LwM2M from the bytes

## The problem

An independent check found thirteen bugs in the LwM2M gateway of 0.5.0, and four of them verified a wrong value. They had one cause. Leshan's server stood between the device and our rules, and decided for itself what to drop, guess or refuse.
It dropped SenML's base value, added a relative time to the moment of decoding, used any version's model, and read an unsigned byte as signed. It refused registrations in silence. It also kept about 20 kB for each active device, so the manual's 20,000 did not fit the manual's heap.

## Options

| Option | Verdict |
|---|---|
| Check the bytes in a decoder hook, and then let Leshan decode them | The first plan, and not built. A check that knows what every label, time and length means is a decoder, so the second one could only disagree with it. Leshan would still have refused alternate paths and any time in a Read-Composite. |
| Our own decoders, under Leshan's server | Not built. Reading its source showed that the link parser, the registration's checks, the presence service, the deduplicator and the connection store each needed a replacement or a workaround too. |
| A later milestone of Leshan | Not tried. It mends alternate paths (its pull request 1638), which is one bug of thirteen. |
| **Scandium for DTLS, Californium's message parser, and our own registration interface and decoders** | Chosen. The plain CoAP link already worked at that level, for the same reason: a whole stack sends datagrams that no ledger saw. |

The package grew from about 640 lines to about 2,100. It lost the interceptor that cancelled the library's retransmissions and block requests, since nothing can now send one. Leshan still parses the XML models, and its client is still the independent device in the tests.

## Memory is bounded by the list

Each listed device has one `Peer`, with one connection, one registration and the answer to its last request. A finished handshake drops the device's earlier connection.
A registration's location never changes, so a late copy of a request does no harm, and no table of 247 s of requests is needed. Rows share their URL and their format, and the radio no longer copies the list.

| With `-Xmx400m` | 0.5.0 | Now |
|---|---|---|
| A list of 20,000 devices with 30 sensors each | The heap is full at the start. | 117 MB live |
| Those devices registered, each updating once a minute | With only two sensors each, the heap is full in the fourth minute. | 160 MB live |

The first build of this design ran that fleet for 61 minutes, with OpenSSL as the devices' DTLS. Each minute a fifth of the devices came from a new address with a new handshake, and the list was saved anew every ten minutes.
All 1.2 million registrations and updates were answered. The gateway held exactly 20,000 connections, and 159 to 161 MB, at every look. Reads were light: one sensor a minute, and all 61 verified with the right value.

A later build was given the same list, and a fleet with wrong keys. It stopped at 24,000 unfinished handshakes and 255 MB, still took up a changed list, and let a sound device register once the first handshakes had timed out.

## Decisions on what is understood

- **An unknown label refuses the pack,** though RFC 8428 lets a reader ignore it. LwM2M names all the labels that it uses, and a device's own might say that the value is old.
- **A base time that is positive and under 2^28 is refused.** By the RFC it lies in the future, and in practice it is an uptime. An uptime of 1,800 with a time of -1,800 would otherwise mean "now".
- **A unit must be the model's.** The gateway does not know a kind's unit, and 293 K must not pass for degrees Celsius. Refusing every unit would have left such a device no way to be read.
- **A value is decoded only for the sensor that needs it,** so a missing model for one object does not cost the others in the same reply.
- **Numbers are doubles before any sum is made.** That is why no reply can make the gateway compute for long.

## The ways of asking

The first idea was a cycle through all the ways. But one sensor with a missing resource would then drag its whole device round the cycle, and cost the sound sensors their reads. So the shared ways come first, and after them each sensor goes round its own.
Returning to the first way at each registration was dropped too: a sleeper that registers at every wake-up and lacks Read-Composite would never be read.

The first build returned only to a way that had once worked. A device that was out of reach at its first reads then stayed on one contact for each sensor for good. Now the gateway always returns, after 10, 40, 160 and then every 640 values, and each failed return costs one to four reads.

## Facts that were checked

LwM2M 1.1's Transport, 5.2.8.1, has a server support both `TLS_PSK_WITH_AES_128_CCM_8` and `TLS_PSK_WITH_AES_128_CBC_SHA256` (quoted in issue 463 of the OMA's tracker). The endpoint name may be left out under DTLS (its issue 451).
Version 1.1 does not say whether SenML names have the alternate path, and 1.2 says that they do (its issue 564), so the gateway reads both and tries both.

## Left

No physical device was tried. Nor was any LwM2M client but Leshan's and our scripted ones. Registrations are still lost at a restart.
