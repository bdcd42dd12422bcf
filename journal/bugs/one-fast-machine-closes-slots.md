# One fast machine, with a node down, closed whole slots to ids

Row 50 of the list of known bugs. The journal admitted it in part, and a tester, which was a model, showed how far it went.

**How it showed.** One machine of three was an hour fast, for its node and for a client, while another node was down. After both were mended, 100 of 100 right ids on other keys of those slots got `IDEXPIRED`, for the rest of the hour.

**Cause.** Ids are admitted by the latest that the time may be, and their receipts were dropped by that too. So a horizon rose into the future, and passed to the slot when the emptied register went. A fence could rise in the same way, by the owner's own clock.

**Fix.** Receipts, fences and an import's floor go by the earliest that the time may be. That had been rejected before, since one *slow* clock would then keep all receipts until memory was full. So the latest time counts again once a member is full, or a register's receipts take half of its share.

**Tests.** `TestAFastMachineBesideARightOneShutsOutNoID` and `TestASlowClockKeepsReceiptsOnlyWhileThereIsRoom`.

**Cost.** With a slow clock and no majority of right ones, receipts pile up to that point. A fast machine, a node down and full memory all at once can still close keys: from inside, that cannot be told from a slow machine, and keeping the receipts would refuse every id as well.

## On a full node

A tester had noted that those three faults might close whole slots. `TestAFastMachineShutsOutNoIDOfOtherKeysOnAFullNode` showed it: after one `DEL` from the fast machine, the slot refused right ids for 56 minutes, by its fence or by its horizon.
A clock that is years ahead would have closed it for years.

**Fix.** The receipts still go, but the emptied record stays until its times have surely come. Only then does the slot take them over. The harm is confined to the keys that the fast client wrote, as the guarantees now say.

| Not taken | Why |
|---|---|
| Keep the receipts too | Beside a slow clock, a full node or a hot key would refuse every id. The two histories look the same: two clocks an hour apart, and ids that agree with the later one. |
| Refuse a range of times, and not all up to one | It would spare those keys too, but heads, slot headers and exports would each need a second horizon, for three faults at once. |

**Cost.** While a slow clock is in dispute, a delete frees the value and the receipts, but not the record.
