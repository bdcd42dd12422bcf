"use strict";

const { nameOf } = require("./commands.js");
const { messageOf } = require("./errors.js");
const { wordOf } = require("./resp.js");

/** @import { Command } from "./resp.js" */
/** @typedef {{ username?: string, password?: string }} Credentials */
/** @typedef {() => Credentials | undefined | Promise<Credentials>} Provider */

/** The provider has failed, which no other node would mend. */
class NoCredentials extends Error {}

/** Remembers how the client set up its connection, so that a link to any node can be set up alike. */
class Greeting {
  /** The arguments of AUTH. @type {Command} */
  login = [];
  /** @type {Map<string, Command>} */
  #settings = new Map();
  #provider;
  /** Whether the login came from the provider, once that has been looked into. @type {boolean | undefined} */
  #provided = false;

  /** @param {Provider} [provider] */
  constructor(provider) {
    this.#provider = provider;
  }

  get resp3() {
    return this.#settings.get("hello")?.[1] === "3";
  }

  /**
   * Takes in a command before it is sent, since it may replace a password that no longer works. Gives the undoing.
   * @param {Command} command
   */
  note(command) {
    const [login, provided, settings] = [this.login, this.#provided, new Map(this.#settings)];
    const name = nameOf(command);
    if (name === "reset") {
      [this.login, this.#provided, this.#settings] = [[], false, new Map()];
    } else if (name === "auth") {
      [this.login, this.#provided] = [command.slice(1), undefined];
    } else if (name === "client") {
      this.#settings.set(command.slice(1, -1).join(), command);
    } else if (nameOf(command, 2) === "auth") {
      [this.login, this.#provided] = [command.slice(3, 5), undefined];
      this.#settings.set(name, command.toSpliced(2, 3));
    } else {
      this.#settings.set(name, command);
    }
    return () => {
      [this.login, this.#provided, this.#settings] = [login, provided, settings];
    };
  }

  /** Has a connection that began without one ask the provider from now on. */
  wantLogin() {
    this.#provided = true;
  }

  /** Finds out whether a new login is the provider's. Any other must stay as it is, or a failover would change the user. */
  async vet() {
    this.#provided ??= String(named(await this.#provide())) === String(named(this.login));
  }

  async #provide() {
    try {
      const { username, password } = (await this.#provider?.()) ?? {};
      return password ? (username ? [username, password] : [password]).map((word) => wordOf(String(word))) : undefined;
    } catch (cause) {
      throw new NoCredentials(`the credentials provider failed: ${messageOf(cause)}`, { cause });
    }
  }

  /** @returns {Promise<Command[]>} */
  async commands() {
    if (this.#provided) this.login = (await this.#provide()) ?? this.login;
    if (this.login.length === 0) return [...this.#settings.values()];
    return [["AUTH", ...this.login], ...this.#settings.values()];
  }
}

/** @param {Command} [login] */
const named = (login) => (login?.length === 1 ? ["default", ...login] : login);

exports.NoCredentials = NoCredentials;
exports.Greeting = Greeting;
