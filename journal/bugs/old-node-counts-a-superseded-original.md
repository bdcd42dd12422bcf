# During an upgrade, a node of release 4 counts a superseded original

Found by a tester (a model), in 2 of 2 runs. **Open until every node is upgraded, and it has no test here yet.** It is release 4's own [fault](superseded-original-counts-again.md).

**How it shows.** An upgraded node moves by a clone of its volume. The clone and another acknowledge a write, and die. The original starts beside a node that still runs release 4, and a plain `resume` through that one serves the old value.

**Cause, by reading.** Release 4 knows no supersession, and the upgraded original tells it that it was once trusted. It could stop saying so once it sees a header that supersedes it.
