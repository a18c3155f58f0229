/** What the gatekeeper and the routes both need in order to judge a caller: secrets, proofs and origins. */
package org.harbinger.server.access;
