// What an error says about the attempt that got it. Only its code counts: see clients/SPEC.md.
"use strict";

const { isUtf8 } = require("node:buffer");
const { errorOf } = require("./resp.js");

/** This attempt did not run. At these bare words a client would send its pipeline again, and that would get new ids. */
const REFUSED = ["TRYAGAIN", "CLUSTERDOWN"];
/** The register's clock does not fit the id. */
const MISDATED = ["IDEXPIRED", "IDAHEAD"];
/** This attempt did not run, and nothing is said of earlier ones. */
const BARRED = [...MISDATED, "IDREUSED", "NOSCRIPT", "NOAUTH", "NOPERM", "OOM", "DAMAGED"];
/** The command's own failure, which changed nothing. */
const FAILED = ["ERR", "WRONGTYPE", "CROSSSLOT", "EXECABORT"];

/** It quotes no other error unless the id is the caller's, since libraries act on words such as NOSCRIPT wherever they stand. */
const UNKNOWN = "UNKNOWN the write may or may not have taken effect; resolve id=";

const UNKNOWN_FLUSH = "UNKNOWN the flush may have deleted keys, or may yet";

/** @param {string} error */
function codeOf(error) {
  if (error.endsWith(" (IDAHEAD)")) return "IDAHEAD";
  const [first, second] = error.split(" ", 2);
  return first === "ERR" && REFUSED.includes(second) ? second : first;
}

/** With WRONGTYPE, these are the errors that Valkey gives for the data itself. */
const OF_THE_DATA = [
  "ERR no such key",
  "ERR index out of range",
  "ERR value is not an integer or out of range",
  "ERR value is not a valid float",
  "ERR hash value is not an integer",
  "ERR hash value is not a float",
  "ERR increment or decrement would overflow",
  "ERR increment would produce NaN or Infinity",
  "ERR resulting score is not a number (NaN)",
];

/** A node ends other errors so that Valkey would give too, such as a script's own. */
const MARK = " (ORDINARY)";

/** The replies that have had it. @type {WeakSet<Buffer>} */
const ordinary = new WeakSet();

/** Gives a reply as the program is to get it. @param {Buffer} reply */
function unmarked(reply) {
  if (!errorOf(reply).endsWith(MARK)) return reply;
  const bare = Buffer.concat([reply.subarray(0, -MARK.length - 2), reply.subarray(-2)]);
  ordinary.add(bare);
  return bare;
}

/** @param {Buffer} reply */
const isOrdinary = (reply) => ordinary.has(reply);

/** Tells whether it is an error that may stand in place of what a key holds. @param {Buffer} reply */
function withholds(reply) {
  const error = errorOf(reply);
  return error !== "" && !ordinary.has(reply) && codeOf(error) !== "WRONGTYPE" && !OF_THE_DATA.includes(error);
}

/** Gives the time that ends a NOTAPPLIED, or 0. @param {string} error */
const fenceOf = (error) => Number(/ (\d+)$/.exec(error)?.[1] ?? 0);

/** @param {string} error */
const masked = (error) => (REFUSED.includes(error.split(" ", 1)[0]) ? `ERR ${error}` : error);

/** @param {string} byte */
const escaped = (byte) => `%${Buffer.from(byte, "latin1").toString("hex").toUpperCase()}`;

/** @param {string} escape */
const unescaped = (escape) => Buffer.from(escape.slice(1), "hex").toString("latin1");

/** An id may have any bytes, and an error is text. So all but the plainest are written as in a URL. @param {string} id */
const unknown = (id) => UNKNOWN + id.replace(/[^\w.~:@-]/g, escaped);

/** @param {unknown} error */
const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Gives the id of the write if an error says that its outcome is unknown. One that is not UTF-8 comes as a Buffer.
 * @param {unknown} error
 */
function unknownId(error) {
  const message = messageOf(error);
  if (!message.startsWith(UNKNOWN)) return undefined;
  const [spelled] = message.slice(UNKNOWN.length).split(" ", 1);
  const id = Buffer.from(spelled.replace(/%[\dA-F]{2}/g, unescaped), "latin1");
  return isUtf8(id) ? String(id) : id;
}

exports.REFUSED = REFUSED;
exports.MISDATED = MISDATED;
exports.BARRED = BARRED;
exports.FAILED = FAILED;
exports.UNKNOWN_FLUSH = UNKNOWN_FLUSH;
exports.codeOf = codeOf;
exports.unmarked = unmarked;
exports.isOrdinary = isOrdinary;
exports.withholds = withholds;
exports.fenceOf = fenceOf;
exports.masked = masked;
exports.unknown = unknown;
exports.messageOf = messageOf;
exports.unknownId = unknownId;
