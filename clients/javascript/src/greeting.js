import { nameOf } from "./commands.js";
import { wordOf } from "./resp.js";

/** @import { Command } from "./resp.js" */
/** @typedef {{ username?: string, password?: string }} Credentials */
/** @typedef {() => Credentials | undefined | Promise<Credentials>} Provider */

/** Remembers how the client set up its connection, so that a link to any node can be set up alike. */
export class Greeting {
  /** The arguments of AUTH. @type {Command} */
  login = [];
  /** @type {Map<string, Command>} */
  #settings = new Map();
  #provider;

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
    const [login, settings] = [this.login, new Map(this.#settings)];
    const name = nameOf(command);
    if (name === "reset") {
      [this.login, this.#settings] = [[], new Map()];
    } else if (name === "auth") {
      this.login = command.slice(1);
    } else if (name === "client") {
      this.#settings.set(command.slice(1, -1).join(), command);
    } else if (nameOf(command, 2) === "auth") {
      this.login = command.slice(3, 5);
      this.#settings.set(name, command.toSpliced(2, 3));
    } else {
      this.#settings.set(name, command);
    }
    return () => {
      [this.login, this.#settings] = [login, settings];
    };
  }

  /** @returns {Promise<Command[]>} */
  async commands() {
    if (this.login.length === 0) return [...this.#settings.values()];
    const { username, password } = (await this.#provider?.()) ?? {};
    if (password) this.login = (username ? [username, password] : [password]).map(wordOf);
    return [["AUTH", ...this.login], ...this.#settings.values()];
  }
}
