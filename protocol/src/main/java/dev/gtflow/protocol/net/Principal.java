package dev.gtflow.protocol.net;

import java.util.Locale;

/**
 * The token with which a connection or an HTTP request has authenticated.
 *
 * @param serial tells a scoped token from earlier ones of its name; 0 for a configured token
 */
public record Principal(Permission permission, String tokenName, long serial) {
  public static final Principal NODE = of(Permission.NODE);

  /** Returns the holder of the configured token for {@code permission}. */
  public static Principal of(Permission permission) {
    return new Principal(permission, "token." + permission.name().toLowerCase(Locale.ROOT), 0);
  }

  public boolean isScoped() {
    return permission == Permission.SCOPED;
  }
}
