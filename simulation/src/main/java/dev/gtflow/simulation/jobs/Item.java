package dev.gtflow.simulation.jobs;

import dev.gtflow.api.operator.Output;

/**
 * The record of a {@link GeneratedJob}.
 *
 * @param sequence starts at 1 for each key
 * @param digest depends on every stage that the item has passed
 * @param isAudit whether each {@link StateProgram} must mix all of the key's state into the digest
 */
public record Item(String key, long sequence, long digest, boolean isAudit) {
  public static final Output<Item> OUTPUT = Output.of("items", Item.class);

  public static Item parseLine(String line) {
    String[] fields = line.split(",", -1);
    return new Item(
        fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3].equals("true"));
  }

  Item withDigest(long newDigest) {
    return new Item(key, sequence, newDigest, isAudit);
  }

  Item mixDigest(long value) {
    return withDigest(31 * digest + value);
  }

  Item add(Item other) {
    return (sequence > other.sequence ? this : other).withDigest(digest + other.digest);
  }

  @Override
  public String toString() {
    return key + "," + sequence + "," + digest + "," + isAudit;
  }
}
