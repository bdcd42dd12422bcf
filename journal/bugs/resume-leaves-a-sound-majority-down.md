# `resume` left a sound majority down

**Found by** a tester, which was a model.

**How it showed.** A member was killed amid its catch-up, and was then one of two that were away. With three sound disks, `resume --accept-data-loss` warned of lost keys, left the slot down, and pointed to `recover --torn drop`.

**Cause.** A sound majority that a note rules out has the same remedy as one in doubt, and the check for torn copies went by the remedy.

**Fix.** It passes over such slots. A sound majority has all that a torn copy lacks. **Cost.** None.

**Test.** `TestATornCopyIsNoRiskInASoundMajorityThatANoteRulesOut` got no plan before.
