// The Java client's GenerationFence, which explains the method.

/** Remembers the highest generation of each cluster, so that servers which a recovery has left behind are refused. */
export class GenerationFence {
  /** @type {Map<string, number>} */
  #highest = new Map();

  /**
   * Notes a reply's generation, and says whether to take the reply. One that states none is taken.
   * @param {Headers} headers
   */
  admits(headers) {
    const [, cluster, number] = /^([0-9a-f]{1,16})\.(\d{1,15})$/.exec(headers.get("harbinger-generation") ?? "") ?? [];
    if (cluster === undefined) return true;
    if (Number(number) < (this.#highest.get(cluster) ?? 0)) return false;
    this.#highest.set(cluster, Number(number));
    return true;
  }
}
