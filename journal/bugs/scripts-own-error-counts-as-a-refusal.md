# A script's own error, or `NOSCRIPT`, barred keys and aborted transactions

**Found by** two testers, which were models, within an hour of [the rule](delete-runs-behind-an-unlisted-refusal.md) that caused it. No fault was needed, and release 8 was right.

**How it showed.**

- Twenty callers shared a client, and a script rejected one in 23. The package failed about 40% of all calls with `TRYAGAIN`, and the agent nearly all.
- At a node, a script answered `SOLDOUT` to buyers who kept coming. The `SET` that would have restocked was refused for as long as they came.
- A stock mutex's first `NOSCRIPT` made its acquires throw for a second or two on a busy connection.
- redis-py's `Script` between `WATCH` and `MULTI` loaded itself and succeeded, and `EXEC` was aborted. In the packages a bad argument did that too.

**Cause.** Only the owner's script engine knew whose error it was. The front and the clients had just the words, which a script chooses, and so took all for refusals. We had listed that as a cost for one pipeline, but on a shared connection all callers are one pipeline.

**Fix.** The engine's knowledge travels with the error. A script cannot catch a refusal, so one that ends with its own error has met none.

| From | To | The mark | Release 8 |
|---|---|---|---|
| Owner | Front, and the receipt | The text's length has a needless last byte of zero (`op.MarkFailure`) | Reads the same length |
| Front | A client that has sent `CLIENT CAPA ordinary` | ` (ORDINARY)` at the end, which the client takes off | Passes over the word, or never sends it |
| Front | A datagram's client | A spare bit beside the hints | Ignores it |

Bad arguments get the last two marks too. Whatever has no mark still bars, so a node of release 8 on the way costs only needless refusals.
At a node `NOSCRIPT` is no refusal, since Valkey gives it after any restart. In the agent and the packages it aborts no transaction, and bars as it did in release 8, which keeps a key's order while a library loads the script.

**Chains.** Clients had given up `>>`, since an owner of release 8 lets some refusals pass there. So 50 pairs of a failing script and a write took a round trip each, and 51 for release 8's packages too, whose `>>` new owners broke at such an error.
An owner now lets its marked errors pass. A client starts with `>`, and takes `>>` for a key once a script of it has had a marked error in that batch, which only a new owner gives. If the key moves to an owner of release 8 within that batch, the rest is judged as that release does.
`tellers-go-together` has its failing script back, and the Python and JavaScript packages of release 8 pass it too.

**What else was weighed.** None of these was built.

| Option | |
|---|---|
| Mark the refusals | One that is missed, or comes from release 8, loses data. |
| Go by the error's code | `error_reply('SOLDOUT')` has the code `ERR`. |
| Look for the error's words in the script's source | It fails for words that are put together, and is a pattern again. |
| Mark for every client, as by a space | Programs compare those words. |

**Cost.** One byte in the receipt of such an error.
A stock pipeline of `EVALSHA` and `DEL` now deletes behind `NOSCRIPT`, as with Valkey. That held too at a node that said so only because it was cut off, which is [mended](refusals-pass-as-ordinary.md).
Errors that the agent or a package makes itself, as for a pop's bad timeout, still count as refusals.

**Tests.** `TestErrorsThatValkeyGivesTooBarNothingAndFailNoExec`, `TestOnlyAScriptsOwnErrorIsNoRefusal`, `ordinary-errors` and `ordinary-after-watch` in the clients' suite, and `test_errors_that_valkey_gives_too_abort_no_transaction` in Python.
`any-error-bars` wanted a bar behind a script's own error. It now does so with the mark taken off, and for a script that tries to catch a refusal. A test of the front no longer wants one behind `NOSCRIPT`.
