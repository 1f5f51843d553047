package dev.gtflow.bench.plain;

import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Queries of the Nexmark auction benchmark, written as the manual suggests and not tuned. The input
 * is that of {@link NexmarkGenerator}.
 */
enum NexmarkJobs implements Job {
  /** Converts each bid's currency, so the output is as large as the input. */
  Q1 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readBids(pipeline)
          .map(
              "convert",
              Codecs.ofRecord(Bid.class),
              bid ->
                  new Bid(
                      bid.site(),
                      bid.auction(),
                      bid.bidder(),
                      bid.price() * 908 / 1000,
                      bid.channel(),
                      bid.url(),
                      bid.dateTime(),
                      bid.extra()))
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Selects the bids of a few auctions, which costs little beyond parsing. */
  Q2 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readBids(pipeline)
          .filter("select", bid -> bid.auction() % 123 == 0)
          .map("project", PRICES.codec(), Price::of)
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Joins the auctions of one category with their sellers in three states. */
  Q3 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      Set<String> states = Set.of("OR", "ID", "CA");
      var sellers =
          readEvents(pipeline, NexmarkGenerator.PERSONS, Person.class, Person::dateTime)
              .filter("local", person -> states.contains(person.state()))
              .keyBy(PERSON, Person::id);
      readAuctions(pipeline)
          .filter("category", auction -> auction.category() == 10)
          .keyBy(PERSON, Auction::seller)
          .joinAsOf(
              "join",
              sellers,
              OFFERS,
              (auction, seller) -> new Offer(seller.map(Person::name).orElse(""), auction.id()))
          .filter("matched", offer -> !offer.seller().isEmpty())
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Finds the auction with the most bids in each hopping window. */
  Q5 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      Duration hop = Duration.ofSeconds(2);
      readBidEvents(pipeline)
          .keyBy(AUCTION, Bid::auction)
          .aggregateWindows(
              "count",
              EventWindows.ofHopping(WINDOW_SIZE, hop),
              WindowAggregate.ofCount(
                  COUNTS, (auction, window, count) -> new Count(auction, window.getEnd(), count)))
          .keyBy(new Key<>("end", Codecs.INSTANT), Count::end)
          .aggregateWindows(
              "hottest",
              EventWindows.ofTumbling(hop),
              new WindowAggregate<Instant, Count, Count, Count>(
                  COUNTS,
                  new Count(0, Instant.EPOCH, 0),
                  (best, next) -> BY_BID_COUNT.compare(next, best) > 0 ? next : best,
                  COUNTS,
                  (end, window, best) -> best))
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Joins each new person with the auctions that they open within a window's length. */
  Q8 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readEvents(pipeline, NexmarkGenerator.PERSONS, Person.class, Person::dateTime)
          .keyBy(PERSON, Person::id)
          .joinInterval(
              "join",
              readAuctions(pipeline).keyBy(PERSON, Auction::seller),
              Duration.ZERO,
              WINDOW_SIZE,
              OFFERS,
              (person, auction) -> new Offer(person.name(), auction.id()))
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Counts each bidder's bids in each session. */
  Q11 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readBidEvents(pipeline)
          .keyBy(PERSON, Bid::bidder)
          .aggregateSessions(
              "sessions",
              WINDOW_SIZE,
              WindowAggregate.ofCount(
                  COUNTS, (bidder, window, count) -> new Count(bidder, window.getEnd(), count)))
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Emits each bid that enters the ten highest of its auction. */
  Q19 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readBids(pipeline)
          .keyBy(AUCTION, Bid::auction)
          .process("top", unordered().exactlyOnce(), NexmarkJobs::createTopBids, PRICES)
          .get(PRICES)
          .writeTo(SINK, unordered().exactlyOnce());
    }
  },

  /** Joins each bid with its auction, and keeps one category. */
  Q20 {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      readBidEvents(pipeline)
          .keyBy(AUCTION, Bid::auction)
          .joinAsOf(
              "join",
              readAuctions(pipeline).keyBy(AUCTION, Auction::id),
              Codecs.ofRecord(ItemBid.class),
              (bid, auction) ->
                  new ItemBid(
                      bid,
                      auction.map(Auction::itemName).orElse(""),
                      auction.map(Auction::category).orElse(0L)))
          .filter("category", itemBid -> itemBid.category() == 10)
          .writeTo(SINK, unordered().exactlyOnce());
    }
  };

  record Person(
      String site,
      long id,
      String name,
      String emailAddress,
      String city,
      String state,
      Instant dateTime,
      String extra) {}

  record Auction(
      String site,
      long id,
      String itemName,
      String description,
      long reserve,
      Instant expires,
      long seller,
      long category,
      Instant dateTime,
      String extra) {}

  record Bid(
      String site,
      long auction,
      long bidder,
      long price,
      String channel,
      String url,
      Instant dateTime,
      String extra) {}

  record Price(long auction, long bidder, long price) {
    static Price of(Bid bid) {
      return new Price(bid.auction(), bid.bidder(), bid.price());
    }
  }

  record Offer(String seller, long auction) {}

  record Count(long id, Instant end, long bidCount) {}

  record ItemBid(Bid bid, String itemName, long category) {}

  private static final String SINK = "out";
  private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
  private static final Key<Long> AUCTION = new Key<>("auction", Codecs.LONG);
  private static final Key<Long> PERSON = new Key<>("person", Codecs.LONG);
  private static final Output<Price> PRICES = Output.of("prices", Price.class);
  private static final Codec<Offer> OFFERS = Codecs.ofRecord(Offer.class);
  private static final Codec<Count> COUNTS = Codecs.ofRecord(Count.class);
  private static final Comparator<Count> BY_BID_COUNT =
      Comparator.comparingLong(Count::bidCount).thenComparingLong(Count::id);

  private static Flow<Bid, Unordered, ExactlyOnce> readBids(Pipeline pipeline) {
    return pipeline.readRecords(NexmarkGenerator.BIDS, RecordFormat.ofJson(Bid.class));
  }

  private static EventFlow<Bid, Unordered> readBidEvents(Pipeline pipeline) {
    return readEvents(pipeline, NexmarkGenerator.BIDS, Bid.class, Bid::dateTime);
  }

  private static EventFlow<Auction, Unordered> readAuctions(Pipeline pipeline) {
    return readEvents(pipeline, NexmarkGenerator.AUCTIONS, Auction.class, Auction::dateTime);
  }

  private static <T extends Record> EventFlow<T, Unordered> readEvents(
      Pipeline pipeline, String name, Class<T> type, Function<T, Instant> timeSelector) {
    return pipeline.readEvents(
        name,
        RecordFormat.ofJson(type),
        NexmarkGenerator.PRODUCER,
        Completeness.of(timeSelector, List.of(NexmarkGenerator.PRODUCER)));
  }

  private static OneInputOperator<Bid> createTopBids(KeyedContext<Long> context) {
    ValueState<List<Price>> state = context.getValueState("top", Codecs.ofList(PRICES.codec()));
    Emitter<Price> output = context.getEmitter(PRICES);
    return bid -> {
      List<Price> top = state.getOrDefault(List.of());
      if (top.size() < 10 || bid.price() > top.get(0).price()) {
        List<Price> updated = new ArrayList<>(top.subList(top.size() / 10, top.size()));
        updated.add(Price.of(bid));
        updated.sort(Comparator.comparingLong(Price::price));
        state.set(updated);
        output.emit(Price.of(bid));
      }
    };
  }
}
