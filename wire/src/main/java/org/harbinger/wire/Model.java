package org.harbinger.wire;

/**
 * The model of a sensor or a kind, in the forecaster's format.
 *
 * @param version of a sensor's saved model; an upload's is ignored
 */
public record Model(String id, byte[] model, long version) {
    public static Model of(String id, byte[] model) {
        return new Model(id, model, 0);
    }
}
