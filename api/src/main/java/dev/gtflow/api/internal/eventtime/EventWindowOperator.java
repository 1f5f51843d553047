package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Folds each event into its windows on arrival, so it stores accumulators and no events. */
public final class EventWindowOperator<K, T, A, R>
    implements OneInputOperator<Event<T>>, StateEditHandler, WindowResults {
  private final KeyedContext<K> stage;
  private final Emitter<Event<R>> emitter;
  private final EventWindows windows;
  private final WindowAggregate<K, T, A, R> aggregate;
  private final MapState<Window, A> accumulators;

  /** The start of each open window, at the time of its end. */
  private final EventQueue<Long> openWindows;

  /** The windows of every time in the cached range, which consecutive events usually share. */
  private final List<Window> cachedWindows = new ArrayList<>();

  private long cacheStartMillis;
  private long cacheEndMillis;
  private Consumer<Window> resultListener = window -> {};
  private BooleanSupplier isKeyObsolete = () -> false;

  /** The latest end of the windows that a fused earlier stage opened under an obsolete key. */
  private final ValueState<Long> obsoleteEndMillis;

  public EventWindowOperator(
      KeyedContext<K> stage,
      Emitter<Event<R>> emitter,
      EventWindows windows,
      WindowAggregate<K, T, A, R> aggregate) {
    this.stage = stage;
    this.emitter = emitter;
    this.windows = windows;
    this.aggregate = aggregate;
    accumulators =
        stage.getMapState(
            "accumulators", Codecs.ofRecord(Window.class), aggregate.accumulatorCodec());
    openWindows = new EventQueue<>(stage, "open-windows", Codecs.LONG);
    obsoleteEndMillis = ((InternalStates) stage).getInternalValue("obsolete-end", Codecs.LONG);
  }

  @Override
  public void process(Event<T> event) {
    EventTimers.requireIncompleteTime(stage, event);
    for (Window window : listWindows(event.timeMillis())) {
      A accumulator = accumulators.get(window);
      if (accumulator == null) {
        accumulator = aggregate.accumulatorCodec().copy(aggregate.initialValue());
        openWindows.addEvent(new Event<>(window.endMillis(), window.startMillis()));
        EventTimers.setIfEarlier(stage, window.endMillis());
        if (isKeyObsolete.getAsBoolean()) {
          obsoleteEndMillis.set(
              Math.max(window.endMillis(), obsoleteEndMillis.getOrDefault(Long.MIN_VALUE)));
        }
      }
      accumulators.put(window, aggregate.addFunction().apply(accumulator, event.value()));
    }
  }

  @Override
  public void onTimer(long timeMillis) {
    while (EventTimers.continueOrWait(stage, openWindows.getFirstTimeMillis(), timeMillis)) {
      if (openWindows.trySortStep()) {
        stage.setTimer(openWindows.getFirstTimeMillis());
        return;
      }
      Event<Long> entry = openWindows.removeFirst();
      Window window = new Window(entry.value(), entry.timeMillis(), Window.Trigger.COMPLETE);
      A accumulator = requireNonNull(accumulators.get(window));
      accumulators.remove(window);
      resultListener.accept(window);
      emitResult(
          stage,
          aggregate,
          window,
          accumulator,
          result -> emitter.emit(new Event<>(window.endMillis() - 1, result)));
    }
  }

  @Override
  public boolean hasUnexposedState() {
    return openWindows.hasUnexposedEvents();
  }

  @Override
  public void exposeState() {
    openWindows.exposeEvents();
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    openWindows.clearUnexposedEvents();
    edit.run();
  }

  @Override
  public long computeLastEndMillis() {
    return listOpenWindows().stream().mapToLong(Window::endMillis).max().orElse(Long.MIN_VALUE);
  }

  @Override
  public void acceptRegrouping(
      long endMillis, Runnable markKeyObsolete, BooleanSupplier isKeyObsolete) {
    this.isKeyObsolete = isKeyObsolete;
    resultListener =
        window -> {
          if (window.startMillis() < endMillis
              || window.endMillis() <= obsoleteEndMillis.getOrDefault(Long.MIN_VALUE)) {
            markKeyObsolete.run();
          }
          if (window.endMillis() >= obsoleteEndMillis.getOrDefault(Long.MAX_VALUE)) {
            obsoleteEndMillis.clear();
          }
        };
  }

  /** Returns the open windows of the selected key. It only reads. */
  private List<Window> listOpenWindows() {
    List<Window> stored = new ArrayList<>();
    accumulators.forEach((window, accumulator) -> stored.add(window));
    return stored;
  }

  static <K, A, R> void emitResult(
      KeyedContext<K> context,
      WindowAggregate<K, ?, A, R> aggregate,
      Window window,
      A accumulator,
      Emitter<R> results) {
    K key = context.getKey();
    context.runIsolated(
        () -> results.emit(aggregate.resultFunction().createResult(key, window, accumulator)),
        () ->
            "key %s, %s, accumulator %s"
                .formatted(
                    key, window, Encodings.formatValue(aggregate.accumulatorCodec(), accumulator)));
  }

  private List<Window> listWindows(long timeMillis) {
    if (timeMillis < cacheStartMillis || timeMillis >= cacheEndMillis) {
      cachedWindows.clear();
      long lastStart = windows.getStartMillis(timeMillis);
      long start = lastStart;
      cacheEndMillis = windows.getNextStartMillis(lastStart);
      for (; windows.getEndMillis(start) > timeMillis; start = windows.getStartMillis(start - 1)) {
        cachedWindows.add(new Window(start, windows.getEndMillis(start), Window.Trigger.COMPLETE));
        cacheEndMillis = Math.min(cacheEndMillis, windows.getEndMillis(start));
      }
      cacheStartMillis = Math.max(lastStart, windows.getEndMillis(start));
    }
    return cachedWindows;
  }
}
