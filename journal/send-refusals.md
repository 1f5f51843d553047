# Input that gtflow cannot judge is refused

Four wrong results under default settings had one cause: the product guessed where two histories look the same.

| Input | The guess | The result | Now |
|---|---|---|---|
| A last line without a line end | 5 s without a visible writer meant that it was complete | `bob,25` was stored for `bob,2500`, and the producer id then refused the rest | Exit code 1 after the earlier lines; `--complete-input` sends it |
| A pipe without `--producer` | Each run was new input | A repeat after Ctrl-C stored 24,020 of 20,000 lines | Exit code 2; `--new-input` states it |
| A binary HTTP body | Every type but multipart was lines | Protobuf was split at each 0x0A | 415, except for text, JSON, CSV and clients' default types |
| One event-time producer in several Kafka partitions | None; the manual forbade it | 68% of a backlog became late | The connector stops; `--allow-split-producers` accepts it |

## Options that were rejected

- **Refuse a pipe only after an unfinished run,** from a state file. That keeps `echo | gtflow send` working, but misses the common case: the exporting program dies,
  `send` sees a normal end and exits with 0, and the user repeats the pipeline.
- **Refuse unterminated lines of files only.** A killed writer cuts a pipe at its buffer's boundary, which is the same half line.
- **Accept an unterminated line in an old file.** A stalled download is old too. The search of `/proc` for writers is deleted with the wait.
- **Refuse `application/octet-stream`.** Clients declare it for any bytes, also lines, and the fleet job must accept lines with any byte. A binary body under that type is
  still split; keyed binary sources will end that.
- **Check Kafka partitions only as records are polled.** One poll can return a single partition's backlog, and its derived marks cannot be taken back. So the first unsent
  records of every partition are read first. A producer whose first record in a second partition comes later still stops the connector, but marks may have passed by then.
- **Save each producer's partition.** A producer may move when a topic grows. After a restart the check passes exactly if its old partition has been sent, which is safe.
