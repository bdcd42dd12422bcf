/** How far a register's fence stays behind its owner's clock, in microseconds. */
const GRACE = 100_000;

/** Dates one connection's ids. A register refuses an id that later ones have overtaken, and names its fence. */
export class Clock {
  #last = 0;
  #offset = 0;

  /** @param {number} passes how often a fence has refused this batch. Each time, its ids are dated further ahead. */
  next(passes) {
    const lead = (GRACE << Math.min(Math.max(passes - 1, 0), 5)) - GRACE;
    this.#last = Math.max(this.#last + 1, Date.now() * 1000 + this.#offset + lead);
    return this.#last;
  }

  /** Moves a clock that is behind up to a time that the owner's has reached. @param {number} fence */
  pass(fence) {
    this.#offset = Math.max(this.#offset, fence + GRACE - Date.now() * 1000);
  }
}
