package dev.gtflow.runtime.query;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.protocol.query.ReadKeys.Outcome;
import dev.gtflow.protocol.query.ReadKeys.Result;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.StateNames;
import dev.gtflow.runtime.state.DurableReader;
import dev.gtflow.runtime.state.DurableReader.Version;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the images of one stage, or of some of its states. */
final class StageReader {
  /** A result that may be released once {@code sectionNumber} sections are durable. */
  record Answer(Result result, long sectionNumber) {}

  static final Result DEFERRED = new Result(Outcome.DEFERRED, Bytes.EMPTY);

  private final KeyedStore store;
  private final DurableReader reader;
  private final Stage stage;
  private final KeyImage image;
  private final DurableReader.Selection columns;
  private final int schemaChecksum;

  StageReader(KeyedStore store, DurableReader reader, Stage stage, List<String> stateNames) {
    this.store = store;
    this.reader = reader;
    this.stage = stage;
    image = new KeyImage(stage, stateNames);
    schemaChecksum = image.computeSchemaChecksum();
    Set<String> omittedColumns =
        stage.states().stream()
            .map(StateSpec::name)
            .filter(name -> !stateNames.isEmpty() && !stateNames.contains(name))
            .flatMap(
                name -> DurableReader.listColumnNames(StateNames.ofState(stage, name)).stream())
            .collect(Collectors.toSet());
    columns =
        reader.selectColumns(
            name ->
                name.equals(StateNames.ofTimers(stage))
                    || (name.startsWith(StateNames.ofState(stage, ""))
                        && !omittedColumns.contains(name)));
  }

  int getSchemaChecksum() {
    return schemaChecksum;
  }

  /** Returns the answer for any key of a task that has no state. */
  Answer createEmptyAnswer() {
    return new Answer(new Result(Outcome.READ, image.createEmptyImage()), 0);
  }

  Answer readKey(Bytes key, boolean mayWait) {
    Optional<Version<Result>> version =
        reader.readKey(
            Text.wrap(key.array(), key.offset(), key.length()), columns, mayWait, this::readImage);
    if (version.isEmpty()) {
      return new Answer(DEFERRED, 0);
    }
    return new Answer(
        version.get().value().orElseGet(() -> createEmptyAnswer().result()),
        version.get().sectionNumber());
  }

  /**
   * Serves a key that {@link #readKey} defers even if it may wait: the records of its unfinished
   * external sort must first move into the declared states. That must not be aborted.
   */
  Answer exposeAndReadKey(Bytes key) {
    store.selectKey(key.array(), key.offset(), key.length());
    store.getEditHandler(stage.name()).exposeState();
    return new Answer(readExposedImage(), store.getLog().getWrittenSectionCount() + 1);
  }

  private Result readImage() {
    return store.getEditHandler(stage.name()).hasUnexposedState() ? DEFERRED : readExposedImage();
  }

  private Result readExposedImage() {
    try {
      return new Result(Outcome.READ, image.readImage(store));
    } catch (KeyImage.TooLargeException e) {
      return new Result(Outcome.TOO_LARGE, Bytes.EMPTY);
    } catch (RuntimeException e) {
      return new Result(Outcome.FAILED, Bytes.encodeUtf8(e.toString()));
    }
  }
}
