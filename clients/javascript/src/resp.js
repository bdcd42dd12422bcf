// As much of RESP as it takes to find where values end, and to rewrite commands.

/** @typedef {string[]} Command Its words have one character for each byte. */

/** @param {string} text */
export const wordOf = (text) => Buffer.from(text).toString("latin1");

/** @param {string} word */
export const bulk = (word) => `$${word.length}\r\n${word}\r\n`;

/** @param {Command[]} commands */
export function encode(commands) {
  let encoded = "";
  for (const command of commands) {
    encoded += `*${command.length}\r\n`;
    for (const word of command) encoded += bulk(word);
  }
  return Buffer.from(encoded, "latin1");
}

/** @param {string} line */
export const errorReply = (line) => Buffer.from(`-${line.replace(/[\r\n]/g, " ")}\r\n`);

/** Gives an error's text, and "" for any other reply. @param {Buffer} reply */
export const errorOf = (reply) => (reply[0] === 0x2d ? reply.toString("utf8", 1, reply.length - 2) : "");

/** Collects bytes, and hands them out as whole values. */
export class Splitter {
  /** @type {Buffer[]} */
  #chunks = [];

  /** @param {Buffer} chunk */
  add(chunk) {
    this.#chunks.push(chunk);
  }

  /** @returns {Buffer | undefined} */
  next() {
    const bytes = this.#chunks.length === 1 ? this.#chunks[0] : Buffer.concat(this.#chunks);
    const end = valueEnd(bytes);
    this.#chunks = end === bytes.length ? [] : [bytes.subarray(end)];
    return end === 0 ? undefined : bytes.subarray(0, end);
  }
}

/** Gives 0 if the first value is not whole yet. @param {Buffer} bytes */
function valueEnd(bytes) {
  let at = 0;
  for (let left = 1; left > 0; left--) {
    const lineEnd = bytes.indexOf(0x0a, at);
    if (lineEnd < 0) return 0;
    const kind = String.fromCharCode(bytes[at]);
    const count = "$=*~%>".includes(kind) ? Number(bytes.toString("latin1", at + 1, lineEnd - 1)) : -1;
    at = lineEnd + 1;
    if (count < 0) continue;
    if (kind === "$" || kind === "=") at += count + 2;
    else left += kind === "%" ? 2 * count : count;
  }
  return at <= bytes.length ? at : 0;
}

/** Gives the words of a whole command. @param {Buffer} bytes @returns {Command} */
export function wordsOf(bytes) {
  const [encoded, words] = [bytes.toString("latin1"), /** @type {Command} */ ([])];
  for (let at = encoded.indexOf("\n") + 1; at < encoded.length; ) {
    const start = encoded.indexOf("\n", at) + 1;
    const end = start + Number(encoded.slice(at + 1, start - 2));
    words.push(encoded.slice(start, end));
    at = end + 2;
  }
  return words;
}
