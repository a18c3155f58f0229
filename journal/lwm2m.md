# LwM2M in the gateway

## The problem

Cellular sensors mostly speak LwM2M, and 0.4.0 could not read one. A trial with a hand-written gateway over Leshan showed what a user would get wrong: Leshan's examples have no security, and its requests are sent up to five times, which breaks the promise of 30 contacts.

## A link, and not a radio of its own

| Option | Result |
|---|---|
| A second `Radio`, with its own list and its own reading of replies | Not built. It would repeat the rules for stored values, faults, value maps and shared devices, each of which has had bugs. |
| **A third `DeviceLink`, which writes the answer as JSON** | Chosen. A resource's path, such as `/3303/0/5700`, is also a JSON Pointer. So `value_path`, `time_path` and `in_service_path` work unchanged, and there is no new column. |

The key is in the `url`, as an HTTP password is. A column of its own would have been kept as a public attribute by any older `import`.

## One datagram

- **A wrong guess:** that retransmissions can be set to 0. Californium refuses that, and every read failed. The first one is now put off for a minute, which no read lasts, and an interceptor cancels it should the process have been paused that long.
- The library fetches a long reply block by block, and each block is a contact. The same interceptor stops every request with a block option. Turning block-wise transfer off would also have refused long registrations.
- The gateway never begins a DTLS handshake, since that is several flights with their own repeats.
- Cancelling a request does not take it out of the socket's queue, so a read ends only when its datagram has left or failed.

## One contact for two sensors

Two sensors of one device are of different kinds, so two leaders charge and send their probes, a few tens of milliseconds apart.

| Option | Result |
|---|---|
| Let the second read use a request that is under way | Not built. That value was perhaps measured before the second probe was sent, so it could not verify, and the cluster would pay for another read. |
| **Hold the first for up to 200 ms** | Chosen. Both verify from one contact. It costs a lone read of such a device 200 ms. A device with one sensor never waits. |

Both sensors are still charged, so the saving is battery and not budget. On a running cluster, two searches that were sent together gave two verified matches for one contact at the device.

Read-Composite is optional, and a registration does not say whether a device has it. So the gateway tries it, then the enclosing instance or object, then each sensor alone. Each refusal costs one contact, once in the gateway's life.

## Types

TLV does not say whether four bytes are an integer or a float. Guessing from the size of the number would be a confident wrong value now and then, so such a reply is refused until the operator gives the object's model.

## Left

Registrations and sessions are in memory, so a restart leaves a device unread until its next update. A device's Send is refused, because acknowledging values that nothing keeps would lose them silently. No physical device, and no client but Leshan's, was tried.

## At some size

A gateway with a list of 20,000 devices and 40,000 sensors was ready in 5 s, and used 70 MB of heap. 200 of Leshan's clients then registered. Two searches that were sent together verified all their 400 sensors in 0.8 s, with 217 contacts at the devices.
That was on busy shared cores. No more than 200 devices were ever registered at once.

In queue mode, with both sensors of a device registered as `on-wake`, searches called them `asleep` without waiting. The device was contacted once, 250 ms after it registered, and that verified both.
