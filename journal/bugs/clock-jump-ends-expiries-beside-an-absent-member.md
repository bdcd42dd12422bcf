# Fast clocks ended expiries beside an absent member

Made by [a fix for late expiries](expired-key-served-while-one-is-away.md), and found by its tester (a model), as was `returning-member-lengthens-expiries`. That file has both stories.
The fix was undone, and `TestNoLockGoesByTheWallClockWhileAMemberMayKnowItsAge`, which fails with it, is back as it was.
