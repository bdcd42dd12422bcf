# The dispatch recipe took the token nan

**Found by** a tester, which was a model. `nan` is below no number, so the script stored it. Every later call on the key then failed, since the value began with no digit.

**Fix.** The script takes only digits, as the promo's does. **Test.** `lateDispatcherIsFenced`, among the recipes' tests.
