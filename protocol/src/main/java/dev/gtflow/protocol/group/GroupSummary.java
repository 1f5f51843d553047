package dev.gtflow.protocol.group;

/**
 * What an operator sees of a reader group. The component names are those of the JSON form.
 *
 * @param lagRecords the stored records after its cursors; estimated where members share a partition
 * @param trimmed whether a trim or the retention has deleted records that it has not read
 */
public record GroupSummary(
    String sink, String name, int members, long lagRecords, boolean trimmed) {
  public String describeLag() {
    return "Reader group %s of sink %s: %d members, %d records behind%s"
        .formatted(
            name,
            sink,
            members,
            lagRecords,
            trimmed ? "; unread records were deleted, so reset it" : "");
  }
}
