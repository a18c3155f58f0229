/** The time that a server keeps, through wrong wall clocks and suspends. */
package org.harbinger.index.time;
