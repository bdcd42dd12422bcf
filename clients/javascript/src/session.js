"use strict";

const { Call, Wait } = require("./call.js");
const { greets, isBlockingPop, nameOf, nameWithSource, setsUp, standsAlone } = require("./commands.js");
const { codeOf, REFUSED, withholds } = require("./errors.js");
const { Unread, UNREAD } = require("./order.js");
const { popOf } = require("./pop.js");
const { bulk, errorOf, Splitter, wordOf, wordsOf } = require("./resp.js");

/** @import { Carryover } from "./carryover.js" */
/** @import { Greeting } from "./greeting.js" */
/** @import { Nodes } from "./nodes.js" */
/** @import { Command } from "./resp.js" */

/** A batch is written whole before its replies are read, so it must fit in the socket's buffers. */
const [MAX_BATCH, MAX_BATCH_BYTES] = [1024, 64 << 10];

/** Commands share a batch, and so a deadline, if they came within this share of the timeout. */
const TOGETHER = 0.1;

/** What these get within a transaction, but for a bare DISCARD. */
const MISPLACED = new Map([
  ["multi", "-ERR MULTI calls can not be nested"],
  ["discard", "-ERR wrong number of arguments for 'discard' command"],
]);

/** Tells whether it has been refused or may yet be, which aborts the transaction of a WATCH before it. A library answers NOSCRIPT. @param {Call} call */
const mayDoom = (call) => !greets(call.name) && (!call.reply || (withholds(call.reply) && codeOf(errorOf(call.reply)) !== "NOSCRIPT"));

/** Turns one connection's commands into calls that any node can run, and keeps the state that a node would. */
class Session {
  /** Whether the connection should close once it owes no reply. */
  over = false;
  /** Whether it has closed, so that no reply reaches the client. */
  closed = false;
  /** Whether the user has the right to EVAL, and to EVAL_RO. @type {Map<string, boolean>} */
  mayRun = new Map();

  #nodes;
  #greeting;
  #carryover;
  #entry;
  #input = new Splitter();
  /** The commands from #first on are waiting. @type {{ command: Command, arrived: number, pipeline: number }[]} */
  #commands = [];
  #first = 0;
  /** The number of the latest pipeline, and whether more commands may join it. */
  #pipeline = 0;
  #pipelineOpen = false;
  #unread = new Unread();
  /** @type {Command[] | undefined} */
  #transaction;
  /** Whether a command within it has been refused. */
  #doomed = false;

  /**
   * @param {Nodes} nodes @param {Greeting} greeting @param {Carryover} carryover
   * @param {() => string} [entry] for a cluster client, gives the one node that it is to see
   */
  constructor(nodes, greeting, carryover, entry) {
    this.#nodes = nodes;
    this.#greeting = greeting;
    this.#carryover = carryover;
    this.#entry = entry;
  }

  /** @param {Buffer} bytes */
  add(bytes) {
    this.#input.add(bytes);
    const arrived = performance.now();
    if (!this.#pipelineOpen) this.#openPipeline();
    for (let value; (value = this.#input.next()); ) this.#commands.push({ command: wordsOf(value), arrived, pipeline: this.#pipeline });
  }

  /**
   * Callers share the connection, so a pipeline is what is written before the program next waits for an event.
   * A tick that a microtask asks for comes once all microtasks have run.
   */
  #openPipeline() {
    this.#pipeline++;
    this.#pipelineOpen = true;
    queueMicrotask(() => process.nextTick(() => (this.#pipelineOpen = false)));
  }

  get inTransaction() {
    return this.#transaction !== undefined;
  }

  /** When the next command came. */
  get arrived() {
    return this.#commands[this.#first].arrived;
  }

  /** Gives the next command, until skip. @returns {Command | undefined} */
  peek() {
    return this.#commands[this.#first]?.command;
  }

  skip() {
    if (2 * ++this.#first >= this.#commands.length) [this.#commands, this.#first] = [this.#commands.slice(this.#first), 0];
  }

  /**
   * Gives the calls to send together. The last batch must be settled, since this one uses its lanes again.
   * @param {number} since @param {number} timeout @param {string} failure that of the request for the catalog, which they then get
   */
  nextBatch(since, timeout, failure) {
    /** @type {Call[]} */
    const batch = [];
    let size = 0;
    for (let command = this.peek(); command && batch.length < MAX_BATCH; command = this.peek()) {
      size += command.reduce((sum, word) => sum + word.length, 0);
      const alone = standsAlone(command);
      const apart = size > MAX_BATCH_BYTES || alone || this.arrived > since + TOGETHER * timeout || (!failure && (this.#nodes.catalog.lacks(command) || this.unknownRight(command)));
      if (batch.length > 0 && apart) break;
      if (this.#carryover.guards.length > 0 && this.#endsTransaction(command) && batch.some(mayDoom)) break;
      const call = this.#translate(this.mayRun.get(nameWithSource(command)) === false ? command : this.#nodes.scripts.spellOut(command));
      call.pipeline = this.#commands[this.#first].pipeline;
      batch.push(call);
      this.skip();
      if (alone) break;
    }
    this.#identify(batch);
    if (failure) for (const call of batch) if (!call.reply) call.giveUp(failure);
    for (const call of batch) {
      if (this.#unread.stops(call)) call.giveUp(UNREAD);
      this.#unread.note(call);
    }
    return batch;
  }

  /** Takes a settled batch. The rest of its last pipeline must not destroy what it has failed to tell, nor a transaction rely on it. @param {Call[]} batch */
  noteFailures(batch) {
    if (!this.closed && this.#carryover.guards.length > 0 && batch.some(mayDoom)) this.#carryover.watchRefused = true;
    for (const call of batch) this.#unread.note(call);
  }

  /** Gives the command to try before this one is spelled out, if any. @param {Command} command */
  unknownRight(command) {
    const name = nameWithSource(command);
    return this.mayRun.has(name) ? "" : name;
  }

  /** Gives out the lanes. @param {Call[]} batch */
  #identify(batch) {
    const written = new Set();
    let lane = 0;
    for (const call of batch.toReversed()) {
      if (call.kind === "write") for (const key of call.keys) written.add(key);
      if (call.id) continue;
      if (call.kind === "write") call.identify(lane++);
      else if (call.kind === "read" && call.isStep && call.keys.length === 1 && written.has(call.key)) call.spareLane = lane++;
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
    if (name === "multi" && command.length === 1) {
      this.#transaction = [];
      return Call.answered("+OK");
    }
    if (name === "unwatch" && command.length === 1) {
      this.#endTransaction();
      return Call.answered("+OK");
    }
    if (name === "watch") return this.#stamp(command);
    if (this.#entry && name === "cluster" && nameOf(command, 1) === "slots") return this.#routes(this.#entry);
    if (name === "reg.wait" && command.length >= 4 && command.slice(2, 4).every((word) => /^\d{1,18}$/.test(word))) return new Wait(command, this);
    if (isBlockingPop(command)) return popOf(command, this.#nodes.catalog, this);
    if (name === "script" && nameOf(command, 1) === "exists") {
      return Object.assign(new Call(command, this.#nodes.catalog), { finish: (/** @type {Buffer} */ reply) => this.#nodes.scripts.vouch(command.slice(2), reply) });
    }
    return setsUp(command) ? this.#setUp(command) : new Call(command, this.#nodes.catalog);
  }

  /** @param {Command} command */
  #setUp(command) {
    const undo = this.#greeting.note(command);
    this.mayRun.clear();
    const call = new Call(command);
    call.setsUp = true;
    call.finish = (reply) => {
      if (errorOf(reply)) undo();
      this.over ||= REFUSED.includes(codeOf(errorOf(reply)));
      return reply;
    };
    return call;
  }

  /**
   * A cluster client is shown one node, with every slot. It then has no choice of connection by which to
   * reorder a key's commands, to part a WATCH from its EXEC, or to report on only a part of a pipeline.
   * @param {() => string} entry is known as soon as a node has told which cluster it is of
   */
  #routes(entry) {
    const render = () => {
      const [, host, port] = /^(.*):(\d+)$/.exec(wordOf(entry())) ?? [];
      return Buffer.from(`*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n${bulk(host)}:${port}\r\n${bulk("0".repeat(40))}`, "latin1");
    };
    const call = new Call(["CLUSTER", "ID"]);
    if (this.#nodes.cluster) call.reply = render();
    call.finish = (reply) => (errorOf(reply) ? reply : render());
    return call;
  }

  /** A stamp, unlike a WATCH, outlives the connection. @param {Command} command */
  #stamp(command) {
    const keys = [...new Set(command.slice(1))];
    const call = new Call(["REG.STAMP", ...keys], this.#nodes.catalog);
    call.finish = (reply) => {
      if (this.closed) return reply; // the caller has the library's error, or the library sends it again
      this.#carryover.watcher = this;
      this.#carryover.watchRefused ||= errorOf(reply) !== "";
      if (errorOf(reply)) return reply;
      for (const [at, [, stamp]] of [...String(reply).matchAll(/:(\d+)/g)].entries()) this.#carryover.guards.push(keys[at], stamp);
      return Buffer.from("+OK\r\n");
    };
    return call;
  }

  /** @param {Command} command */
  #endsTransaction(command) {
    return this.inTransaction && nameOf(command, nameOf(command) === "once" ? 2 : 0) === "exec";
  }

  /** @param {Command} command @param {Command[]} steps */
  #queue(command, steps) {
    const name = nameOf(command, nameOf(command) === "once" ? 2 : 0);
    if (name === "discard" && command.length === 1) {
      this.#endTransaction();
      return Call.answered("+OK");
    }
    const misplaced = MISPLACED.get(name);
    if (misplaced) {
      this.#doomed = true;
      return Call.answered(misplaced);
    }
    if (name !== "exec") {
      steps.push(command);
      return Call.answered("+QUEUED");
    }
    const [guards, refused] = [this.#carryover.guards, this.#carryover.watchRefused || this.#doomed];
    this.#endTransaction();
    const call = new Call([...command, ...guards], this.#nodes.catalog, steps);
    if (refused) return call.refuse("EXECABORT Transaction discarded because of previous errors.");
    if (this.#greeting.resp3) call.aborted = "_\r\n";
    return call;
  }

  #endTransaction() {
    [this.#transaction, this.#doomed] = [undefined, false];
    this.#carryover.unwatch();
  }
}

exports.Session = Session;
