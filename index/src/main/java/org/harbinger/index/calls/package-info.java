/** Calls to the cluster's groups, and the patience with which they are repeated. */
package org.harbinger.index.calls;
