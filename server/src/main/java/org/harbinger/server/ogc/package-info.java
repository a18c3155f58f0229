/** OGC API - Features, part 1 (OGC 17-069r4), in its classes Core and GeoJSON: each kind is a layer for GDAL and QGIS. */
package org.harbinger.server.ogc;
