import { holdOf, keyOf, kindOf, nameOf } from "./commands.js";
import { errorOf, errorReply } from "./resp.js";

/** @import { Command } from "./resp.js" */

/** Another attempt may do better. */
const PASSING = /^(UNKNOWN|TRYAGAIN|CLUSTERDOWN) /;
/** This attempt did not run, and nothing is said of earlier ones. */
const BARRED = /^(NOSCRIPT|NOAUTH|NOPERM|OOM|DAMAGED|IDEXPIRED|ERR the operation id is dated) /;
/** No attempt with this id has run or will, so the call needs a later one. */
const FENCED = /^NOTAPPLIED .* later than (\d+)$/;
const LATE = "TRYAGAIN the command reached its register too late, and did not take effect";
const OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect";

/** @param {string} error */
const unmask = (error) => error.replace(/^ERR (?=(TRYAGAIN|CLUSTERDOWN) )/, "");
/** At the bare words a client would send its pipeline again, and that would get new ids. @param {string} error */
const mask = (error) => error.replace(/^(?=(TRYAGAIN|CLUSTERDOWN) )/, "ERR ");

/** One command or transaction, through all its attempts. */
export class Call {
  /** What the client gets, once that is settled. @type {Buffer | undefined} */
  reply;
  /** Whether the reply is the command's own. */
  served = false;
  /** Why the last attempt failed. */
  trouble = "";
  /** Whether the commands behind this one depend on its reply. */
  endsBatch = false;
  /** Set if the call gets its id from the package. */
  lane = "";
  id = "";
  /** What the last attempt's id had to be later than, if that is why it failed. */
  fence = 0;
  /** Sees the reply before the client does. @type {(reply: Buffer) => Buffer} */
  finish = (reply) => reply;

  #command;
  #steps;
  /** The attempts that may have run. */
  #unanswered = 0;
  #resolving = false;

  /**
   * @param {Command} command
   * @param {Command[]} [steps] makes it a transaction. The command is then EXEC, with any guards.
   */
  constructor(command, steps) {
    const hasID = nameOf(command) === "once";
    this.id = hasID ? command[1] : "";
    this.#command = hasID ? command.slice(2) : command;
    this.#steps = steps;
    this.hold = holdOf(command);
    this.key = keyOf(steps?.[0] ?? command);
    const writes = steps?.some((step) => kindOf(step) === "write") || this.#command.length > 1;
    this.kind = steps === undefined ? kindOf(command) : writes || hasID ? "write" : "read";
  }

  /** Makes a call that needs no node. @param {string} line */
  static answered(line) {
    const call = new Call(["ping"]);
    call.reply = Buffer.from(`${line}\r\n`);
    return call;
  }

  /** A read takes an id by becoming a transaction. @param {string} lane */
  identify(lane) {
    this.lane = lane;
    if (this.kind === "read" && this.#steps === undefined) {
      const finish = this.finish;
      [this.#steps, this.#command] = [[this.#command], ["EXEC"]];
      this.finish = (reply) => finish(errorOf(reply) ? reply : reply.subarray("*1\r\n".length));
    }
  }

  /** Gives the commands of one more attempt. @param {number} micros dates a new id. @returns {Command[]} */
  attempt(micros) {
    this.#unanswered++;
    this.fence = 0;
    if (this.lane) this.id ||= `${this.lane}@${micros}`;
    if (this.#resolving) return [["REG.RESOLVE", this.key, this.id]];
    const last = this.id ? ["ONCE", this.id, ...this.#command] : this.#command;
    return this.#steps ? [["MULTI"], ...this.#steps, last] : [last];
  }

  /** Takes the replies to those commands. @param {Buffer[]} replies */
  judge(replies) {
    const refusedStep = replies.slice(0, -1).find(errorOf);
    const reply = refusedStep ?? replies[replies.length - 1];
    const error = refusedStep || !this.id ? unmask(errorOf(reply)) : errorOf(reply);
    if (!error.startsWith("UNKNOWN ")) this.#unanswered--;
    if (PASSING.test(error)) {
      this.trouble = error;
    } else if (this.#resolving && error.startsWith("NOTAPPLIED ")) {
      this.#unanswered = 0;
      if (!BARRED.test(this.trouble)) this.trouble = OVERTAKEN;
      this.giveUp();
    } else if (this.lane && FENCED.test(error)) {
      this.fence = Number(error.replace(FENCED, "$1"));
      [this.id, this.#unanswered, this.trouble] = ["", 0, LATE];
    } else if (this.#inDoubt && BARRED.test(error)) {
      this.trouble = error;
      if (this.#resolving) this.giveUp();
      else this.stopRunning();
    } else {
      [this.reply, this.served] = [this.finish(reply), true];
    }
  }

  /** Leaves only the question whether an earlier attempt ran. */
  stopRunning() {
    if (this.#inDoubt) this.#resolving = true;
    else this.giveUp();
  }

  /** Forgets the reply of a read. */
  reopen() {
    [this.reply, this.served, this.trouble] = [undefined, false, "TRYAGAIN an earlier command on the key was held up"];
  }

  giveUp() {
    const unknown = `UNKNOWN the write may or may not have taken effect; its last attempt got: ${this.trouble}`;
    this.reply = this.finish(errorReply(this.#inDoubt ? unknown : mask(this.trouble)));
  }

  get #inDoubt() {
    return this.kind === "write" && this.#unanswered > 0;
  }
}
