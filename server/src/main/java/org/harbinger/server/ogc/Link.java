package org.harbinger.server.ogc;

/** A web link (RFC 8288). Its address is absolute, since GDAL and QGIS do not resolve every relative one. */
record Link(String rel, String type, String href) {
    static final String JSON = "application/json";
    static final String GEOJSON = "application/geo+json";
    static final String OPENAPI = "application/vnd.oai.openapi+json;version=3.0";
}
