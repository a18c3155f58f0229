/**
 * What a shard's sensors show of each other: drift, and sudden moves such as storms. {@code Neighbours} learns that for each
 * {@code District}, {@code NearbyMoves} applies it to a forecast, and {@code Sentinels} prices the reads that would show more.
 *
 * <p>Code outside {@code core.forecast} may use only {@code Alerts}.
 */
package org.harbinger.core.forecast.neighbours;
