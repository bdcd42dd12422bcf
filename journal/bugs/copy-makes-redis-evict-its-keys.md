# A copy makes its source evict keys

**Found by** a tester, which was a model (row N3). A source at 78% of its `maxmemory` lost 16,000 to 20,000 of its 20,000 keys to `import --from`, or to `--check` alone. The command exited with 0.

**Cause.** Redis counts unsent replies toward its limit. The copy asked for whole collections, 64 MiB at a time, and looked at neither the policy nor the room.

**Fix.** The copy reads `INFO` first, and refuses a source that withholds it. Where a source may evict:

- it is refused if under 16 MiB are free;
- all replies in flight stay within half of what is free;
- a key whose reply may be larger is named and left out, with the advice to set `noeviction`;
- any rise of `evicted_keys` stops the copy, whoever caused it.

**A wrong guess.** I took `MEMORY USAGE` for a bound on a reply. It is none for a list under `list-compress-depth`: the test's 40 MB list fits a limit of 30 MB. No read command tells whether a list is compressed, so on such a source a list counts 88 times, which is the most that LZF can save.

**Not built.** Refusing every source with an eviction policy is simpler, but shuts out hosted services, most of which have one by default. Reading in pages under `WATCH` would lift the limit on lists, but one member can still be of any size.

**Cost.** The source's user needs `+info`. A source that may evict needs 176 MB free for each megabyte of its largest list, or a change of its policy. Under `noeviction`, one large key's reply can still take the source past its limit for a moment, in which it refuses other programs' writes.

**Test.** `TestACopyMakesItsSourceEvictNothing`. Three of its five cases failed before. The script passes in both modes: the three lists are named, and no key is lost.
