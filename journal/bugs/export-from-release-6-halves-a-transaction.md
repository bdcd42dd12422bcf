# An export from release 6 had both names of a renamed key

**Found by** a tester, which was a model. f835d525's own export was right here.

**How it showed.** 50 keys were bound to a lease of an hour, and renamed to and fro. 20 of 20 exports from nodes of release 6 had 52 to 60 of them, and exited with 0.

**Cause.** [An earlier fix](export-drops-keys-that-are-kept-alive.md) adds keys that the view has let run out. It took the same binding before and after the view for a sign of that, though the lease had never been near its end.

**Fix.** The export asks the view for the lease, after all other keys. If that still shows it, the binding has hidden nothing, and the key was truly absent.

**Test.** `TestAnExportFromRelease6HasOneNameOfABoundKey` fails without the fix. The script passes.

**Cost, and what is left.** One read for each bound key that the view lacks. If the lease has run out in the view, or the user may not read it, the key is still taken as it is afterwards. Release 6 does not tell whether it was there, and the export says that its slots are not of one moment.
