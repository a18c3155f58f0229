const startOffsetMs = Date.now() - performance.now();
let sleptMs = 0;

/**
 * Milliseconds on a clock that never goes back. `performance.now()` stands still while some devices sleep, so any time
 * that the wall clock gains on it is added. A wall clock that jumps ahead can only end a verification early.
 */
export function nowMs() {
  const monotonicMs = performance.now();
  sleptMs = Math.max(sleptMs, Date.now() - monotonicMs - startOffsetMs);
  return monotonicMs + sleptMs;
}
