# `import` could not run in the image

Found by a tester, which was a model.

The image has no shell and no `tar`, so a backup can enter only by a pipe. An import reads its input twice, and so copies a pipe to a temporary file. The image has no `/tmp`, and its root is read-only:
"open /tmp/regrid-import-...: no such file or directory", on the day of the restore.

The Containerfile sets `TMPDIR` to the volume. The file has no name, so it vanishes with the command, but it takes the backup's size there meanwhile. An `emptyDir` would have mended only Kubernetes.

`test/containers/run.sh` exports and imports through pipes, and failed so without the fix. The tester's script passes.
