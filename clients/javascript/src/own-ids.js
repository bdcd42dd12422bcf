// Leaves a write under the caller's own id in doubt when the library fails by itself, as when it finds no connection. No socket sees such a command.
"use strict";

const { codeOf, messageOf, REFUSED, unknown } = require("./errors.js");

const ID_POSITIONS = new Map([["once", 1], ["reg.resolve", 2]]);
/** A socket gives none of these for the caller's id, so they were a greeting's. */
const OF_A_GREETING = [...REFUSED, "WRONGPASS", "NOAUTH", "NOPERM"];

/** Gives the id that a command has from its caller, with a character for each byte. @param {ArrayLike<any>} words */
function ownIdOf(words) {
  const position = ID_POSITIONS.get(String(words[0]).toLowerCase());
  const id = position && words[position];
  return id ? (Buffer.isBuffer(id) ? id : Buffer.from(String(id))).toString("latin1") : undefined;
}

/** Gives what a command with that id is told of an error. @param {string} id @param {unknown} error @param {boolean} isReply */
function errorFor(id, error, isReply) {
  const text = messageOf(error);
  const stands = codeOf(text) === "UNKNOWN" || (isReply && !OF_A_GREETING.includes(codeOf(text)));
  return stands ? error : new Error(`${unknown(id)} (this try got ${text})`, { cause: error });
}

exports.ownIdOf = ownIdOf;
exports.errorFor = errorFor;
