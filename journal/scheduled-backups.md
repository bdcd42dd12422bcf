# Scheduled backups

## The problem

A tester, which was a model, found `regrid export` and nothing around it: no timer, no retention, and no alert on a backup's age.

## Who keeps the time, and who tells the age

| Option | Verdict |
|---|---|
| A systemd timer and a CronJob, with a shell script for retention | Two copies, and the image has no shell. Not built. |
| The same around one Go command. The age comes from node_exporter's text files, or from kube-state-metrics. | Two alert rules on two other programs. Both tell that a job once ended well, and not that its file still exists. Between jobs no pod has the volume, so a restore needs a pod written by hand. Not built. |
| The job tells the cluster, whose nodes export the time | A backup would need the right to write, and its record would be lost with the cluster. Not built. |
| **One process that stays, and reads the age from the directory** | The same command, metric and rule everywhere. It repeats a failure after 5 s and not after an hour, and `kubectl exec` reaches the files. |

The image has no `ls`, `cat`, `rm` or `tar`, so even `kubectl cp` fails. That is why `backup` has `list`, `cat` and `delete`.

## Ways to lose the last good backup

| Way | Rule |
|---|---|
| A cut-short file counts as the newest | It gets its name after a sync, and after the import's own check has read it back. |
| Files age out while new ones fail | Retention counts backups, and days that have one. It runs only after a success. |
| All volumes are lost, a cluster is founded anew, and its empty backups push the others out | A name has the cluster's id, and a cluster deletes only its own. |
| Two clusters share a directory. At first each schedule went by the newest file of any, so one cluster could go without backups, and its metric told of the other's. | A schedule asks for its cluster's id as it starts, and counts only those files. Until it has an answer it reports none. |
| A clock was once a year ahead, so that file stays the newest and the schedule sleeps, with no alert | A file from the future counts for nothing, and is not deleted. |
| Killed attempts fill the disk | All write to one name, under a lock. |
| The process is killed for memory at each attempt. Its metric comes and goes, so that neither an age nor an absence lasts the alert's 15 minutes. | The rule takes the last value of 20 minutes. |

## Cost

A million small keys, 71 MiB, with three nodes and the command on two cores. Three runs of each, in turn.

| | Seconds | Memory, MB |
|---|--:|--:|
| `export` at 54e25663 | 5.6, 4.8, 4.5 | 52 to 59 |
| `export` | 5.5, 4.7, 4.5 | 51 to 68 |
| `backup now`, which reads the file back | 9.1, 7.9, 7.8 | 108 to 110 |

The check keeps a hash of each key, about 50 bytes. So the chart's 2 GiB is for up to about 30 million keys.

Large collections take more. They are read one at a time, but at first that lock ended before a line was made, which is the costly part. Eight lists of 57 MiB nearly filled the chart's limit.
Each had 3 million members. One node and the command shared two cores.

| `export` | Seconds | Memory, MiB |
|---|--:|--:|
| At first | 10.8, 13.6, 14.0 | 1,693 to 1,957 |
| The lock covers the line | 16.0, 15.6, 16.1 | 850 to 873 |
| And the lists of items are allotted at once | 11.9, 13.6, 13.2 | 650 to 692 |

In one run `backup now` fell from 1,648 to 1,205 MiB. The rest is the check, which decodes a whole line. Decoding one item at a time would end that, and is not built.

## What is left

Backups are neither compressed nor sent to an object store. After a `FLUSHALL`, the last full backup stays for `--keep-days`, and no alert fires.
