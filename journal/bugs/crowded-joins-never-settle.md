# A cluster that many nodes join on crowded cores never settles

Part of row 64, reported by testers (models) without a script. **Open; reproduced, and one attempt failed.**

**How it shows.** Five nodes on three cores are joined by 65 at once. The five then answer nothing, not even `status`, for the five minutes that were watched, and their clients wait for over a minute. 52,000 links ended.
With 45 on one core, release 4 does the same. With 25 on three the cluster was healthy after 19 s, and none of 3,981 commands failed or took over 0.5 s.

**Cause, by a profile.** Each of the five has all 16,384 slots, every newcomer as a neighbour, and about a tenth of a core. Whenever a peer comes, is suspected or goes, it walks over all slots, and over all vacant ones again: 82% of its time.
With 65 peers a step then takes over the 2 s after which a silent link ends. The peers dial again, and so make the work for the next step.

**What was tried.** To look at the vacant slots once in a step, and not once for each peer; and to leave out links that had ended before the engine got to them. The vacant slots' share fell from 52% to 12%,
but the walks of `PeerSuspected`, `PeerRegained`, `PeerDisconnected` and the dater's took its place, and the cluster was still down after 95 s. So that was not kept.

**What a fix needs.** A peer's coming and going must cost only the slots that it has a part in, which takes an index of the slots by peer, kept through every change of header, owner and campaign.
