package dev.gtflow.systemtests;

import static dev.gtflow.api.Guarantee.orderedBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.RowState;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Numbers each key's lines. After counting a line {@code KEY,throw,FILE} or {@code KEY,block,FILE},
 * the operator throws or never returns if the file exists. With {@code exit}, {@code array} or
 * {@code allocate} it calls {@link System#exit}, creates an oversized array or fills the heap.
 * After {@code KEY,wait,FILE} it waits until the file is gone. With {@code copy=true} the job only
 * copies its lines to the sink {@code copies}.
 */
public final class CountingJob implements Job {
  record Count(String key, long count) {}

  private enum Field {
    COUNT
  }

  private static final Key<Text> KEY = Key.ofText("key");
  private static final Output<Count> COUNTS = Output.of("counts", Count.class);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var byKey = orderedBy(KEY).exactlyOnce();
    var lines = pipeline.readLines("lines", KEY, ',', 0);
    if (parameters.getBoolean("copy", false)) {
      lines.writeTo("copies", byKey);
    } else {
      lines
          .keyBy(KEY, line -> Text.of(line.toString().split(",")[0]))
          .process("count", byKey, CountingJob::createCounter, COUNTS)
          .get(COUNTS)
          .writeTo("counts", byKey);
    }
  }

  private static OneInputOperator<Text> createCounter(KeyedContext<Text> context) {
    RowState<Field> state = context.getRowState("count", Field.class);
    Emitter<Count> counts = context.getEmitter(COUNTS);
    return line -> {
      String[] fields = line.toString().split(",", 3);
      counts.emit(new Count(fields[0], state.add(Field.COUNT, 1)));
      while (fields.length == 3 && fields[1].equals("wait") && Files.exists(Path.of(fields[2]))) {
        LockSupport.parkNanos(10_000_000);
      }
      if (fields.length == 3 && Files.exists(Path.of(fields[2]))) {
        List<Object> retained = new ArrayList<>();
        switch (fields[1]) {
          case "block" -> new Semaphore(0).acquireUninterruptibly();
          case "exit" -> System.exit(0);
          case "array" -> retained.add(ByteBuffer.allocate(Integer.MAX_VALUE));
          case "allocate" -> {
            while (true) {
              retained.add(new byte[4096]);
            }
          }
          default -> {}
        }
        throw new IllegalStateException("injected failure");
      }
    };
  }
}
