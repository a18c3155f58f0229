const LEAST_GAIN_MS = 20;
const LONGEST_VERIFICATION_MS = 9000;

let leadMs = Date.now() - performance.now();
let sleptMs = 0;

/**
 * Milliseconds on a clock that never goes back. `performance.now()` stands still while some devices sleep, so any time
 * that the wall clock suddenly gains on it is added. A wall clock that jumps ahead can only end a verification early.
 */
export function nowMs() {
  const monotonicMs = performance.now();
  const gainMs = Date.now() - monotonicMs - leadMs;
  leadMs += gainMs;
  if (gainMs >= LEAST_GAIN_MS) sleptMs += gainMs;
  if (gainMs <= -LEAST_GAIN_MS) sleptMs += LONGEST_VERIFICATION_MS; // A step back could hide a sleep.
  return monotonicMs + sleptMs;
}
