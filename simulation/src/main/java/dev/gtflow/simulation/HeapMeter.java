package dev.gtflow.simulation;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of one node, by walking the objects that only that node holds. */
final class HeapMeter {
  private static final int OBJECT_BYTES = 32;
  private static final int REFERENCE_BYTES = 8;

  /**
   * Empty for JDK classes, and for the simulator's, through which every other node is reachable.
   */
  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (!type.getName().startsWith("dev.gtflow.")
              || type.getName().startsWith("dev.gtflow.simulat")) {
            return List.of();
          }
          List<Field> fields = new ArrayList<>(get(type.getSuperclass()));
          for (Field field : type.getDeclaredFields()) {
            if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
              field.setAccessible(true);
              fields.add(field);
            }
          }
          return fields;
        }
      };

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> pending = new ArrayDeque<>();
  private long byteCount;

  private HeapMeter() {}

  /** Includes the actions that wait on the node's loops, as behind a hung disk. */
  static long measureBytes(SimulatedNode node) {
    HeapMeter meter = new HeapMeter();
    meter.addReference(node.getNode());
    meter.addReference(node.getProcess().listQueuedActions());
    while (!meter.pending.isEmpty()) {
      meter.visitObject(meter.pending.pop());
    }
    return meter.byteCount;
  }

  private void addReference(@Nullable Object object) {
    byteCount += REFERENCE_BYTES;
    if (object != null && visited.add(object)) {
      pending.push(object);
    }
  }

  private void visitObject(Object object) {
    byteCount += OBJECT_BYTES;
    if (object instanceof byte[] bytes) {
      byteCount += bytes.length;
    } else if (object instanceof int[] integers) {
      byteCount += (long) Integer.BYTES * integers.length;
    } else if (object instanceof long[] longs) {
      byteCount += (long) Long.BYTES * longs.length;
    } else if (object instanceof ByteBuffer buffer) {
      byteCount += buffer.capacity();
    } else if (object instanceof Object[] elements) {
      Arrays.asList(elements).forEach(this::addReference);
    } else if (object instanceof Collection<?> elements) {
      elements.forEach(this::addReference);
    } else if (object instanceof Map<?, ?> map) {
      map.keySet().forEach(this::addReference);
      map.values().forEach(this::addReference);
    } else if (object instanceof Optional<?> optional) {
      optional.ifPresent(this::addReference);
    } else {
      REFERENCE_FIELDS.get(object.getClass()).forEach(field -> addField(object, field));
    }
  }

  private void addField(Object owner, Field field) {
    try {
      addReference(field.get(owner));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
