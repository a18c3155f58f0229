/** The Java client. */
package org.harbinger.client;
