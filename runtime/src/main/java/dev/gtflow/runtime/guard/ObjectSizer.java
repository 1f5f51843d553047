package dev.gtflow.runtime.guard;

import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lower bound of the heap that job code refers to. It follows fields, arrays and the JDK's
 * collections, but not the runtime's objects, such as keyed state. It needs little memory, because
 * it runs when the heap is nearly full.
 */
final class ObjectSizer {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final int MAP_ENTRY_BYTES = 24;
  private static final int MAX_HASH_COUNT = 1 << 30;

  /** A collision skips an object, which keeps the result a lower bound. */
  private final BitSet visitedHashes;

  private final int hashCount;
  private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();
  private final Deque<Iterator<?>> pending = new ArrayDeque<>();

  /** Creates a sizer that counts each object once, over all its measurements. */
  ObjectSizer(long limitBytes) {
    hashCount = (int) Math.min(MAX_HASH_COUNT, 1 + limitBytes / Byte.SIZE);
    visitedHashes = new BitSet(hashCount);
  }

  /**
   * Returns the size of the objects that are new to this sizer, and stops beyond {@code
   * limitBytes}.
   */
  long measureBytes(Object root, long limitBytes) {
    long byteCount = visitObject(root);
    while (byteCount <= limitBytes && !pending.isEmpty()) {
      Iterator<?> references = pending.getFirst();
      Object next = references.next();
      if (!references.hasNext()) {
        pending.pop();
      }
      byteCount += visitObject(next);
    }
    pending.clear();
    return byteCount;
  }

  /** Queues the object's references, and returns its own size, or 0 if it has been visited. */
  private long visitObject(@Nullable Object object) {
    int hash = System.identityHashCode(object) % hashCount;
    if (object == null || visitedHashes.get(hash)) {
      return 0;
    }
    visitedHashes.set(hash);
    try {
      return HEADER_BYTES + visitContent(object);
    } catch (IllegalAccessException | RuntimeException | LinkageError e) {
      // Another task may be changing a shared collection, or a field's class may be missing.
      return HEADER_BYTES;
    }
  }

  private long visitContent(Object object) throws IllegalAccessException {
    Class<?> type = object.getClass();
    if (object instanceof Object[] elements) {
      return queueReferences(elements);
    } else if (type.isArray()) {
      return (long) Array.getLength(object) * getPrimitiveBytes(type.getComponentType());
    } else if (!type.getModule().isNamed()) {
      if (!fieldsByClass.containsKey(type)) {
        visitClass(type);
      }
      return queueFields(object, fieldsByClass.getOrDefault(type, List.of()));
    } else if (object instanceof Collection<?> collection) {
      return queueReferences(collection.toArray());
    } else if (object instanceof Map<?, ?> map) {
      return (long) map.size() * MAP_ENTRY_BYTES
          + queueReferences(map.keySet().toArray())
          + queueReferences(map.values().toArray());
    }
    return visitJdkObject(object);
  }

  private long visitJdkObject(Object object) {
    if (object instanceof StringBuilder text) {
      return text.capacity();
    } else if (object instanceof StringBuffer text) {
      return text.capacity();
    } else if (object instanceof ByteArrayOutputStream stream) {
      return stream.size();
    } else if (object instanceof BitSet bits) {
      return bits.size() / Byte.SIZE;
    } else if (object instanceof BigInteger number) {
      return number.bitLength() / Byte.SIZE;
    } else if (object instanceof StringWriter writer) {
      return visitObject(writer.getBuffer());
    } else if (object instanceof Buffer buffer && buffer.hasArray()) {
      return visitObject(buffer.array());
    } else if (object instanceof AtomicReference<?> reference) {
      return queueReferences(Stream.ofNullable(reference.get()).toArray());
    } else if (object instanceof Optional<?> optional) {
      return queueReferences(optional.stream().toArray());
    }
    return object instanceof CharSequence text ? text.length() : 0;
  }

  /** Records the instance fields, and queues the static ones of the enclosing top-level class. */
  private void visitClass(Class<?> type) throws IllegalAccessException {
    List<Field> fields = new ArrayList<>();
    fieldsByClass.put(type, fields);
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      fields.addAll(listFields(owner, /* isStatic= */ false));
    }
    queueFields(null, listFields(type.getNestHost(), /* isStatic= */ true));
  }

  private long queueFields(@Nullable Object owner, List<Field> fields)
      throws IllegalAccessException {
    Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = fields.get(index).get(owner);
    }
    return queueReferences(values);
  }

  private long queueReferences(Object[] references) {
    if (references.length > 0) {
      pending.push(Arrays.asList(references).iterator());
    }
    return (long) references.length * REFERENCE_BYTES;
  }

  private static List<Field> listFields(Class<?> type, boolean isStatic) {
    if (type.getModule().isNamed()
        || type.getProtectionDomain().equals(ObjectSizer.class.getProtectionDomain())) {
      return List.of();
    }
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()) == isStatic)
        .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
        .toList();
  }

  private static int getPrimitiveBytes(Class<?> type) {
    return switch (type.getName()) {
      case "long", "double" -> Long.BYTES;
      case "int", "float" -> Integer.BYTES;
      case "short", "char" -> Short.BYTES;
      default -> Byte.BYTES;
    };
  }
}
