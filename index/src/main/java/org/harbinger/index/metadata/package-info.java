/** The cluster metadata: servers, groups, gateways, kinds, keys and settings, and each server's cached copy of it. */
package org.harbinger.index.metadata;
