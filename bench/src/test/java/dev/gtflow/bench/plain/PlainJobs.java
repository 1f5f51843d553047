package dev.gtflow.bench.plain;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static java.util.Objects.requireNonNull;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Ordinary jobs on one source of purchases, whose lines are {@code user,product,timeMs,cents}. */
enum PlainJobs implements Job {
  /** Only parses; the other jobs' cost beyond this is that of keys, state and output. */
  PARSE {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return purchases.filter("large", purchase -> purchase.cents() > 9990);
    }
  },

  /** Several small functions in a row. */
  TRANSFORMS {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return purchases
          .filter("paid", purchase -> purchase.cents() > 0)
          .map(
              "add-tax",
              PURCHASES.codec(),
              purchase ->
                  new Purchase(
                      purchase.user(),
                      purchase.product(),
                      purchase.timeMs(),
                      purchase.cents() * 119 / 100))
          .filter("dated", purchase -> purchase.timeMs() > 0)
          .map("to-totals", TOTALS.codec(), Totals.EMPTY::add)
          .filter("large", totals -> totals.cents() > 11_880)
          .map("to-user", Codecs.STRING, Totals::user);
    }
  },

  /** A record in value state, and one output for each input. */
  BALANCE {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return addOperator(
          purchases,
          context -> {
            ValueState<Totals> state = context.getValueState("totals", TOTALS.codec());
            Emitter<Totals> output = context.getEmitter(TOTALS);
            return purchase -> {
              Totals totals = state.getOrDefault(Totals.EMPTY).add(purchase);
              state.set(totals);
              output.emit(totals);
            };
          });
    }
  },

  SESSIONS {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return purchases.aggregateWindows(
          "sessions",
          Windows.ofSessions(Purchase::timeMs, Duration.ofMinutes(1), Duration.ofMinutes(30)),
          new WindowAggregate<>(
              TOTALS.codec(),
              Totals.EMPTY,
              Totals::add,
              TOTALS.codec(),
              (user, window, totals) -> totals));
    }
  },

  /** A list in value state. */
  TOP_PURCHASES {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return addOperator(
          purchases,
          context -> {
            ValueState<List<Purchase>> state =
                context.getValueState("top", Codecs.ofList(PURCHASES.codec()));
            Emitter<Totals> output = context.getEmitter(TOTALS);
            return purchase -> {
              List<Purchase> top = state.getOrDefault(List.of());
              if (top.size() < 5 || purchase.cents() > top.get(0).cents()) {
                List<Purchase> updated = new ArrayList<>(top.subList(top.size() / 5, top.size()));
                updated.add(purchase);
                updated.sort(Comparator.comparingLong(Purchase::cents));
                state.set(updated);
                output.emit(Totals.EMPTY.add(purchase));
              }
            };
          });
    }
  },

  /** Map state with a few dozen entries for each key, one of which every record changes. */
  PRODUCT_COUNTS {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      return addOperator(
          purchases,
          context -> {
            MapState<String, Long> counts =
                context.getMapState("counts", Codecs.STRING, Codecs.LONG);
            Emitter<Totals> output = context.getEmitter(TOTALS);
            return purchase -> {
              long count = Objects.requireNonNullElse(counts.get(purchase.product()), 0L) + 1;
              counts.put(purchase.product(), count);
              if (count % 100 == 0) {
                output.emit(new Totals(purchase.user(), purchase.product(), count, 0));
              }
            };
          });
    }
  },

  /** List state with the latest records, in a stage with dead letters. */
  MOVING_SUM {
    @Override
    Flow<?, KeyOrdered, ExactlyOnce> addStages(
        KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases) {
      var outputs =
          purchases.process(
              "sum",
              orderedBy(USER).exactlyOnce(),
              PlainJobs::createMovingSum,
              TOTALS,
              DeadLetter.OUTPUT);
      outputs.get(DeadLetter.OUTPUT).writeTo("errors", unordered().exactlyOnce());
      return outputs.get(TOTALS);
    }
  };

  record Purchase(String user, String product, long timeMs, long cents) {}

  record Totals(String user, String lastProduct, long count, long cents) {
    static final Totals EMPTY = new Totals("", "", 0, 0);

    Totals add(Purchase purchase) {
      return new Totals(purchase.user(), purchase.product(), count + 1, cents + purchase.cents());
    }
  }

  static final String SOURCE = "purchases";

  private static final Key<String> USER = Key.ofString("user");
  private static final Output<Purchase> PURCHASES = Output.of("purchases", Purchase.class);
  private static final Output<Totals> TOTALS = Output.of("totals", Totals.class);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var parse =
        pipeline
            .readLines(SOURCE, USER, ',', 0)
            .process("parse", PlainJobs::createParser, PURCHASES);
    addStages(parse.get(PURCHASES).keyBy(USER, Purchase::user))
        .writeTo("out", orderedBy(USER).exactlyOnce());
  }

  abstract Flow<?, KeyOrdered, ExactlyOnce> addStages(
      KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases);

  private static Flow<Totals, KeyOrdered, ExactlyOnce> addOperator(
      KeyedFlow<String, Purchase, KeyOrdered, ExactlyOnce> purchases,
      Function<KeyedContext<String>, OneInputOperator<Purchase>> factory) {
    return purchases
        .process("operator", orderedBy(USER).exactlyOnce(), factory, TOTALS)
        .get(TOTALS);
  }

  private static OneInputOperator<Text> createParser(StageContext context) {
    LineFormat format = new LineFormat(',');
    LineFormat.TextField user = format.addIdentifier(32);
    LineFormat.TextField product = format.addIdentifier(32);
    LineFormat.NumberField timeMs = format.addUnsigned(18);
    LineFormat.NumberField cents = format.addUnsigned(9);
    FieldReader fields = format.createReader();
    Emitter<Purchase> output = context.getEmitter(PURCHASES);
    return line -> {
      if (fields.parseLine(line)) {
        output.emit(
            new Purchase(
                fields.get(user).toString(),
                fields.get(product).toString(),
                fields.get(timeMs),
                fields.get(cents)));
      }
    };
  }

  private static OneInputOperator<Purchase> createMovingSum(KeyedContext<String> context) {
    ListState<Purchase> recent = context.getListState("recent", PURCHASES.codec());
    ValueState<Long> sum = context.getValueState("sum", Codecs.LONG);
    Emitter<Totals> output = context.getEmitter(TOTALS);
    return purchase -> {
      long cents = sum.getOrDefault(0L) + purchase.cents();
      recent.add(purchase);
      if (recent.size() > 10) {
        cents -= requireNonNull(recent.peekFirst()).cents();
        recent.removeFirst();
      }
      sum.set(cents);
      if (cents > 70_000) {
        output.emit(new Totals(purchase.user(), purchase.product(), recent.size(), cents));
      }
    };
  }
}
