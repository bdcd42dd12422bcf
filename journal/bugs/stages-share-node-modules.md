# Two stages of CI installed into one folder

The second half of row 2. Found by a tester (a model), in 2 of 2 runs in a used checkout.

**How it showed.** The lint stage failed on files that vanished under it.

**Cause.** The lint stage and the clients' stage both ran `npm ci` in `clients/javascript`, which first deletes `node_modules`. Go's tools walk that folder too, since one npm package holds Go files.

**Fix.** The clients' stage builds the package in a copy. `go.mod` has `ignore node_modules`, so `./...` leaves every such folder out.

**Test.** CI itself, run in a used checkout.
