// Mends how node-redis keeps its listeners. It sends nothing for a channel that has one already, so a further one would miss
// the present state. And it decides what to send by the listeners of calls that have been answered, so calls must take turns.
"use strict";

const { wrapMethod } = require("./divert.js");

const PUB_SUB = /\/@redis\/client\/dist\/lib\/client\/pub-sub\.js$/;
const FAMILIES = ["", "S", "P"];
/** Stands for all of a family's channels. */
const ALL = Symbol("all");

/** Whether the client that is subscribing is one of ours. Its PubSub is private. */
let ours = false;

/** By client and family, the end of each channel's last call that is under way. @type {WeakMap<object, Map<string | symbol, Promise<unknown>>[]>} */
const turnsByClient = new WeakMap();

/**
 * A cluster's calls take turns too, since the one that opens its client for subscriptions would reach that last.
 * @param {RegExp} path that of clients, or of clusters @param {(client: any) => unknown} isOurs
 */
function keepListeners(path, isOurs) {
  for (const [family, prefix] of FAMILIES.entries()) {
    for (const verb of ["SUBSCRIBE", "UNSUBSCRIBE"]) {
      wrapMethod(path, prefix + verb, (client, call, channels, ...rest) => {
        if (!isOurs(client)) return call(channels, ...rest);
        return inTurn(client._self, family, channels, () => asOurs(() => call(channels, ...rest)));
      });
    }
  }
  wrapMethod(PUB_SUB, "subscribe", (pubSub, subscribe, type, channels, listener, wantsBuffers) => {
    const entries = ours ? [channels].flat().map((channel) => pubSub.listeners[type].get(channel)) : [];
    const joined = entries.filter((entry) => entry && !entry.unsubscribing && !(wantsBuffers ? entry.buffers : entry.strings).has(listener));
    for (const entry of joined) entry.unsubscribing = true; // which puts it into the command
    const command = subscribe(type, channels, listener, wantsBuffers);
    for (const entry of joined) entry.unsubscribing = false;
    return command;
  });
}

/** @param {() => Promise<unknown>} call */
function asOurs(call) {
  ours = true;
  try {
    return call();
  } finally {
    ours = false;
  }
}

/**
 * Makes a call once the earlier ones on its channels have ended. One that names no channel is on them all.
 * @param {any} client @param {number} family @param {string | string[] | undefined} channels @param {() => Promise<unknown>} call
 */
function inTurn(client, family, channels, call) {
  const families = turnsByClient.get(client) ?? FAMILIES.map(() => new Map());
  turnsByClient.set(client, families);
  const turns = families[family];
  const names = channels ? [channels].flat().map(String) : [ALL];
  const earlier = channels ? [ALL, ...names].flatMap((name) => turns.get(name) ?? []) : [...turns.values()];
  const callIfOpen = () => (client.isOpen ? call() : Promise.reject(new Error("The client is closed")));
  const outcome = (earlier.length === 0 ? call() : Promise.all(earlier).then(callIfOpen)).finally(() => {
    for (const name of names) if (turns.get(name) === ended) turns.delete(name);
  });
  /** @type {Promise<unknown>} */
  const ended = outcome.catch(() => {});
  for (const name of names) turns.set(name, ended);
  return outcome.then(); // which rejects aloud if the caller ignores it
}

exports.keepListeners = keepListeners;
