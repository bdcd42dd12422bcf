// Notices a stock client that is made from only a part of the package's options. Its writes would have no ids.
"use strict";

/** @import { Grid } from "./grid.js" */

const MAX_ADDRESSES = 1024;

/** The addresses that have been read from options. @type {Map<string, Grid>} */
const picked = new Map();
/** Those whose options a client has taken whole. @type {WeakSet<Grid>} */
const taken = new WeakSet();

/** Has the fields that hold an address note that they are read. @param {Record<string, any>} holder @param {string} address @param {Grid} grid */
function watchAddress(holder, address, grid) {
  for (const name of ["host", "port", "url"].filter((name) => holder[name])) {
    let value = holder[name];
    const get = () => {
      if (picked.size >= MAX_ADDRESSES) picked.clear();
      picked.set(address, grid);
      return value;
    };
    const set = (/** @type {unknown} */ next) => {
      value = next;
    };
    Object.defineProperty(holder, name, { get, set });
  }
}

/** @param {Grid} grid */
const take = (grid) => void taken.add(grid);

/** @param {object | undefined} options those of a client without the package */
function refuseRemains(options) {
  if (options && "regridMap" in options) throw new Error("regrid-redis: a part of the options that exactlyOnce made has been replaced: pass them whole");
}

/** @param {string} address that of a client without the package */
function refuseStockAt(address) {
  const grid = picked.get(address);
  if (!grid || taken.has(grid)) return;
  throw new Error(`regrid-redis: this client lacks the options that exactlyOnce made for ${address}, which no client has taken: pass them whole`);
}

exports.watchAddress = watchAddress;
exports.take = take;
exports.refuseRemains = refuseRemains;
exports.refuseStockAt = refuseStockAt;
