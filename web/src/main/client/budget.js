// The Java client's RetryBudget and Throttle, which explain the method and its numbers.

/** A sum whose terms decay exponentially. */
class FadingSum {
  #sum = 0;
  #atMs = 0;
  #memoryMs;

  /** @param {number} memoryMs */
  constructor(memoryMs) {
    this.#memoryMs = memoryMs;
  }

  /** @param {number} term */
  add(term) {
    const nowMs = performance.now();
    this.#sum = this.#sum * Math.exp((this.#atMs - nowMs) / this.#memoryMs) + term;
    this.#atMs = nowMs;
    return this.#sum;
  }

  now() {
    return this.add(0);
  }
}

/** The share of the budget that may go on a request that would otherwise fail. */
export const RETRY = 1;
/** The share that may go on a second opinion of an incomplete answer. */
export const SECOND_OPINION = 0.75;
/** The share that may go on asking whether another server is quicker, or less busy. */
export const HEDGE = 0.5;

const EARNED_BY_A_REQUEST = 0.1;
const EARNED_BY_TIME = 50;
const TOLERATED_REFUSALS = 10;

/** Rations every repeat of a request, and holds new ones back while servers refuse most. */
export class Budget {
  #earned = new FadingSum(10_000);
  #spent = new FadingSum(10_000);
  #answered = new FadingSum(100);
  #refused = new FadingSum(100);

  /** Whether a new request may leave. */
  admit() {
    const [no, yes] = [this.#refused.now(), this.#answered.now()];
    if (Math.random() * (no + yes) < no - yes - TOLERATED_REFUSALS) {
      this.refused();
      return false;
    }
    this.#earned.add(EARNED_BY_A_REQUEST);
    return true;
  }

  /** @param {number} share one of the three above */
  trySpend(share) {
    const allowed = this.#spent.now() + 1 <= share * (EARNED_BY_TIME + this.#earned.now());
    if (allowed) this.#spent.add(1);
    return allowed;
  }

  answered() {
    this.#answered.add(1);
  }

  refused() {
    this.#refused.add(1);
  }
}
