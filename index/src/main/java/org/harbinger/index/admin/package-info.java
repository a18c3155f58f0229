/** What an operator does to a cluster, and what it reports back. */
package org.harbinger.index.admin;
