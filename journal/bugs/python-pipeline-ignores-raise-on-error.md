# A Python pipeline that could not connect ignored `raise_on_error`

**Found by** a tester, which was a model.

**How it showed.** It raised for the first of the caller's ids alone. **Cause.** The wrapper's parameter was misspelled. **Fix.** Its spelling.

**Test.** `test_a_pipeline_that_is_not_to_raise_gives_each_id` failed before. The script passes.
