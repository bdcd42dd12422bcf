import { randomBytes } from "node:crypto";
import { Call } from "./call.js";
import { kindOf, nameOf } from "./commands.js";
import { encode, errorOf, Splitter, wordsOf } from "./resp.js";

/** @import { Scripts } from "./commands.js" */
/** @import { Command } from "./resp.js" */

/** A batch is written whole before its replies are read, so it must fit in the socket's buffers. */
const [MAX_BATCH, MAX_BATCH_BYTES] = [1024, 64 << 10];

const NO_WRITES = ["EVAL_RO", "return {err = 'ERR a connection that has subscribed cannot write: use a second client'}", "0"];

/** Turns one connection's commands into calls that any node can run, and keeps the state that a node would. */
export class Session {
  /** The commands that set a new connection up like this one. @type {Map<string, Command>} */
  greeting = new Map();
  /** Whether the connection should close once it owes no reply. */
  over = false;

  #scripts;
  #input = new Splitter();
  /** The next command. @type {Command | undefined} */
  #head;
  /** @type {Command[] | undefined} */
  #transaction;
  /** The keys and stamps of WATCH. @type {Command} */
  #guards = [];
  #watchRefused = false;
  #lanePrefix = randomBytes(9).toString("base64url");

  /** @param {Scripts} scripts */
  constructor(scripts) {
    this.#scripts = scripts;
  }

  /** @param {Buffer} bytes */
  add(bytes) {
    this.#input.add(bytes);
  }

  /** Whether the next command starts a subscription, whose replies come unasked. */
  get subscribing() {
    return !this.#transaction && /^[sp]?subscribe$/i.test(this.#peek()?.[0] ?? "");
  }

  #peek() {
    const bytes = this.#head ? undefined : this.#input.next();
    if (bytes) this.#head = wordsOf(bytes);
    return this.#head;
  }

  /** Gives the commands so far for a connection that has subscribed, where nothing could keep an id. */
  passThrough() {
    const commands = [];
    for (let command = this.#peek(); command; command = this.#peek()) {
      commands.push(kindOf(command) === "write" ? NO_WRITES : command);
      this.#head = undefined;
    }
    return encode(commands);
  }

  /** Gives the calls to send together. The last batch must be settled, since this one uses its lanes again. */
  nextBatch() {
    /** @type {Call[]} */
    const batch = [];
    let size = 0;
    for (let command = this.#peek(); command && !this.subscribing && batch.length < MAX_BATCH; command = this.#peek()) {
      size += command.reduce((sum, word) => sum + word.length, 0);
      if (batch.length > 0 && (size > MAX_BATCH_BYTES || batch[batch.length - 1].endsBatch)) break;
      batch.push(this.#translate(this.#scripts.spellOut(command)));
      this.#head = undefined;
    }
    this.#identify(batch);
    return batch;
  }

  /** A read gets an id too if a write of its key follows, which it would otherwise see when sent again. @param {Call[]} batch */
  #identify(batch) {
    const written = new Set();
    let lane = 0;
    for (const call of batch.toReversed()) {
      if (call.kind === "write") written.add(call.key);
      if (call.kind !== "repeatable" && written.has(call.key) && !call.id) {
        call.identify(`${this.#lanePrefix}${lane++}`);
      }
    }
  }

  /** @param {Command} command */
  #translate(command) {
    const name = nameOf(command);
    if (name === "quit") {
      this.over = true;
      return Call.answered("+OK");
    }
    if (name === "reset") {
      this.#endTransaction();
      return this.#setUp(command, () => this.greeting.clear());
    }
    if (this.#transaction) return this.#queue(command, this.#transaction);
    if (name === "multi") {
      this.#transaction = [];
      return Call.answered("+OK");
    }
    if (name === "unwatch") {
      this.#endTransaction();
      return Call.answered("+OK");
    }
    if (name === "watch") return this.#watch(command);
    if (name === "auth" || (name === "hello" && command.length > 1)) {
      return this.#setUp(command, () => this.greeting.set(name, command));
    }
    if (name === "client" && ["setname", "setinfo"].includes(nameOf(command, 1))) {
      return this.#setUp(command, () => this.greeting.set(command.slice(1, -1).join(), command));
    }
    return new Call(command);
  }

  /** @param {Command} command @param {() => void} remember */
  #setUp(command, remember) {
    const call = new Call(command);
    call.endsBatch = true;
    call.finish = (reply) => {
      if (!errorOf(reply)) remember();
      this.over ||= /^ERR (CLUSTERDOWN|TRYAGAIN) /.test(errorOf(reply));
      return reply;
    };
    return call;
  }

  /** A stamp, unlike a WATCH, outlives the connection. @param {Command} command */
  #watch(command) {
    const call = new Call(["REG.STAMP", ...command.slice(1)]);
    call.endsBatch = true;
    call.finish = (reply) => {
      this.#watchRefused ||= errorOf(reply) !== "";
      if (errorOf(reply)) return reply;
      this.#guards.push(command[1], String(reply).slice(1, -2));
      return Buffer.from("+OK\r\n");
    };
    return call;
  }

  /** @param {Command} command @param {Command[]} steps */
  #queue(command, steps) {
    const name = nameOf(command, nameOf(command) === "once" ? 2 : 0);
    if (name === "multi") return Call.answered("-ERR MULTI calls can not be nested");
    if (name !== "exec" && name !== "discard") {
      steps.push(command);
      return Call.answered("+QUEUED");
    }
    const [guards, refused] = [this.#guards, this.#watchRefused];
    this.#endTransaction();
    if (name === "discard") return Call.answered("+OK");
    if (refused) return Call.answered("-EXECABORT Transaction discarded because its WATCH was refused.");
    return new Call([...command, ...guards], steps);
  }

  #endTransaction() {
    [this.#transaction, this.#guards, this.#watchRefused] = [undefined, [], false];
  }
}
