# A lease that was too short for the network was renewed for ever, and given to nobody

**Found by** a tester, which was a model.

**How it showed.** With replies of 0.95 s and a lease of 1 s, `TryAcquire` had not returned after 15 s, though `RetryFor` was 3 s. The lease was taken all that time.

**Cause.** A grant that comes too late is renewed until a renewal comes back with time left. Each reached the node in time, and none came back in time. The packages' blocks had the same loop.

**Fix.** Three tries, and in the Go client no more after `RetryFor`. Then the grant is released, and the caller gets an error.

**Test.** The suite's `lease-too-short`.

**Cost.** A caller whose grants come too late three times gets an error, where a fourth might have served.
