/** @import { Command } from "./resp.js" */

/** What WATCH has set up for the next EXEC. */
export class Watch {
  /** The keys and their stamps. @type {Command} */
  guards = [];
  refused = false;

  get armed() {
    return this.refused || this.guards.length > 0;
  }
}

/**
 * Holds the Watch of a socket that has closed. A library may connect anew without a word, and its EXEC must still be guarded.
 * @typedef {{ left?: Watch }} Estate
 */
