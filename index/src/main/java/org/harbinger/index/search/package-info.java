/** The query path: a coordinator gathers one part from each shard, waits for sensors, and merges. */
package org.harbinger.index.search;
