/** The stand-in city: gateways, radios and sensors that replay traces. */
package org.harbinger.field;
