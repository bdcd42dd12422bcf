# A large value holds up its slot

Row K37 of the list that testers, models, made. **Open.** The manual allows that slot's wait, but it ends in an error, so it is more than a missed speed.

Behind 8 Mbit/s, a small key was served 1.18 to 1.86 s after it was first asked for. The script repeats what fails, and an engine gives up after 0.8 s, so the first tries presumably failed.

**Cause.** A member's answer covers all of a slot's earlier proposals. So a lane keeps the slot's order, and a reply waits until all before it is chosen.

**No fix was built.** Two were weighed:

- To let the small accept pass is not enough. Vouching answers for single registers, but also chooses in order, and bundles rest on that.
- The value's parts could go ahead as a draft, and be proposed once a majority has them. But parts are named by the proposal that adds them, and a member has one draft for a slot, which catch-ups use. That is a change to consensus.
