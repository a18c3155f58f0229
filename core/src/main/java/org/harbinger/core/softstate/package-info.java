/** What keeps a fault in the planner or a calibration from stopping a replica. */
package org.harbinger.core.softstate;
