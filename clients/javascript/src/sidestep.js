// Serves a user who may only read a call's first key, where its id would leave a receipt. The call becomes
// a transaction with one more step in front. These make its reply what it would have been without that.
"use strict";

const { errorOf, Splitter } = require("./resp.js");

/** Gives the first element of an array, and the array without it. Any other reply stays whole. @param {Buffer} reply */
function split(reply) {
  const header = /^\*(\d+)\r\n/.exec(reply.toString("latin1", 0, 16));
  if (!header) return { first: undefined, rest: reply };
  const [elements, body] = [new Splitter(), reply.subarray(header[0].length)];
  elements.add(body);
  const first = elements.next();
  return { first, rest: Buffer.concat([Buffer.from(`*${Number(header[1]) - 1}\r\n`), body.subarray(first?.length)]) };
}

/** @param {Buffer} reply */
const ofSteps = (reply) => split(reply).rest;

/** @param {Buffer} reply */
const ofCommand = (reply) => (errorOf(reply) ? reply : ofSteps(reply).subarray("*1\r\n".length));

/** @param {string[]} stamps @param {string} aborted @param {Buffer} reply */
function ofGuardedReads(stamps, aborted, reply) {
  const { first, rest } = split(reply);
  return first && String(String(first).match(/(?<=:)\d+/g)) !== String(stamps) ? Buffer.from(aborted) : rest;
}

exports.ofSteps = ofSteps;
exports.ofCommand = ofCommand;
exports.ofGuardedReads = ofGuardedReads;
