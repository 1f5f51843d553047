package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.protocol.admin.AccessState;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All states and timers that one stage has for one key, as a single value with a schema. */
public final class KeyImage {
  private static final int MAX_BYTES = StateEditHandler.MAX_STATE_BYTES;
  private static final String DEFAULT_TIMER_NAME = "(default)";

  /** Reads an image, after replacing it if {@code replacement} is present. */
  @MessageType(id = 613)
  public record Request(
      TaskId task,
      String stageName,
      Bytes key,
      Schema schema,
      Optional<Bytes> replacement,
      Optional<Integer> expectedChecksum)
      implements Message {}

  /** An image that a durable checkpoint covers. */
  public record Response(Bytes image) {}

  private KeyImage() {}

  public static Schema createSchema(Stage stage) {
    return createRecordSchema(
        List.of(
            new Schema.Field("state", describeStates(listStates(stage, /* areTimers= */ false))),
            new Schema.Field("timers", describeStates(listStates(stage, /* areTimers= */ true)))));
  }

  /** Runs between the chain's invocations. A failure changes nothing. */
  public static Response accessImage(
      KeyedStore store, Stage stage, boolean hasTimerCallback, Request request) {
    if (!createSchema(stage).equals(request.schema())) {
      throw Retries.createUnavailable("an upgrade has changed stage \"" + stage.name() + "\"");
    }
    List<StateSpec> states = new ArrayList<>(listStates(stage, /* areTimers= */ false));
    states.addAll(listStates(stage, /* areTimers= */ true));
    store.selectKey(request.key().array(), request.key().offset(), request.key().length());
    StateEditHandler handler = store.getEditHandler(stage.name());
    handler.exposeState();
    if (request
        .expectedChecksum()
        .filter(expected -> expected != readImage(store, stage, states).computeChecksum())
        .isPresent()) {
      throw new RequestException(
          AccessState.STATE_CHANGED, "the state has changed since that version; get it again");
    }
    store.beginTransaction();
    try {
      request
          .replacement()
          .ifPresent(
              image ->
                  handler.editState(
                      request.key().toArray(), () -> writeImage(store, stage, states, image)));
      if (request.replacement().isPresent() && !hasTimerCallback) {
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
      Response response = new Response(readImage(store, stage, states));
      store.commitTransaction();
      return response;
    } catch (RuntimeException e) {
      store.rollBackTransaction();
      throw new RequestException(AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Bytes readImage(KeyedStore store, Stage stage, List<StateSpec> states) {
    Encoder image = new Encoder();
    for (StateSpec state : states) {
      StateAccessor accessor = getAccessor(store, stage, state);
      int countPosition = image.reserveCount();
      AtomicInteger entryCount = new AtomicInteger();
      accessor
          .scanner()
          .accept(
              entry -> {
                entryCount.incrementAndGet();
                if (state.kind() == StateSpec.Kind.ROW) {
                  ((List<?>) entry.get(0)).forEach(field -> image.writeLong((Long) field));
                } else {
                  IntStream.range(0, entry.size())
                      .forEach(
                          index -> accessor.codecs().get(index).write(image, entry.get(index)));
                }
                if (image.getLength() > MAX_BYTES) {
                  throw new RequestException(
                      AdminErrors.INVALID_REQUEST,
                      "the key has more than " + MAX_BYTES + " bytes of state");
                }
              });
      image.setCount(countPosition, entryCount.get());
    }
    return Bytes.wrap(image.toByteArray());
  }

  private static void writeImage(
      KeyedStore store, Stage stage, List<StateSpec> states, Bytes image) {
    Decoder decoder = new Decoder().reset(image.array(), image.offset(), image.length());
    for (StateSpec state : states) {
      StateAccessor accessor = getAccessor(store, stage, state);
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

  private static StateAccessor getAccessor(KeyedStore store, Stage stage, StateSpec state) {
    return store.getAccessor(
        state.name().equals(DEFAULT_TIMER_NAME)
            ? StateNames.ofTimers(stage)
            : StateNames.ofState(stage, state.name()));
  }

  /** Omits record counts, which belong to the task. */
  private static List<StateSpec> listStates(Stage stage, boolean areTimers) {
    return Stream.concat(
            Stream.of(new StateSpec(DEFAULT_TIMER_NAME, StateSpec.Kind.TIMER, List.of())),
            stage.states().stream())
        .filter(
            state ->
                state.kind() != StateSpec.Kind.RECORD_COUNT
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
