# More hidden old disks than promised lose writes

The [manual](../../docs/reference.md#old-disks) states these limits. **No fix is possible:** in each row, the nodes that take part have the same disks in both histories, and have all rebooted.

| The slot goes on with | A write is lost | Nothing is lost |
|---|---|---|
| All five | n4 and n5 are down. The other three are snapshotted, save a write, and are reverted. | The power fails at the moment of the snapshots. |
| Four, without n3 | The same, but only n1 and n2 are reverted. | The same, and n3 has died. |
| Three, without n2 and n3 | The same, but only n1 is reverted. | The same, and n2 and n3 have died. |

To refuse on the left is to refuse on the right. In the first row no slot would ever serve after a power cut. The other two are refused, until the operator says otherwise.
A volume that is [reverted to the moment of `init`](late-init-revives-lost-slots-as-empty.md) is one such disk, and equals one whose power failed then.
