"use strict";

const { Catalog } = require("./catalog.js");
const { holdOf, isSurvey, nameOf } = require("./commands.js");
const { BARRED, codeOf, FAILED, fenceOf, masked, MISDATED, REFUSED, unknown, UNKNOWN_FLUSH } = require("./errors.js");
const { lastingId } = require("./ids.js");
const { errorOf, errorReply } = require("./resp.js");
const { ofCommand, ofGuardedReads, ofSteps } = require("./sidestep.js");

/** @import { Command } from "./resp.js" */

const LATE = "TRYAGAIN the command did not reach its register in time, and did not take effect";
const CLOSING = "TRYAGAIN the connection is closing"; // as a node says
const NO_ANSWER = BARRED.filter((code) => code !== "IDREUSED");
const NO_ANSWER_FOR_ALL = [...NO_ANSWER, ...FAILED]; // Another node may have run it for some keys.
const NO_CATALOG = new Catalog();

/** Gives the first error, or else the last reply. @param {Buffer[]} replies */
const outcomeOf = (replies) => replies.find(errorOf) ?? replies[replies.length - 1];

/** One command or transaction, through all its attempts. */
class Call {
  /** What the client gets, once that is settled. @type {Buffer | undefined} */
  reply;
  /** Sees the reply before the client does. @type {(reply: Buffer) => Buffer} */
  finish = (reply) => reply;
  /** For one that blocks, its connection. @type {{ over: boolean } | undefined} */
  session;
  /** Whether it may come before the login. */
  setsUp = false;
  /** Whether the register has run it. */
  served = false;
  /** Whether an attempt with its present id may have run, or may yet. */
  doubt = false;
  /** If set, it may only be resolved, and gets this error unless it ran. */
  stopped = "";
  /** Why the last attempt failed. */
  trouble = LATE;
  /** What its id had to be later than, if that is why. */
  fence = 0;
  /** Whether it needs an id from the cluster's clock. */
  misdated = false;
  id = "";
  /** For a read that may need an id, since a write of its key follows. @type {number | undefined} */
  spareLane;
  /** The saved read or exposed write of its round trip without which it must not run. @type {Call | undefined} */
  follows;
  /** Whether it is a write that tells what its keys hold, with an unlike write of one open behind it in its pipeline. */
  exposed = false;
  /** Set by markLenient. */
  lenient = false;
  /** Whether it is in doubt and may not be sent yet, so that it can only be resolved. */
  stranded = false;
  /** Whether it must keep its place, since a script of it may use other calls' keys. */
  roams = false;
  /** The number of the pipeline that it came in. */
  pipeline = 0;
  /** The reply to a transaction whose guard has failed. */
  aborted = "*-1\r\n";

  #command;
  #steps;
  /** Set if the call gets its id from the package. @type {number | undefined} */
  #lane;
  #doubtBefore = false;
  #resolving = false;
  #redated = false;
  #rightTried = false;
  #moved = false;
  #catalog;
  #release;
  #written;

  /**
   * @param {Command} command
   * @param {Catalog} [catalog]
   * @param {Command[]} [steps] makes it a transaction. The command is then EXEC, with any guards.
   */
  constructor(command, catalog = NO_CATALOG, steps = undefined) {
    const hasID = nameOf(command) === "once";
    this.id = hasID ? (command[1] ?? "") : "";
    this.#command = hasID ? command.slice(2) : command;
    this.#steps = steps;
    this.name = nameOf(this.#command);
    this.isSurvey = isSurvey(this.#command);
    /** Whether its id is the caller's own. */
    this.given = this.id !== "";
    /** The commands of it that run scripts. */
    this.scripts = (steps ?? [this.#command]).filter((step) => step.length > 1 && nameOf(step).startsWith("eval"));
    this.hold = holdOf(command);
    this.#catalog = catalog;
    this.#release = catalog.release;
    const { kind, keys, written, isStep, telling = "" } = this.#describe();
    this.telling = telling;
    this.isStep = isStep;
    this.#written = written;
    /** No one register is known to speak for such a write, so it cannot be resolved. It is only repeated. */
    this.keywise = kind === "keywise" || (keys.length === 0 && (this.given || kind === "write"));
    this.kind = this.keywise || hasID ? "write" : kind;
    this.keys = keys;
    /** The one to which its id belongs. */
    this.key = keys[0] ?? "";
  }

  #describe() {
    return this.#steps ? this.#catalog.describeTransaction(this.#steps, this.#command.slice(1)) : this.#catalog.describe(this.#command);
  }

  /** Whether it has a script of which no node has said that it keeps to its keys. */
  get mayRoam() {
    return this.scripts.some(([, text]) => this.#catalog.roamers.get(text) !== false);
  }

  /** The keys whose data it may give out or move. If they are not known, any argument may be one. */
  get told() {
    if (this.keys.length === 0 && (this.kind === "write" || this.name === "reg.wait")) return (this.#steps ?? [this.#command]).flatMap((step) => step.slice(1));
    return this.kind === "read" || this.telling ? this.keys : [];
  }

  /** Settles it with an error of the package's own, which is judged as a node's would be. @param {string} error */
  refuse(error) {
    this.reply = errorReply(error);
    return this;
  }

  /** Whether a newer release has been met, which may know of more keys in it. The first never changes. */
  get outdated() {
    return this.#release !== this.#catalog.release;
  }

  updateKeys() {
    if (this.outdated && this.keys.length > 0) this.keys = this.#describe().keys;
    this.#release = this.#catalog.release;
  }

  /** Makes a call that needs no node. @param {string} line */
  static answered(line) {
    const call = new Call(["ping"]);
    call.reply = Buffer.from(`${line}\r\n`);
    return call;
  }

  /** The bytes of its words. */
  get size() {
    return (this.#steps ?? [this.#command]).flat().reduce((sum, word) => sum + word.length, 0);
  }

  /** Whether it runs under an id, and so has a fixed place among its key's commands. */
  get ordered() {
    return this.id !== "" || this.#lane !== undefined;
  }

  /** Whether it is open though all is well. */
  get waiting() {
    return !this.reply && !this.trouble;
  }

  /** Whether it has another form to try if its user may only read the first key. */
  get movable() {
    if (this.kind !== "write" || this.#lane === undefined || this.keys.length === 0) return false;
    return this.#written.length > 0 ? this.#written[0] !== this.key : this.#steps !== undefined;
  }

  /** Whether to ask if the user may write the first key. An id that is in doubt could not move. */
  get mustTryRight() {
    return !this.#rightTried && this.movable && this.#written.length > 0;
  }

  /** @param {Buffer[]} replies */
  noteRight([reply]) {
    this.#rightTried = true;
    if (codeOf(errorOf(reply)) === "NOPERM") this.#move(LATE);
  }

  /** Takes the id to the first key that it writes. If it writes none, it reads the guards' stamps instead, with no id. @param {string} error */
  #move(error) {
    [this.id, this.trouble, this.doubt, this.#moved, this.finish] = ["", error, false, true, ofSteps];
    if (!this.#steps) [this.#steps, this.#command, this.finish] = [[this.#command], ["EXEC"], ofCommand];
    if (this.#written.length > 0) {
      this.key = this.#written[0];
      this.#steps.unshift(["REG.FLOOR", this.key]);
      return;
    }
    const [keys, stamps] = [0, 1].map((place) => this.#command.slice(1).filter((_, at) => at % 2 === place));
    this.#steps.unshift(["REG.STAMP", ...keys]);
    this.finish = (reply) => ofGuardedReads(stamps, this.aborted, reply);
    [this.#command, this.kind, this.#lane] = [["EXEC"], "read", undefined];
  }

  /** Gives it a lane for its ids. @param {number} lane */
  identify(lane) {
    this.#lane = lane;
  }

  /** Whether it is a read that has taken an id. That goes as a transaction, whose reply is saved. */
  get savesRead() {
    return this.kind === "read" && this.#lane !== undefined;
  }

  /** Gives a read its spare lane, or takes that away. One that is in doubt keeps its id. @param {boolean} wanted */
  saveReply(wanted) {
    if (this.spareLane === undefined || this.doubt) return;
    this.id = "";
    this.#lane = wanted ? this.spareLane : undefined;
  }

  /** Whether an attempt to run it has just been turned away. */
  get refused() {
    return !this.reply && !this.doubt && !this.#resolving;
  }

  /**
   * Gives the commands of one more attempt. A new id has that name and time.
   * @param {boolean} resolving @param {string} name @param {number} micros @returns {Command[]}
   */
  attempt(resolving, name, micros) {
    if (this.#lane !== undefined) this.id ||= this.keywise ? lastingId(name, this.#lane, micros) : `${name}.${this.#lane}@${micros}`;
    [this.#resolving, this.#doubtBefore, this.doubt] = [resolving, this.doubt, this.id !== "" || this.kind === "flush"];
    if (resolving) return [["REG.RESOLVE", this.key, this.id]];
    const opening = this.#steps ? [["MULTI"], ...this.#steps] : [];
    // An error breaks the chain, so that keepOrder judges it, unless the owner is known to do so.
    const link = this.follows?.lenient && this.follows.kind === "write" ? ">>" : ">";
    const id = this.follows ? `${this.id}${link}${this.follows.id.split("@")[0]}` : this.id;
    if (this.savesRead && !this.#steps) return [["MULTI"], this.#command, ["ONCE", id, "EXEC"]];
    return [...opening, id ? ["ONCE", id, ...this.#command] : this.#command];
  }

  /** An error of the transaction may be for its form or its receipt alone, so the read then goes as it is. @param {Buffer} reply */
  #judgeSavedRead(reply) {
    const error = errorOf(reply);
    if (!error) {
      this.#serve(this.#steps ? reply : reply.subarray("*1\r\n".length));
    } else if (this.#doubtBefore && !(this.#resolving && FAILED.includes(codeOf(error)))) {
      this.giveUp(error); // It may have run, and so may the write behind it.
    } else {
      this.doubt = false;
      this.saveReply(false);
      this.spareLane = undefined;
      this.trouble = LATE;
    }
  }

  /** Takes the replies to an attempt's commands. @param {Buffer[]} replies */
  judge(replies) {
    const reply = outcomeOf(replies);
    const error = errorOf(reply);
    const code = codeOf(error);
    if (code !== "UNKNOWN" && !(this.kind === "flush" && REFUSED.includes(code))) this.doubt = this.#doubtBefore;
    if (code === "UNKNOWN" || REFUSED.includes(code)) this.#postpone(error);
    else if (this.savesRead && (!error || BARRED.includes(code) || FAILED.includes(code))) this.#judgeSavedRead(reply);
    else if (!error && this.given && FAILED.includes(codeOf(this.stopped))) this.giveUp(this.stopped); // it may be the reply to another command
    else if (!error || !this.id) this.#serve(reply);
    else if (code === "NOTAPPLIED") this.#renew(error);
    else this.#judgeFailure(reply, error, code);
  }

  /** @param {string} error */
  #postpone(error) {
    this.trouble = error;
    if (!this.doubt && this.#lane !== undefined) this.id = ""; // which would age, until a fence refused it
  }

  /** The id is closed: no attempt with it has run, or will. @param {string} error */
  #renew(error) {
    this.doubt = false;
    if (this.stopped || this.#lane === undefined) this.giveUp(this.stopped || error);
    else [this.id, this.trouble, this.fence] = ["", LATE, fenceOf(error)];
  }

  /** @param {Buffer} reply @param {string} error @param {string} code */
  #judgeFailure(reply, error, code) {
    if (code === "NOPERM" && this.movable && (!this.doubt || this.#written.length === 0)) {
      this.#move(error);
    } else if ((this.#resolving && BARRED.includes(code)) || (this.keywise && (this.doubt || this.given))) {
      this.giveUp(error);
    } else if (this.given && BARRED.includes(code)) {
      // Resolving would close the id, or give another command's reply.
      this.doubt &&= code !== "IDREUSED";
      this.giveUp(error);
    } else if (this.#resolving || (FAILED.includes(code) && !this.doubt && !this.given)) {
      this.#serve(reply);
    } else if (this.doubt || !BARRED.includes(code)) {
      // Only the register can tell an error that it has saved from one of this attempt alone.
      [this.doubt, this.stopped, this.trouble] = [true, error, error];
      if (this.keywise) this.giveUp(error);
    } else if (MISDATED.includes(code) && this.#lane !== undefined && !this.#redated) {
      [this.id, this.trouble, this.misdated, this.#redated] = ["", error, true, true];
    } else {
      this.giveUp(error);
    }
  }

  /** @param {Buffer} reply */
  #serve(reply) {
    [this.reply, this.served, this.doubt] = [this.finish(reply), true, false];
  }

  /** Leaves only the question whether an earlier attempt ran. @param {string} error */
  stop(error) {
    if (this.doubt) this.stopped ||= error;
    else this.giveUp(error);
  }

  /** Makes no further attempt for a caller that has stopped waiting. */
  heedClose() {
    if (this.session?.over) this[this.given ? "giveUp" : "stop"](CLOSING);
  }

  /** Forgets the reply of a read. */
  reopen() {
    [this.reply, this.served, this.trouble] = [undefined, false, "TRYAGAIN an earlier command on the key was held up"];
  }

  /** @param {string} error */
  giveUp(error) {
    // The caller may have sent an id of its own before, and a refusal says nothing of that.
    const repeat = this.given && REFUSED.includes(codeOf(error));
    if (this.doubt && this.kind === "flush") {
      error = UNKNOWN_FLUSH;
    } else if (this.given && this.kind === "write" && (this.keywise ? NO_ANSWER_FOR_ALL : NO_ANSWER).includes(codeOf(error))) {
      error = `${unknown(this.id)} (this try got ${error})`;
    } else if ((this.doubt && this.ordered) || (repeat && this.kind === "write")) {
      // A write behind a saved read may have left the value only in that read's receipt.
      // No fence refuses an id in this spelling.
      error = unknown(this.#lane === undefined ? this.id : this.id.replace("@", ":"));
      if (this.#moved) error += " at the first key that it writes";
    } else if (nameOf(this.#command) === "reg.resolve") {
      error = unknown(this.#command[2] ?? "");
    } else if (codeOf(error) === "UNKNOWN" && this.kind === "read") {
      error = "CLUSTERDOWN the read got no answer";
    }
    this.reply = this.finish(errorReply(masked(error)));
  }
}

const WAIT_STEP_MS = 750;

/** A REG.WAIT, in steps that are short enough to tell a frozen node from a key that does not change. */
class Wait extends Call {
  #start;
  #end;
  #until;
  #unchanged;

  /** @param {Command} command @param {Call["session"]} session */
  constructor(command, session) {
    super(command);
    this.session = session;
    this.hold = WAIT_STEP_MS;
    this.#start = command.slice(0, 3);
    this.#end = command.slice(4);
    this.#until = performance.now() + Number(command[3]);
    this.#unchanged = `*2\r\n:${BigInt(command[2])}\r\n`;
  }

  /** It takes nothing, so it gets one answer from a node. */
  heedClose() {
    if (this.waiting) super.heedClose();
  }

  attempt() {
    const left = Math.max(Math.ceil(this.#until - performance.now()), 0);
    return [[...this.#start, String(Math.min(left, WAIT_STEP_MS)), ...this.#end]];
  }

  /** @param {Buffer[]} replies */
  judge(replies) {
    const unchanged = replies[0].toString("latin1", 0, this.#unchanged.length) === this.#unchanged;
    if (!unchanged || performance.now() >= this.#until) super.judge(replies);
    else this.trouble = "";
  }
}

exports.Call = Call;
exports.Wait = Wait;
