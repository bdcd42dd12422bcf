/** @typedef {string | Buffer} Bytes */
/** @typedef {(key: string, name: string, ...args: (Bytes | number | bigint)[]) => Promise<unknown[]>} Send */
/** @typedef {{ applied: boolean, version: number }} Verdict */

/** @param {unknown[]} reply @returns {Verdict} */
const verdict = ([applied, version]) => ({ applied: Number(applied) === 1, version: Number(version) });

/** @param {unknown[]} reply */
const register = ([version, value]) => ({ version: Number(version), value: value === null ? null : String(value) });

/** @param {string} word @param {number | bigint | undefined} value */
const option = (word, value) => (value === undefined ? [] : [word, value]);

/** regrid's own commands. Times are in milliseconds, and an absent register has version 0. */
export class Registers {
  #send;

  /** @param {Send} send */
  constructor(send) {
    this.#send = send;
  }

  /** @param {string} key */
  async get(key) {
    return register(await this.#send(key, "REG.GET"));
  }

  /**
   * Reads once the version is another or the time is up. Meanwhile it holds up the client's other commands.
   * @param {string} key @param {number} version @param {number} timeout
   */
  async wait(key, version, timeout) {
    return register(await this.#send(key, "REG.WAIT", version, timeout));
  }

  /** @param {string} key @param {Bytes} value @param {{ ifVersion?: number, ttl?: number }} [options] */
  async set(key, value, { ifVersion, ttl } = {}) {
    return verdict(await this.#send(key, "REG.SET", value, ...option("IFVER", ifVersion), ...option("PX", ttl)));
  }

  /**
   * Adds, unless the sum would be out of bounds. The number is exact up to 2^53.
   * @param {string} key @param {number} delta @param {{ min?: number, max?: number }} [bounds]
   */
  async add(key, delta, { min, max } = {}) {
    const reply = await this.#send(key, "REG.ADD", delta, ...option("MIN", min), ...option("MAX", max));
    return { ...verdict(reply), number: Number(reply[2]) };
  }

  /** @param {string} key @param {number} offset @param {Bytes} bytes @param {{ ifVersion?: number }} [options] */
  async patch(key, offset, bytes, { ifVersion } = {}) {
    return verdict(await this.#send(key, "REG.PATCH", offset, bytes, ...option("IFVER", ifVersion)));
  }

  /** @param {string} key @param {{ ifVersion?: number }} [options] */
  async delete(key, { ifVersion } = {}) {
    return verdict(await this.#send(key, "REG.DEL", ...option("IFVER", ifVersion)));
  }

  /** Gives the lease, or null if it is held. @param {string} key @param {string} holder @param {number} ttl */
  async acquire(key, holder, ttl) {
    const asked = performance.now();
    const { applied, version } = verdict(await this.#send(key, "LEASE.ACQUIRE", holder, ttl));
    return applied ? new Lease(this.#send, key, version, asked + ttl) : null;
  }
}

/** A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. */
export class Lease {
  #send;
  #key;
  #until;
  #ended = false;

  /** @param {Send} send @param {string} key @param {number} token @param {number} until */
  constructor(send, key, token, until) {
    this.#send = send;
    this.#key = key;
    this.#until = until;
    /** The fencing token, to pass to whatever the lease protects. */
    this.token = token;
  }

  /** The milliseconds for which the lease is surely still held, unless someone deletes its key. */
  remaining() {
    return this.#ended ? 0 : Math.max(this.#until - performance.now(), 0);
  }

  /** Gives false if the lease is lost. @param {number} ttl */
  async renew(ttl) {
    const asked = performance.now();
    const { applied } = verdict(await this.#send(this.#key, "LEASE.RENEW", this.token, ttl));
    if (applied) this.#until = Math.max(this.#until, asked + ttl);
    else this.#ended = true;
    return applied;
  }

  /** Gives false if the lease was already lost. */
  async release() {
    this.#ended = true;
    return verdict(await this.#send(this.#key, "LEASE.RELEASE", this.token)).applied;
  }
}
