package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Identifier;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.salvage.SinkSalvage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A migration either keeps the meaning of every stored value, or changes nothing. */
class SchemaChangeTest {
  interface V1 {
    enum Status {
      OPEN,
      PAID,
      VOID
    }

    sealed interface Asset {}

    record Trailer(String id) implements Asset {}

    record Truck(String id) implements Asset {}

    record Invoice(long net, long gross, Status status, Optional<Long> discount) {}

    record Totals(Map<Status, Long> cents) {}

    record Payment(@Identifier(maxLength = 8) String account) {}

    enum Field {
      ID
    }
  }

  interface V2 {
    enum Status {
      OPEN,
      PAID
    }

    sealed interface Asset {}

    record Wagon(String id) implements Asset {}

    record Truck(String id) implements Asset {}

    record Invoice(long gross, long net, Status status, Optional<Long> rebate) {}

    record Totals(Map<Status, Long> cents) {}

    record Payment(@Identifier(maxLength = 32) String account) {}

    enum Field {
      TOTAL
    }
  }

  interface V3 {
    enum InvoiceStatus {
      OPEN,
      PAID
    }

    sealed interface Vehicle {}

    record Semitrailer(String id) implements Vehicle {}

    record Truck(String id) implements Vehicle {}

    record Invoice(V2.Status status, long gross, long net, Optional<Long> rebateCents) {}

    enum Counter {
      TOTAL
    }
  }

  private static final Key<String> KEY = Key.ofString("key");
  private static final Map<String, String> MERGE = Map.of("Status.VOID", "PAID");
  private static final V1.Invoice INVOICE =
      new V1.Invoice(100, 120, V1.Status.PAID, Optional.of(15L));

  private final List<Job> versions = new ArrayList<>();
  private final AdminCluster cluster =
      new AdminCluster(
          1,
          TaskSettings.DEFAULT,
          unused ->
              (pipeline, parameters) ->
                  versions
                      .get((int) parameters.getLong("version", 0))
                      .define(pipeline, parameters));

  @Test
  void refusesASubtypeRenameThatRenumbersKeys() {
    deployJob(createKeyJob(Codecs.ofSealed(V1.Asset.class), new V1.Truck("a")));

    assertThatThrownBy(
            () ->
                upgradeJob(
                    createKeyJob(Codecs.ofSealed(V2.Asset.class), new V2.Truck("a")), Map.of()))
        .hasMessageContaining("the key of stage \"store\" changes its encoding");
    upgradeJob(createKeyJob(Codecs.ofSealed(V3.Vehicle.class), new V3.Truck("a")), Map.of());
  }

  @Test
  void refusesASubtypeRenameThatRenumbersSourceRecords() {
    Function<Class<?>, Job> createJob =
        type ->
            createSourceJob(
                pipeline ->
                    pipeline
                        .readRecords("assets", Codecs.ofSealed(type))
                        .writeTo("copies", Guarantee.unordered().exactlyOnce()));
    deployJob(createJob.apply(V1.Asset.class));

    assertThatThrownBy(() -> upgradeJob(createJob.apply(V2.Asset.class), Map.of()))
        .hasMessageContaining("the schema of source \"assets\" changes its encoding");
  }

  @Test
  void refusesAChangedLimitOfASourceKey() {
    Function<Class<? extends Record>, Job> createJob =
        type ->
            createSourceJob(
                pipeline ->
                    pipeline
                        .readRecords("payments", RecordFormat.ofJson(type), KEY, "account")
                        .writeTo("copies", Guarantee.unordered().exactlyOnce()));
    deployJob(createJob.apply(V1.Payment.class));

    assertThatThrownBy(() -> upgradeJob(createJob.apply(V2.Payment.class), Map.of()))
        .hasMessageContainingAll("maxLength = 8", "maxLength = 32");
  }

  @Test
  void refusesToMergeEntriesOfAMapField() {
    deployJob(
        createStateJob(
            Codecs.ofRecord(V1.Totals.class),
            new V1.Totals(Map.of(V1.Status.PAID, 900L, V1.Status.VOID, 5L))));
    String state = getState();

    assertThatThrownBy(
            () ->
                upgradeJob(
                    createStateJob(Codecs.ofRecord(V2.Totals.class), new V2.Totals(Map.of())),
                    MERGE))
        .hasMessageContaining("two entries of a map in field Totals.cents");
    assertThat(getState()).isEqualTo(state);
  }

  @Test
  void refusesToMergeRecordsOfASet() {
    record Before(V1.Status status, long cents) {}
    record After(V2.Status status, long cents) {}
    deployJob(
        createStateJob(
            Codecs.ofSet(Codecs.ofRecord(Before.class)),
            Set.of(new Before(V1.Status.PAID, 500), new Before(V1.Status.VOID, 500))));

    assertThatThrownBy(
            () ->
                upgradeJob(
                    createStateJob(Codecs.ofSet(Codecs.ofRecord(After.class)), Set.of()), MERGE))
        .hasMessageContaining("two elements of a set");
  }

  @Test
  void mergedMapKeysOfASinkNeedConsent() {
    deployJob(createSinkJob(V1.Totals.class, new V1.Totals(Map.of())));

    assertThatThrownBy(
            () -> upgradeJob(createSinkJob(V2.Totals.class, new V2.Totals(Map.of())), MERGE))
        .hasMessageContainingAll("map entries whose keys become equal", "--allow-data-loss");
  }

  @Test
  void refusesARenameThatAlsoMatchesAnUnchangedType() {
    record Before(V1.Status invoice, V1.Status order) {}
    record Ambiguous(V2.Status invoice, V1.Status order) {}
    record Unique(V3.InvoiceStatus invoice, V1.Status order) {}
    deployJob(
        createStateJob(Codecs.ofRecord(Before.class), new Before(V1.Status.VOID, V1.Status.VOID)));

    assertThatThrownBy(
            () ->
                upgradeJob(
                    createStateJob(
                        Codecs.ofRecord(Ambiguous.class),
                        new Ambiguous(V2.Status.OPEN, V1.Status.OPEN)),
                    MERGE))
        .hasMessageContaining("Status.VOID matches different types");

    upgradeJob(
        createStateJob(
            Codecs.ofRecord(Unique.class), new Unique(V3.InvoiceStatus.OPEN, V1.Status.OPEN)),
        Map.of("InvoiceStatus.VOID", "PAID"));
    assertThat(getState()).contains("{\"invoice\":\"PAID\",\"order\":\"VOID\"}");
  }

  @Test
  void renamesARowFieldByEitherClassNameBesideABuiltInRow() {
    deployJob(createRowJob(V1.Field.ID));

    upgradeJob(createRowJob(V2.Field.TOTAL), Map.of("Field.ID", "TOTAL"));
    upgradeJob(createRowJob(V1.Field.ID), Map.of("Field.TOTAL", "ID"));
    upgradeJob(createRowJob(V3.Counter.TOTAL), Map.of("Counter.ID", "TOTAL"));

    assertThat(getState()).contains("{\"TOTAL\":7}");
  }

  @Test
  void appliesARenameBesideAChangedRetention() {
    deployJob(createSinkJob(V1.Invoice.class, INVOICE));

    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(Map.of(), Map.of("out", 1L << 40), false)
                .withRules(Map.of("Status.PAID", "OPEN"), Map.of())
                .withDataLoss()));

    assertThat(cluster.readSink("out", V1.Invoice.class))
        .extracting(V1.Invoice::status)
        .containsExactly(V1.Status.OPEN);
  }

  @Test
  void refusesToRepeatAMigration() {
    deployJob(createSinkJob(V1.Invoice.class, INVOICE));
    UpgradeOptions exchange =
        UpgradeOptions.DEFAULT.withRules(
            Map.of("Invoice.net", "gross", "Invoice.gross", "net"), Map.of());
    cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, exchange));

    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, exchange)))
        .hasMessageContaining("has already applied these renames");
    Job filteringJob =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines")
                .map("create", Codecs.ofRecord(V1.Invoice.class), line -> INVOICE)
                .filter("valid", invoice -> true)
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    assertThatThrownBy(() -> upgradeJob(filteringJob, exchange.renames()))
        .hasMessageContaining("has already applied these renames");

    assertThat(cluster.readSink("out", V1.Invoice.class))
        .extracting(V1.Invoice::net)
        .containsExactly(INVOICE.gross());
  }

  @Test
  void listsAShortenedRetentionBesideOtherLosses() {
    record NetInvoice(long net) {}
    deployJob(createSinkJob(V1.Invoice.class, INVOICE));
    versions.add(createSinkJob(NetInvoice.class, new NetInvoice(0)));
    UpgradeOptions options =
        new UpgradeOptions(Map.of("version", "1"), Map.of("out", 7_000L), false);

    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, options)))
        .hasMessageContainingAll("field Invoice.gross", "retention of sink \"out\"");
  }

  @Test
  void decodesWithTheClassOfEveryVersion() {
    V2.Invoice second = new V2.Invoice(100, 120, V2.Status.PAID, Optional.of(15L));
    V3.Invoice third = new V3.Invoice(V2.Status.PAID, 100, 120, Optional.of(15L));
    deployJob(createSinkJob(V1.Invoice.class, INVOICE));
    upgradeJob(
        createSinkJob(V2.Invoice.class, second),
        Map.of(
            "Status.VOID",
            "PAID",
            "Invoice.net",
            "gross",
            "Invoice.gross",
            "net",
            "Invoice.discount",
            "rebate"));
    upgradeJob(createSinkJob(V3.Invoice.class, third), Map.of("Invoice.rebate", "rebateCents"));
    sendLine();

    assertThat(cluster.readSink("out", V1.Invoice.class)).containsExactly(INVOICE, INVOICE);
    assertThat(cluster.readSink("out", V2.Invoice.class)).containsExactly(second, second);
    assertThat(cluster.readSink("out", V3.Invoice.class)).containsExactly(third, third);
  }

  @Test
  void salvageConvertsOldRecords() throws IOException {
    record Reordered(
        V1.Status status, long gross, long net, Optional<Long> discount, List<String> notes) {}
    Reordered expected = new Reordered(V1.Status.PAID, 120, 100, Optional.of(15L), List.of());
    deployJob(createSinkJob(V1.Invoice.class, INVOICE));
    upgradeJob(createSinkJob(Reordered.class, expected), Map.of());
    sendLine();
    Map<String, Disk> disks = new TreeMap<>();
    for (String nodeId : List.of("a", "b", "c")) {
      cluster.getProcess(nodeId).kill();
      disks.put(nodeId, cluster.getProcess(nodeId).getDisk());
    }
    List<Reordered> records = new ArrayList<>();
    List<String> gaps = new ArrayList<>();

    new SinkSalvage(disks, AdminCluster.JOB)
        .salvageSink(
            "out",
            batch -> records.addAll(batch.decode(Codecs.ofRecord(Reordered.class))),
            gaps::add);

    assertThat(records).containsExactly(expected, expected);
    assertThat(gaps).isEmpty();
  }

  private static <T extends Record> Job createSinkJob(Class<T> type, T record) {
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines")
            .map("create", Codecs.ofRecord(type), line -> record)
            .writeTo("out", Guarantee.unordered().exactlyOnce());
  }

  private static Job createSourceJob(Consumer<Pipeline> sourceDefinition) {
    return (pipeline, parameters) -> {
      createSinkJob(V1.Invoice.class, INVOICE).define(pipeline, parameters);
      sourceDefinition.accept(pipeline);
    };
  }

  private static <K> Job createKeyJob(Codec<K> codec, K key) {
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines")
            .map("count", Codecs.LONG, line -> 1L)
            .keyBy(new Key<>("asset", codec), count -> key)
            .reduceCommutative("store", Long::sum)
            .writeTo("out", Guarantee.unordered().exactlyOnce());
  }

  private static <T> Job createStateJob(Codec<T> codec, T value) {
    return createOperatorJob(
        context -> {
          ValueState<T> state = context.getValueState("value", codec);
          return line -> state.set(value);
        });
  }

  private static <F extends Enum<F>> Job createRowJob(F field) {
    return createOperatorJob(
        context -> {
          RowState<F> row = context.getRowState("row", field.getDeclaringClass());
          return line -> row.set(field, 7);
        });
  }

  private static Job createOperatorJob(
      Function<KeyedContext<String>, OneInputOperator<Text>> factory) {
    Output<String> output = new Output<>("unused", Codecs.STRING);
    var type = Guarantee.orderedBy(KEY).exactlyOnce();
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines", KEY, ',', 0)
            .keyBy(KEY, Text::toString)
            .deduplicate("unique", line -> 1)
            .keyBy(KEY, Text::toString)
            .process("store", type, factory, output)
            .get(output)
            .writeTo("out", type);
  }

  private void deployJob(Job job) {
    versions.add(job);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendLine();
  }

  private void sendLine() {
    cluster.awaitResult(cluster.sendLines("a"));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
  }

  private void upgradeJob(Job job, Map<String, String> renames) {
    versions.add(job);
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(Map.of("version", "" + (versions.size() - 1)), Map.of(), false)
                .withRules(renames, Map.of())));
  }

  private String getState() {
    return cluster.awaitResult(cluster.readState("store", "a")).toJson();
  }
}
