// node-redis sends nothing for a channel that has a listener already, so a further one would miss the present state.
import { diversionOf, wrapMethod } from "./divert.js";

const PUB_SUB = /\/@redis\/client\/dist\/lib\/client\/pub-sub\.js$/;

/** Whether the client that is subscribing is one of ours. Its PubSub is private. */
let ours = false;

/** Has such a channel subscribed to again. @param {RegExp} clientPath */
export function subscribeForEachListener(clientPath) {
  for (const name of ["SUBSCRIBE", "SSUBSCRIBE", "PSUBSCRIBE"]) {
    wrapMethod(clientPath, name, (client, subscribe, ...args) => {
      ours = diversionOf(client.options?.socket) !== undefined;
      try {
        return subscribe(...args);
      } finally {
        ours = false;
      }
    });
  }
  wrapMethod(PUB_SUB, "subscribe", (pubSub, subscribe, type, channels, listener, wantsBuffers) => {
    /** @param {any} entry @returns {Set<unknown>} */
    const setOf = (entry) => (wantsBuffers ? entry.buffers : entry.strings);
    const entries = ours ? [channels].flat().map((channel) => pubSub.listeners[type].get(channel)) : [];
    const joined = entries.filter((entry) => entry && !entry.unsubscribing && !setOf(entry).has(listener));
    for (const entry of joined) entry.unsubscribing = true; // which puts it into the command
    const command = subscribe(type, channels, listener, wantsBuffers);
    for (const entry of joined) entry.unsubscribing = false;
    if (joined.length === 0) return command;
    // It is added at once, or the channel would end if the earlier listener left meanwhile.
    const sets = joined.map((entry) => setOf(entry).add(listener));
    return {
      ...command,
      resolve() {
        const left = sets.filter((set) => !set.has(listener));
        command.resolve();
        for (const set of left) set.delete(listener);
      },
      reject(/** @type {unknown} */ error) {
        for (const set of sets) set.delete(listener);
        command.reject(error);
      },
    };
  });
}
