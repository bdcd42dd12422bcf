# Status counted a third of the slots that had no owner

Found by an earlier tester, which was a model: in row 56 of the list of known bugs.

After a power cut with three of five back, no slot served, and the problem's line counted about 5,000 of 16,384. Status explained only the slots in which a campaign had already failed, and campaigns take turns.
It took the others for an ordinary failover, and left those out whenever it had anything else to say.

The script came to pass when status began to take its advice from a dry run of `rescue`: once any slot is stuck, that looks at all which have no owner. Slots for which it finds no cause were still
left out beside those with one, and now have a line of their own. So the lines add up.

`TestEverySlotWithoutAnOwnerIsCounted` has both parts; the second failed without that line. It costs nothing.
