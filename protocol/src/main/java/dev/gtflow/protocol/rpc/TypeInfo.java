package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.MessageType;

/** A cached {@link MessageType}, whose own methods are reflective calls. */
record TypeInfo(int id, boolean urgent, boolean crossesHistories) {
  private static final ClassValue<TypeInfo> CACHE =
      new ClassValue<>() {
        @Override
        protected TypeInfo computeValue(Class<?> type) {
          return readAnnotation(type);
        }
      };

  static TypeInfo of(Class<?> type) {
    return CACHE.get(type);
  }

  private static TypeInfo readAnnotation(Class<?> type) {
    MessageType messageType = type.getAnnotation(MessageType.class);
    if (messageType == null || messageType.id() <= Network.KEEPALIVE_FRAME_TYPE) {
      throw new IllegalArgumentException(
          type.getName()
              + " needs a @MessageType with an id above "
              + Network.KEEPALIVE_FRAME_TYPE);
    }
    return new TypeInfo(messageType.id(), messageType.urgent(), messageType.crossesHistories());
  }
}
