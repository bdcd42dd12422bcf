import { Call, Wait } from "./call.js";
import { nameOf, setsUp, standsAlone } from "./commands.js";
import { codeOf, REFUSED } from "./errors.js";
import { errorOf, Splitter, wordsOf } from "./resp.js";

/** @import { Scripts } from "./commands.js" */
/** @import { Greeting } from "./greeting.js" */
/** @import { Command } from "./resp.js" */

/** A batch is written whole before its replies are read, so it must fit in the socket's buffers. */
const [MAX_BATCH, MAX_BATCH_BYTES] = [1024, 64 << 10];

/** Turns one connection's commands into calls that any node can run, and keeps the state that a node would. */
export class Session {
  /** Whether the connection should close once it owes no reply. */
  over = false;

  #scripts;
  #greeting;
  #input = new Splitter();
  /** The next command. @type {Command | undefined} */
  #head;
  /** @type {Command[] | undefined} */
  #transaction;
  /** The keys and stamps of WATCH. @type {Command} */
  #guards = [];
  #watchRefused = false;

  /** @param {Scripts} scripts @param {Greeting} greeting */
  constructor(scripts, greeting) {
    this.#scripts = scripts;
    this.#greeting = greeting;
  }

  /** @param {Buffer} bytes */
  add(bytes) {
    this.#input.add(bytes);
  }

  get inTransaction() {
    return this.#transaction !== undefined;
  }

  /** Gives the next command, until skip. */
  peek() {
    const bytes = this.#head ? undefined : this.#input.next();
    if (bytes) this.#head = wordsOf(bytes);
    return this.#head;
  }

  skip() {
    this.#head = undefined;
  }

  /** Gives the calls to send together. The last batch must be settled, since this one uses its lanes again. */
  nextBatch() {
    /** @type {Call[]} */
    const batch = [];
    let size = 0;
    for (let command = this.peek(); command && batch.length < MAX_BATCH; command = this.peek()) {
      size += command.reduce((sum, word) => sum + word.length, 0);
      const alone = standsAlone(command);
      if (batch.length > 0 && (size > MAX_BATCH_BYTES || alone)) break;
      batch.push(this.#translate(this.#scripts.spellOut(command)));
      this.skip();
      if (alone) break;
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
      if (call.kind !== "repeatable" && written.has(call.key) && !call.id) call.identify(lane++);
    }
  }

  /** @param {Command} command */
  #translate(command) {
    const name = nameOf(command);
    if (name === "quit") {
      this.over = true;
      return Call.answered("+OK");
    }
    if (name === "reset") this.#endTransaction();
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
    if (name === "reg.wait" && command.length === 4 && command.slice(2).every((word) => /^\d{1,18}$/.test(word))) return new Wait(command);
    return setsUp(command) ? this.#setUp(command) : new Call(command);
  }

  /** @param {Command} command */
  #setUp(command) {
    const undo = this.#greeting.note(command);
    const call = new Call(command);
    call.setsUp = true;
    call.finish = (reply) => {
      if (errorOf(reply)) undo();
      this.over ||= REFUSED.includes(codeOf(errorOf(reply)));
      return reply;
    };
    return call;
  }

  /** A stamp, unlike a WATCH, outlives the connection. @param {Command} command */
  #watch(command) {
    const call = new Call(["REG.STAMP", ...command.slice(1)]);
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
