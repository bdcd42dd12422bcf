# A hunt for flaky tests

A model repeated the tests of ad7a262b, and then of a later build, with two or three jobs on each three or four cores.

| What | Runs | Failures |
|---|--:|--:|
| `test/e2e`, three tests at a time | about 6 | 5 |
| Its new tests, and the front's, those also with `-race` | 6 more | 0 |
| Each known issue that must show | 14 to 18 | 0 |
| The clients' own tests in Go, JavaScript and Python | 10 | 0 |
| The specification's cases, for each client | 5 or 6 | 0 |
| The new and changed cases | 9 or 10 more | 0 |
| Most packages' tests, those with real time also with `-race` | 3 or 4 | 0 |
| `rollout.sh`, `leftover.sh` | 3 | 0 |
| `test/containers/run.sh` | 3 | 1 |

The chaos runs, the simulator, and the tests of Ruby, PHP and the tools were not repeated.

Two causes are mended: `only-future-member-refuses.md` and `chart-test-restores-the-wrong-backup.md`. Three are not:

- `TestScheduledBackupsOutlastAnOutageAndANewCluster` twice counted no failure within its minute. Probably the node died during an export, which by design waits out the client's patience twice.
- `TestOpenHTTPPortAnswersOnlyToLoopbackNames` was refused once: `Start` had returned before the HTTP port was open.
- `TestGoClient/examples` failed once: `examples/promo` exits if one of its 10,000 tries has not been applied within 2 s. It now makes such a try again. The failure was not staged.

`TestOpenHTTPPortAnswersOnlyToLoopbackNames` has since been made to wait for the HTTP port. The guess about the export [was right](export-outstays-its-standstill.md).
