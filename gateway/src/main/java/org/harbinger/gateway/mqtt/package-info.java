/** Follows an MQTT broker, and pushes the readings in its messages. See docs/sensors/mqtt.md and journal/mqtt-bridge.md. */
package org.harbinger.gateway.mqtt;
