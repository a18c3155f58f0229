/** Times running servers at steady rates, and measures what they and the load use meanwhile. */
package org.harbinger.lab.speed;
