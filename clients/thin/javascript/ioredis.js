// Points a plain ioredis client at an agent of its own, which ends with this process.
"use strict";

const { spawn } = require("node:child_process");
const { mkdtempSync } = require("node:fs");
const { tmpdir } = require("node:os");
const { unknownId } = require("./errors.js");
const { Registers } = require("./registers.js");

const KEEPER = 'dir=$1; shift; "$@" & read -r _; kill $!; wait; rm -r "$dir"';

exports.exactlyOnce = ({ host = "localhost", port = 6379, commandTimeout, natMap = {}, ...options }, { timeout, discover = true } = {}) => {
  const folder = mkdtempSync(`${tmpdir()}/regrid`);
  const words = [process.env.REGRID, "agent", "--addr", `${host}:${port}`, "--listen", `unix:${folder}/socket`, `--timeout=${timeout ?? commandTimeout ?? 5000}ms`];
  words.push(`--no-discovery=${!discover}`, ...(process.env.REGRID_THIN_FLAGS?.split(" ") ?? []));
  for (const [listed, to] of Object.entries(natMap)) words.push("--address-map", `${listed}=${to.host}:${to.port}`);
  const keeper = spawn("sh", ["-c", KEEPER, "sh", folder, ...words], { stdio: ["pipe", "ignore", "inherit"] });
  keeper.unref();
  keeper.stdin.unref();
  return { ...options, path: `${folder}/socket`, autoResendUnfulfilledCommands: false, retryStrategy: () => 5, maxRetriesPerRequest: null };
};
exports.registers = (client) => {
  const duplicate = () => {
    const copy = client.duplicate();
    return { registers: exports.registers(copy), close: () => copy.disconnect() };
  };
  return new Registers("", (_key, [name, ...words]) => client.callBuffer(String(name), ...words), duplicate);
};
exports.unknownId = unknownId;
