# A returned node gets no share while a growth is held

**Found by** a tester, which was a model, behind [the fix of repairs](held-growth-spoils-a-repair.md). After the repair the dead node returned, and held no slot, while the others stayed at 82%.

**Cause.** `room.Reckon` turned to the interim layout only while some slot lacked a copy.

**Fix.** It does so whenever the growth does not fit. The script ends with all six nodes at 68 or 69%.

**Test.** `TestANodeGetsAShareWhileAGrowthIsHeldBack` failed before.

**Cost.** A slot may move once more when the growth goes on.
