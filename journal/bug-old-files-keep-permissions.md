# Data files of revision 1b45a35 stayed readable by other users

- **Found by** a review of the limits that the manual and the changelog state.
- **Symptom:** after an upgrade without the manual `chmod -R go=`, existing data files kept the umask's permissions.
- **Cause:** `FileDisk` set permissions only when it created a file.
- **Fix:** it also restricts each existing file that it opens, at the cost of one `stat`. That missed files that the node never opens, such as the jobs' code in `jars`,
  so each start also restricts the four directories of that revision. The data directory itself keeps its permissions, because it may hold files that are not gtflow's.
- **Test:** `FileDiskTest.restrictsTheFilesOfAnEarlierRelease` and `restrictsOnlyItsOwnDirectoriesOfAnEarlierRelease`.
