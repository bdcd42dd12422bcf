# An `UNKNOWN` error named another id than the caller's

**Found by** a tester, which was a model. `ONCE zürich-till-3:... INCRBY k 5` ran and lost its reply. In JavaScript the error named `zÃ¼rich-...`, `resolve` said that this had never run,
and the manual's recipe wrote again. Python did the same with a lane that is not UTF-8, and cut an id at a space or a quote. go-redis lost line ends, and cut an id at ` (`. The packages' own ids were never affected.

**Cause.** An id is bytes, and an error is a line of text, which the libraries decode and quote. The packages put the one into the other as it was.

**Fix.** The text has `%XX` for each byte but letters, digits and `-._~:@`, and `unknown_id`, `unknownId` and `UnknownID` undo that. `resolve` also takes an id as bytes.

**Cost.** Python gives an id that is not ASCII as `bytes`, since a client's `encoding` could alter a `str` again. A program that cuts the id out of the text itself must undo the escapes.

**Test.** `given-id-comes-back` failed before in all ten kinds of package client; the Go client passed. Its drivers speak JSON, so Python and JavaScript each have a test of their own for bytes that are not UTF-8. The tester's script passes.
