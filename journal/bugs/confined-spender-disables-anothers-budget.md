# A confined spender disabled another's budget

**Found by** a tester, which was a model.

**How it showed.** A user that could use only its own budget, through the recipe's script, sent 1 to `budget:{bob}:outbox`. The relay made that a counter, and Bob's transfers failed until an operator deleted it.

**Cause.** Neither script checked that a key was a budget's, and not one of those beside it.

**Fix.** Both refuse a budget or a target whose key does not end with its hash tag. The keys beside a budget never do. The first check keeps a bad entry out of the outbox, and the second covers entries that are there already.

**Cost.** A budget with a name such as `{ann}:budget` needs the former scripts, or a new name. A spender can still name any key that ends with a tag, so the relay's rights must be confined to budgets.

**Test.** The case `budget's targets` of `TestRecipes`, which fails on release 8.
