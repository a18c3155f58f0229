/** Follows a bike-share system's GBFS feed: registers its stations, and pushes their counts. See docs/sensors/gbfs.md. */
package org.harbinger.gateway.gbfs;
