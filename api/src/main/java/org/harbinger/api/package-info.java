/** The values that apps, servers and tools exchange. */
package org.harbinger.api;
