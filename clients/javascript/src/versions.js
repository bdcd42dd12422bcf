// The package stands around its libraries' inner methods, so it takes only the versions with which it has been tried.
// The peers in package.json say the same, but npm does not check a copy that another library brings, nor do all installers.
"use strict";

/** From the oldest major and minor version, to the newest major one. */
const SUPPORTED = {
  ioredis: { major: 5, minor: 3, newest: 6 },
  "node-redis": { major: 5, minor: 12, newest: 6 },
};

/** @param {keyof typeof SUPPORTED} library */
function needed(library) {
  const { major, minor, newest } = SUPPORTED[library];
  return `regrid-redis needs ${library} ${major}.${minor} to ${newest}.x`;
}

/** @param {keyof typeof SUPPORTED} library @param {string} version */
function refuseUnsupported(library, version) {
  const [major, minor] = version.split(".").map(Number);
  const oldest = SUPPORTED[library];
  const recent = major > oldest.major || (major === oldest.major && minor >= oldest.minor);
  if (!recent || major > oldest.newest) throw new Error(`${needed(library)}, but this client is of ${version}`);
}

exports.needed = needed;
exports.refuseUnsupported = refuseUnsupported;
