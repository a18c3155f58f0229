/**
 * What can be seen from outside the index: requests and answers, writes, contacts and faults. Times are Unix
 * milliseconds on the lab's clock, which no fault moves.
 */
package org.harbinger.lab.evidence;
