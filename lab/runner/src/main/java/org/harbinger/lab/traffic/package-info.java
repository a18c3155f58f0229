/** The seeded, open-loop queries of a scenario. */
package org.harbinger.lab.traffic;
