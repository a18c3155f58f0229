/** Geometry, sensor columns, ledger, forecasts and planner, with no I/O. */
package org.harbinger.core;
