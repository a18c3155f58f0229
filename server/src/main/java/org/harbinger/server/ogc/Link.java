package org.harbinger.server.ogc;

/** A web link (RFC 8288). Its address is absolute, since GDAL and QGIS do not resolve every relative one. */
record Link(String rel, String type, String href) {
    /** Relations ignore case, but GDAL 3.6 knows only this spelling. */
    static final String DESCRIBED_BY = "describedBy";

    static final String JSON = "application/json";
    static final String GEOJSON = "application/geo+json";
    static final String SCHEMA = "application/schema+json";
    static final String OPENAPI = "application/vnd.oai.openapi+json;version=3.0";
}
