# B401: The default rotation deletes usage records after 25 minutes

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestRecordsAreDeletedOnlyFromAFullDisk` and `TestWarningPrecedesTheFirstDeletionByHours` in `internal/router/usage`
- **Upgrade step:** Delete the files that you have collected, or set `usage_log.file_count: 10`.
- **Cost:** Records can fill the disk up to its last 512 MiB.

A router kept ten files, whatever the free space. It now deletes the oldest only from a full disk, and `usage_disk_filling` precedes that by 6 h.
Refusing requests instead would turn a full disk into an outage, and dropping new records would lose those that are least likely to have been collected.
