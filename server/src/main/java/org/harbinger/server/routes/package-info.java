/** The paths of the API, each a thin call to the index. */
package org.harbinger.server.routes;
