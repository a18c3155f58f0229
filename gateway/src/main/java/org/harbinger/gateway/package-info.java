/** A reference gateway that reads real devices over CoAP and HTTP. */
package org.harbinger.gateway;
