# JavaScript options lost the package in a clone

**Found by** a tester, which was a model, by reading. node-redis's options have the package under a symbol, which `structuredClone`, `workerData` and JSON drop. ioredis's have a class, which JSON drops.
The copy makes a stock client, whose writes have no ids, and nothing says so. A spread keeps both.

**Fix.** No copy can hold the package, so none may work. node-redis's options hold a function, at which a structured clone throws. In JSON both sorts turn into options with which the library cannot connect,
and which say why. `exactlyOnce` takes such a copy. A `toJSON` that throws was rejected, since programs log their options.

**Left.** ioredis's own error is only that `Connector` is not a constructor. A program that picks single fields from the options still makes a stock client; `--require-ids` stops that.

**Test.** "options that have lost the package make no client without it", in `sockets.test.js`.
