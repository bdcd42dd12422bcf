// As much of RESP as it takes to find where values end, and to rewrite commands.
"use strict";

/** @typedef {string[]} Command Its words have one character for each byte. */

/** @param {string} text */
const wordOf = (text) => Buffer.from(text).toString("latin1");

/** @param {string} word */
const bulk = (word) => `$${word.length}\r\n${word}\r\n`;

/** @param {Command[]} commands */
function encode(commands) {
  let encoded = "";
  for (const command of commands) {
    encoded += `*${command.length}\r\n`;
    for (const word of command) encoded += bulk(word);
  }
  return Buffer.from(encoded, "latin1");
}

/** @param {string} line */
const errorReply = (line) => Buffer.from(`-${line.replace(/[\r\n]/g, " ")}\r\n`);

/** Gives an error's text, and "" for any other reply. @param {Buffer} reply */
const errorOf = (reply) => (reply[0] === 0x2d ? reply.toString("utf8", 1, reply.length - 2) : "");

/** Collects bytes, and hands them out as whole values. */
class Splitter {
  /** Its first #length bytes are held, and the rest is room. What has been handed out is never overwritten. @type {Buffer} */
  #buffer = Buffer.alloc(0);
  #length = 0;
  /** How far the first value has been read, and how many values it lacks there. */
  #at = 0;
  #left = 1;

  /** @param {Buffer} chunk */
  add(chunk) {
    const length = this.#length + chunk.length;
    if (this.#length === 0) this.#buffer = chunk;
    else if (length > this.#buffer.length) this.#buffer = Buffer.concat([this.#buffer.subarray(0, this.#length), chunk], 2 * length);
    else chunk.copy(this.#buffer, this.#length);
    this.#length = length;
  }

  /** Gives nothing if the first value is not whole yet. @returns {Buffer | undefined} */
  next() {
    const bytes = this.#buffer;
    while (this.#left > 0) {
      const lineEnd = this.#at < this.#length ? bytes.indexOf(0x0a, this.#at) : -1; // the room holds zeros
      if (lineEnd < 0) return undefined;
      const kind = String.fromCharCode(bytes[this.#at]);
      const count = "$=*~%>".includes(kind) ? Number(bytes.toString("latin1", this.#at + 1, lineEnd - 1)) : -1;
      this.#at = lineEnd + 1;
      this.#left--;
      if (count < 0) continue;
      if (kind === "$" || kind === "=") this.#at += count + 2;
      else this.#left += kind === "%" ? 2 * count : count;
    }
    const end = this.#at;
    if (end > this.#length) return undefined;
    [this.#buffer, this.#length, this.#at, this.#left] = [bytes.subarray(end), this.#length - end, 0, 1];
    return bytes.subarray(0, end);
  }
}

/** Gives the words of a whole command. @param {Buffer} bytes @returns {Command} */
function wordsOf(bytes) {
  const [encoded, words] = [bytes.toString("latin1"), /** @type {Command} */ ([])];
  for (let at = encoded.indexOf("\n") + 1; at < encoded.length; ) {
    const start = encoded.indexOf("\n", at) + 1;
    const end = start + Number(encoded.slice(at + 1, start - 2));
    words.push(encoded.slice(start, end));
    at = end + 2;
  }
  return words;
}

/** Gives a reply that has no line ends within its words. Maps are arrays. @param {Buffer} bytes @returns {any} */
function decode(bytes) {
  const lines = bytes.toString("latin1").split("\r\n").values();
  /** @returns {unknown} */
  const following = () => {
    const line = lines.next().value ?? "";
    const [kind, rest] = [line[0], line.slice(1)];
    if ("*~%".includes(kind)) return Array.from({ length: Number(rest) * (kind === "%" ? 2 : 1) }, following);
    return kind === ":" ? Number(rest) : kind === "$" && rest !== "-1" ? lines.next().value : rest;
  };
  return following();
}

exports.wordOf = wordOf;
exports.bulk = bulk;
exports.encode = encode;
exports.errorReply = errorReply;
exports.errorOf = errorOf;
exports.Splitter = Splitter;
exports.wordsOf = wordsOf;
exports.decode = decode;
