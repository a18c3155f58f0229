/** How one of several servers is asked, by a client or by another server. It is no part of the API for apps. */
package org.harbinger.api.failover;
