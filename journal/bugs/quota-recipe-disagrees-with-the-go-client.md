# The manual's quota and the Go client's did not see each other

**Found by** a tester, which was a model.

**How it showed.** A Go service and a Python service shared one driver's quota, each as written. The shift granted 1,200 of 600, and a live booking could not be given back.

**Cause.** The Go client keeps bookings and moves under names that no page gave, and the manual's script took any.

**Fix.** The page gives the names, and both of its scripts refuse others with an error that spells them out. A script that made the names itself would use undeclared keys, which holds up its connection.

**Cost.** Whoever copies the new script must use those names. Moves that were noted under others are not seen.

**Test.** The case `shared quota` of `TestRecipes`, which fails on release 8.
