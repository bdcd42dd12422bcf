"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { codeOf } = require("./errors.js");
const { Ids } = require("./ids.js");
const { patienceFor, pauseAfter, RefusedGreeting } = require("./link.js");
const { due, keepOrder, markLenient, plan } = require("./order.js");
const { encode, errorOf } = require("./resp.js");
const { askAbout, crossing, markRoaming } = require("./roaming.js");
const { Silence } = require("./wire.js");

/** @import { Call } from "./call.js" */
/** @import { Link } from "./link.js" */

/** More bytes may take a sound link more time to carry than a node is given. */
const LARGE_UPLOAD = 64 << 10;
/** The hold of a survey's first try, which each silence doubles. Only a repeat tells a long count from a dead socket, or from a frozen node behind a balancer. */
const FIRST_COUNT_MS = 2000;
/** It is too far ahead for any register to keep a receipt of it. */
const FAR_ID = "right:9000000000000000";

/** The first that knows chained ids. */
const CHAINS_RELEASE = 8;

/**
 * After a chain has broken, REST_ROUNDS round trips have none. The number of links then doubles with each, up to ALL_ROUNDS.
 * So a pipeline at a limit is not sent whole again and again, and one that met a passing fault soon has its pace back.
 */
const [REST_ROUNDS, ALL_ROUNDS] = [8, 32];

/** Gets one connection's calls answered, by whichever node can. */
class Deliverer {
  #ids = new Ids();
  /** The opening of the link for which the lanes were named. */
  #namedFor = 0;
  /** How often the present batch has met a fence, and silence. */
  #passes = 0;
  #silences = 0;
  /** Those of the present batch that may roam. @type {Call[]} */
  #unsure = [];
  /** The round trips since a chain of the present batch last broke. */
  #unbroken = ALL_ROUNDS;
  #link;
  #timeout;

  /** @param {Link} link @param {number} timeout */
  constructor(link, timeout) {
    this.#link = link;
    this.#timeout = timeout;
  }

  /**
   * Settles every call, and tells whether that was within the timeout since that moment.
   * @param {Call[]} batch @param {number} since @param {boolean} [strict] if set, replies to some calls give the others no more time
   */
  async deliver(batch, since, strict) {
    const allowed = this.#timeout + Math.max(...batch.map((call) => call.hold));
    let deadline = since + allowed;
    let open = batch.filter((call) => !call.reply);
    this.#passes = this.#silences = 0;
    const { roamers } = this.#link.catalog;
    this.#unsure = markRoaming(crossing(batch, roamers), roamers);
    this.#unbroken = ALL_ROUNDS;
    for (let attempt = 0; open.length > 0; attempt++) {
      if (open.every((call) => call.waiting)) [attempt, this.#silences, deadline] = [0, 0, performance.now() + allowed];
      if (attempt > 0) await sleep(Math.max(Math.min(pauseAfter(attempt - 1), deadline - performance.now()), 0));
      const left = deadline - performance.now();
      if (left <= 0 || this.#link.closed) break;
      this.#link.deadline = deadline;
      const sent = due(batch, this.#links());
      const unbroken = (this.#unbroken = Math.min(this.#unbroken + 1, ALL_ROUNDS));
      await this.#attempt(sent, Math.min(patienceFor(this.#silences), left), strict ? 0 : allowed);
      if (this.#unbroken === 0 && markLenient(batch)) this.#unbroken = unbroken;
      deadline = this.#link.deadline;
      keepOrder(batch);
      open = batch.filter((call) => !call.reply);
      if (sent.every((call) => call.reply)) [attempt, deadline] = [-1, strict ? deadline : performance.now() + allowed];
    }
    for (const call of open) call.giveUp(call.trouble);
    if (batch.some((call) => call.doubt)) this.#ids.rename(); // a lane's next id would erase the only record of the outcome
    if (batch[0].setsUp && batch[0].reply && !errorOf(batch[0].reply)) await this.survey();
    return open.length === 0;
  }

  /** Gives how many calls of the next round trip may be named by others. */
  #links() {
    const { release } = this.#link;
    return this.#unbroken < REST_ROUNDS || (release > 0 && release < CHAINS_RELEASE) ? 0 : 2 ** (this.#unbroken - REST_ROUNDS);
  }

  /** Learns of the other nodes, since this one may die before the first command. */
  async survey() {
    if (!this.#link.stale) return;
    try {
      await this.#link.ready(patienceFor(0));
      this.#link.worked();
    } catch (error) {
      this.#link.broke(error);
    }
  }

  /** @param {Call[]} calls @param {number} patience @param {number} renewal the time that each reply leaves the calls behind it */
  async #attempt(calls, patience, renewal) {
    try {
      const sent = await this.#exchange(calls, patience, renewal);
      if (sent.some((call) => !call.reply && ["CLUSTERDOWN", "UNKNOWN"].includes(codeOf(call.trouble)))) this.#link.leave();
      else this.#link.worked();
    } catch (error) {
      if (error instanceof RefusedGreeting && calls[0].setsUp) {
        this.#link.drop();
        return calls[0].giveUp(String(error.cause)); // it is part of the greeting already
      }
      if (error instanceof Silence) this.#silences++;
      const trouble = this.#link.broke(error);
      for (const call of calls) call.trouble = trouble;
    }
  }

  /** @param {Call[]} calls @param {number} patience @param {number} renewal */
  async #exchange(calls, patience, renewal) {
    const link = this.#link;
    if (calls[0].kind === "read" || calls[0].kind === "write") link.key = calls[0].key;
    if (calls[0].kind === "flush") link.mistrust(); // it has one try, so the node must answer first
    await link.ready(patience, !calls[0].setsUp);
    if (calls[0].keys.length > 0) await link.updateCatalog(patience);
    if (calls.some((call) => call.outdated)) return []; // they may be due in another order
    if (this.#unsure.length > 0 && calls[0].keys.length > 0) {
      const anyRoams = await askAbout(this.#unsure, link, patience);
      this.#unsure = [];
      if (anyRoams) return [];
    }
    if (link.release < CHAINS_RELEASE && calls.some((call) => call.follows)) {
      this.#unbroken = 0;
      return [];
    }
    if (this.#namedFor !== link.openings) {
      // Copies of a process that are restored from one snapshot must connect anew, and must not share lanes.
      this.#namedFor = link.openings;
      this.#ids.rename();
    }
    for (const call of calls) if (call.mustTryRight) call.noteRight(await link.ask([["REG.RESOLVE", call.key, FAR_ID]], patience));
    await this.#correctClock(calls, patience);
    const micros = this.#ids.date(this.#passes);
    calls[0].heedClose(); // one that blocks is alone
    if (calls[0].reply) return [];
    const attempts = plan(calls).map(({ call, resolving }) => ({ call, commands: call.attempt(resolving, this.#ids.name, micros) }));
    const upload = attempts.flatMap(({ commands }) => commands);
    if (this.#silences > 0 && encode(upload).length > LARGE_UPLOAD) {
      // This node has just answered, and starting again elsewhere would be as slow.
      patience = Math.max(patience, link.deadline - performance.now());
    }
    link.send(upload);
    for (const { call, commands } of attempts) {
      const hold = call.isSurvey ? Math.min(call.hold, FIRST_COUNT_MS * 2 ** this.#silences) : call.hold;
      call.judge(await link.receive(commands.length, patience, hold));
      if (call.follows && call.refused) this.#unbroken = 0;
      if (!call.served) renewal = 0;
      if (renewal) link.deadline = performance.now() + renewal;
    }
    return attempts.map(({ call }) => call);
  }

  /** @param {Call[]} calls @param {number} patience */
  async #correctClock(calls, patience) {
    const misdated = calls.find((call) => call.misdated);
    if (misdated) {
      // This gives the time that ids are judged by. Most nodes agree on that, unlike on TIME.
      const [reply] = await this.#link.ask([["REG.FLOOR", misdated.key, "IDS"]], patience);
      const millis = /^\*4\r\n.*:(\d+)\r\n$/s.exec(String(reply));
      if (!millis) throw new Error(`the node did not give the time: ${reply}`);
      this.#ids.setClock(Number(millis[1]) * 1000);
    }
    const fence = Math.max(...calls.map((call) => call.fence));
    if (fence > 0) {
      this.#ids.movePast(fence);
      this.#passes++;
    }
    for (const call of calls) [call.fence, call.misdated] = [0, false];
  }
}

exports.Deliverer = Deliverer;
