/** Searches as Mapbox vector tiles, for maps. See docs/apps/tiles.md. */
package org.harbinger.server.tiles;
