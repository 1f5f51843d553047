package dev.gtflow.runtime.query;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.chain.StateNames;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The states and timers that one stage has for one key, as a single value with a schema. */
public final class KeyImage {
  private static final int MAX_BYTES = StateEditHandler.MAX_STATE_BYTES;
  private static final String DEFAULT_TIMER_NAME = "(default)";

  /** Replaces an image, unless its checksum differs from {@code expectedChecksum}. */
  @MessageType(id = 613)
  public record Request(
      TaskId task,
      String stageName,
      Bytes key,
      Schema schema,
      Bytes replacement,
      Optional<Integer> expectedChecksum)
      implements Message {}

  /** An image that a durable checkpoint covers. */
  public record Response(Bytes image) {}

  /** An image exceeds {@link StateEditHandler#MAX_STATE_BYTES}. */
  public static final class TooLargeException extends RequestException {
    private static final long serialVersionUID = 1;

    TooLargeException() {
      super(AdminErrors.INVALID_REQUEST, "the key has more than " + MAX_BYTES + " bytes of state");
    }
  }

  private final Stage stage;
  private final List<StateSpec> states;
  private final List<String> accessorNames;
  private final Schema schema;

  /**
   * Describes the states and timers in {@code stateNames}, or all if that is empty.
   *
   * @throws IllegalArgumentException if the stage has no keyed state, or lacks one of the names
   */
  public KeyImage(Stage stage, List<String> stateNames) {
    if (stage.key().isEmpty()
        || stage.kind() == StageKind.SOURCE
        || stage.kind() == StageKind.SINK) {
      throw new IllegalArgumentException("stage \"" + stage.name() + "\" has no keyed state");
    }
    this.stage = stage;
    List<StateSpec> values = listStates(stage, stateNames, /* areTimers= */ false);
    List<StateSpec> timers = listStates(stage, stateNames, /* areTimers= */ true);
    states = Stream.concat(values.stream(), timers.stream()).toList();
    for (String name : stateNames) {
      if (states.stream().noneMatch(state -> state.name().equals(name))) {
        throw new IllegalArgumentException(
            "stage \"%s\" has no state \"%s\", only %s"
                .formatted(
                    stage.name(),
                    name,
                    new KeyImage(stage, List.of()).states.stream().map(StateSpec::name).toList()));
      }
    }
    accessorNames = states.stream().map(state -> getAccessorName(stage, state)).toList();
    schema =
        createRecordSchema(
            List.of(
                new Schema.Field("state", describeStates(values)),
                new Schema.Field("timers", describeStates(timers))));
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns a checksum of the schemas of the image and of the key. */
  public int computeSchemaChecksum() {
    Schema both =
        createContainerSchema(Schema.Kind.MAP, List.of(stage.key().orElseThrow().schema(), schema));
    return WireFormat.of(Schema.class).encode(both).computeChecksum();
  }

  /** Returns the image of a key without state, in which each entry count is 0. */
  public Bytes createEmptyImage() {
    return Bytes.wrap(new byte[states.size()]);
  }

  /** Runs between the chain's invocations. A failure changes nothing. */
  public static Response replaceImage(
      KeyedStore store, Stage stage, boolean hasTimerCallback, Request request) {
    KeyImage image = new KeyImage(stage, List.of());
    if (!image.schema.equals(request.schema())) {
      throw Retries.createUnavailable("an upgrade has changed stage \"" + stage.name() + "\"");
    }
    store.selectKey(request.key().array(), request.key().offset(), request.key().length());
    StateEditHandler handler = store.getEditHandler(stage.name());
    handler.exposeState();
    if (request
        .expectedChecksum()
        .filter(expected -> expected != image.readImage(store).computeChecksum())
        .isPresent()) {
      throw new RequestException(
          ReplaceState.STATE_CHANGED, "the state has changed since that version; get it again");
    }
    store.beginTransaction();
    try {
      handler.editState(
          request.key().toArray(), () -> image.writeImage(store, request.replacement()));
      if (!hasTimerCallback) {
        store
            .getAccessor(StateNames.ofTimers(stage))
            .scanner()
            .accept(
                timer -> {
                  throw new IllegalArgumentException(
                      "the operator of stage \"%s\" has no onTimer, so its timer \"%s\" must be null"
                          .formatted(stage.name(), DEFAULT_TIMER_NAME));
                });
      }
      Response response = new Response(image.readImage(store));
      store.commitTransaction();
      return response;
    } catch (RuntimeException e) {
      store.rollBackTransaction();
      throw new RequestException(AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the image of the store's current key, and changes nothing. */
  public Bytes readImage(KeyedStore store) {
    Encoder image = new Encoder();
    for (int stateIndex = 0; stateIndex < states.size(); stateIndex++) {
      boolean isRow = states.get(stateIndex).kind() == StateSpec.Kind.ROW;
      StateAccessor accessor = store.getAccessor(accessorNames.get(stateIndex));
      int countPosition = image.reserveCount();
      int[] entryCount = {0};
      accessor
          .scanner()
          .accept(
              entry -> {
                entryCount[0]++;
                if (isRow) {
                  ((List<?>) entry.get(0)).forEach(field -> image.writeLong((Long) field));
                } else {
                  for (int index = 0; index < entry.size(); index++) {
                    accessor.codecs().get(index).write(image, entry.get(index));
                  }
                }
                if (image.getLength() > MAX_BYTES) {
                  throw new TooLargeException();
                }
              });
      image.setCount(countPosition, entryCount[0]);
    }
    return Bytes.wrap(image.toByteArray());
  }

  private void writeImage(KeyedStore store, Bytes image) {
    Decoder decoder = new Decoder().reset(image.array(), image.offset(), image.length());
    for (StateSpec state : states) {
      StateAccessor accessor = store.getAccessor(getAccessorName(stage, state));
      accessor.clearer().run();
      for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
        accessor
            .adder()
            .accept(
                state.kind() == StateSpec.Kind.ROW
                    ? List.of(
                        state.schemas().get(0).constants().stream()
                            .map(field -> decoder.readLong())
                            .toList())
                    : accessor.codecs().stream().map(codec -> codec.read(decoder)).toList());
      }
    }
  }

  private static String getAccessorName(Stage stage, StateSpec state) {
    return state.name().equals(DEFAULT_TIMER_NAME)
        ? StateNames.ofTimers(stage)
        : StateNames.ofState(stage, state.name());
  }

  /** Omits record counts, which belong to the task. */
  private static List<StateSpec> listStates(Stage stage, List<String> names, boolean areTimers) {
    return Stream.concat(
            Stream.of(new StateSpec(DEFAULT_TIMER_NAME, StateSpec.Kind.TIMER, List.of())),
            stage.states().stream())
        .filter(
            state ->
                state.kind() != StateSpec.Kind.RECORD_COUNT
                    && (names.isEmpty() || names.contains(state.name()))
                    && state.schemas().isEmpty() == areTimers)
        .toList();
  }

  private static Schema describeStates(List<StateSpec> states) {
    return createRecordSchema(
        states.stream()
            .map(state -> new Schema.Field(state.name(), describeState(state)))
            .toList());
  }

  private static Schema describeState(StateSpec state) {
    Schema number = Codecs.LONG.getSchema();
    return switch (state.kind()) {
      case VALUE -> createContainerSchema(Schema.Kind.OPTIONAL, state.schemas());
      case LIST -> createContainerSchema(Schema.Kind.LIST, state.schemas());
      case MAP -> createContainerSchema(Schema.Kind.MAP, state.schemas());
      case ORDERED_MAP ->
          createContainerSchema(
              Schema.Kind.LIST,
              List.of(
                  createRecordSchema(
                      List.of(
                          new Schema.Field("position", number),
                          new Schema.Field("id", state.schemas().get(1)),
                          new Schema.Field("value", state.schemas().get(2))))));
      case ROW ->
          createContainerSchema(
              Schema.Kind.OPTIONAL,
              List.of(
                  createRecordSchema(
                      state.schemas().get(0).constants().stream()
                          .map(name -> new Schema.Field(name, number))
                          .toList())));
      case TIMER, IDLE_TIMER, RECORD_COUNT ->
          createContainerSchema(Schema.Kind.OPTIONAL, List.of(number));
    };
  }

  private static Schema createContainerSchema(Schema.Kind kind, List<Schema> parts) {
    return new Schema(
        kind,
        kind.name().toLowerCase(Locale.ROOT),
        parts.stream().map(part -> new Schema.Field("", part)).toList(),
        List.of());
  }

  private static Schema createRecordSchema(List<Schema.Field> fields) {
    return new Schema(Schema.Kind.RECORD, "", fields, List.of());
  }
}
