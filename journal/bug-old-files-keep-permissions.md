# Data files of revision 1b45a35 stayed readable by other users

- **Found by** a review of the limits that the manual and the changelog state.
- **Symptom:** after an upgrade without the manual `chmod -R go=`, existing data files kept the umask's permissions.
- **Cause:** `FileDisk` set permissions only when it created a file.
- **Fix:** it also restricts each existing file that it opens, at the cost of one `stat`. The data directory itself and files
  that the node never opens, such as the obsolete `jars`, keep their permissions, because the directory may hold files that are not gtflow's.
- **Test:** `FileDiskTest.restrictsTheFilesOfAnEarlierRelease`.
