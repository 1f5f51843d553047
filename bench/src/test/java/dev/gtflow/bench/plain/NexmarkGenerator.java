package dev.gtflow.bench.plain;

import dev.gtflow.api.codec.Text;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * Writes the JSON lines of {@link NexmarkJobs} in Nexmark's proportions: of 50 events, 1 is a
 * person, 3 are auctions and 46 are bids. Half of the bids go to the current hot auction.
 */
final class NexmarkGenerator {
  static final String PRODUCER = "site";
  static final String PERSONS = "persons";
  static final String AUCTIONS = "auctions";
  static final String BIDS = "bids";

  private static final long START_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int EVENTS_PER_MILLISECOND = 100;
  private static final int OPEN_AUCTION_COUNT = 5000;
  private static final int ACTIVE_PERSON_COUNT = 5000;
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
  private static final List<String> CITIES = List.of("Boise", "Los Angeles", "Portland", "Seattle");
  private static final List<String> CHANNELS = List.of("search", "newsletter", "app", "partner");

  private final SplittableRandom random = new SplittableRandom(1);
  private final String letters =
      new String(random.ints(4096, 'a', 'z' + 1).toArray(), /* offset= */ 0, 4096);
  private long eventCount;
  private long personCount;
  private long auctionCount;

  /** Passes the next event to {@code output}, with the name of its source. */
  void writeEvent(BiConsumer<String, Text> output) {
    long index = eventCount++ % 50;
    StringBuilder line = new StringBuilder("{");
    appendText(line, PRODUCER, PRODUCER);
    String source = index == 0 ? PERSONS : index < 4 ? AUCTIONS : BIDS;
    switch (source) {
      case PERSONS -> appendPerson(line);
      case AUCTIONS -> appendAuction(line);
      default -> appendBid(line);
    }
    appendText(line, "dateTime", getTime());
    appendText(line, "extra", createWord(20, 60));
    line.setCharAt(line.length() - 1, '}');
    output.accept(source, Text.of(line.toString()));
  }

  /** Returns the line which states that all earlier events have been written. */
  Text createMark() {
    return Text.of(
        "{\"%s\":\"%s\",\"completeBefore\":\"%s\"}".formatted(PRODUCER, PRODUCER, getTime()));
  }

  private void appendPerson(StringBuilder line) {
    appendNumber(line, "id", personCount++);
    appendText(line, "name", createWord(3, 8) + " " + createWord(4, 10));
    appendText(line, "emailAddress", createWord(4, 10) + "@example.com");
    appendText(line, "city", CITIES.get(random.nextInt(CITIES.size())));
    appendText(line, "state", STATES.get(random.nextInt(STATES.size())));
  }

  private void appendAuction(StringBuilder line) {
    appendNumber(line, "id", auctionCount++);
    appendText(line, "itemName", createWord(5, 20));
    appendText(line, "description", createWord(20, 100));
    appendNumber(line, "reserve", random.nextInt(1_000_000));
    appendText(line, "expires", getTime().plusSeconds(1 + random.nextInt(5)));
    appendNumber(line, "seller", selectRecentId(personCount, ACTIVE_PERSON_COUNT));
    appendNumber(line, "category", 10 + random.nextInt(5));
  }

  private void appendBid(StringBuilder line) {
    appendNumber(line, "auction", selectRecentId(auctionCount, OPEN_AUCTION_COUNT));
    appendNumber(line, "bidder", selectRecentId(personCount, ACTIVE_PERSON_COUNT));
    appendNumber(line, "price", (long) Math.pow(10, 2 + 5 * random.nextDouble()));
    appendText(line, "channel", CHANNELS.get(random.nextInt(CHANNELS.size())));
    appendText(line, "url", "https://example.com/" + createWord(5, 15) + "/item.htm?query=1");
  }

  private long selectRecentId(long idCount, int recentCount) {
    return random.nextBoolean()
        ? (idCount - 1) / 100 * 100
        : idCount - 1 - random.nextLong(Math.min(idCount, recentCount));
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(START_MILLIS + eventCount / EVENTS_PER_MILLISECOND);
  }

  private String createWord(int minLength, int maxLength) {
    int start = random.nextInt(letters.length() - maxLength);
    return letters.substring(start, start + random.nextInt(minLength, maxLength + 1));
  }

  private static void appendNumber(StringBuilder line, String name, long value) {
    line.append('"').append(name).append("\":").append(value).append(',');
  }

  private static void appendText(StringBuilder line, String name, Object value) {
    line.append('"').append(name).append("\":\"").append(value).append("\",");
  }
}
