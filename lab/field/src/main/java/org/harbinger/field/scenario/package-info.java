/** Scenario files: the city, its radio, the query mix and the events of one run. */
package org.harbinger.field.scenario;
