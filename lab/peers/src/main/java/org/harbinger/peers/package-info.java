/** Other engines behind Harbinger's HTTP stack, and the load that measures them. No part of the product. */
package org.harbinger.peers;
